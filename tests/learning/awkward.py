"""A whole model for any task, with one habit that is easy to get wrong when it is cut in three."""

from functools import partial

import torch
from torch import nn

from splitledger import Classes, Findings, Regression, Segmentation, SplitNetwork
from tests.learning import helping
from tests.learning.shaping import Shapes

SIDE = 8
TASKS = {
    "findings": Findings(),
    "classes": Classes(),
    "regression": Regression(low=0, high=1),
    "segmentation": Segmentation(),
}
OPTIMISER = partial(torch.optim.SGD, lr=0.2, weight_decay=0.1)


class Gain(nn.Module):
    """Scales each channel, in a way that depends on the `habit`."""

    def __init__(self, habit):
        super().__init__()
        self.habit, self.cache, self.calls, self.is_merged = habit, {}, 0, False
        self.gains, self.more = (nn.Parameter(torch.rand(4, 1, 1) / 2) for _ in range(2))
        self.mean = torch.zeros(())

    def train(self, mode=True):
        self.cache = {}
        if self.habit == "merges in eval" and self.is_merged == mode:
            self.gains.data += -self.more.data if mode else self.more.data
            self.is_merged = not mode
        return super().train(mode)

    def forward(self, maps):
        gains = self.gains if self.is_merged else self.gains + self.more
        match self.habit:
            case "caches in eval" if not self.training:
                gains = self.cache.setdefault("gains", gains)
            case "len in a layer":
                maps = maps.reshape(len(maps), 4, SIDE, SIDE)
            case "len in another file":
                maps = helping.rows(maps).view_as(maps)
            case "len in a class of another file":
                maps = Shapes.rows(maps).view_as(maps)
            case "five studies in a layer" if len(maps) == 5:
                maps = -maps
            case "detaches large batches in a layer" if len(maps) > 4:
                gains = gains.detach()
            case "detaches by the values" if maps.isfinite().all() and len(maps) > 4:
                maps = maps.detach()
            case "detaches by the size" if len(maps) > 4:
                maps = maps.detach()
            case "reads values and gives zeros" if maps.isfinite().all():
                maps = maps * 0
            case "conjugates a filter":
                spectrum = torch.fft.fft2(maps) * torch.complex(self.gains, self.more).conj()
                return torch.fft.ifft2(spectrum.roll(1, -1)).real
            case "counts its calls":
                self.calls += 1
                gains = gains * (1 if self.calls < 1000 else 2)
            case "remembers a batch" if self.training:
                self.mean = maps.detach().mean()
            case "remembers a batch":
                maps = maps - self.mean
            case "keeps its maps":
                self.maps = maps
            case "leaves a weight unused" if self.training:
                gains = self.gains
            case "detaches in a layer":
                maps = maps.detach()
            case "takes turns" if self.training:  # by the scans, so that plain PyTorch does too
                gains = self.gains if (maps[0, 0] > 0).sum() % 2 else self.more
        return maps * gains


class IsFive(nn.Module):
    def forward(self, maps):
        return len(maps) == 5


class Awkward(nn.Module):
    def __init__(self, findings, task, habit):
        super().__init__()
        self.task, self.habit = task, habit
        self.rows, self.channels = torch.randperm(SIDE).tolist(), torch.randperm(4).tolist()
        self.register_buffer("centre", torch.zeros(()))
        self.stem = nn.Sequential(nn.Conv2d(1, 4, 3, padding=1), nn.ReLU())
        self.side, self.gain = nn.Conv2d(4, 4, 1), Gain(habit)
        self.deep = nn.Sequential(nn.Conv2d(4, 4, 3, padding=1), nn.Tanh())
        self.norm = nn.BatchNorm2d(8) if habit == "batch norm" else nn.Identity()
        self.out, self.is_five = nn.Conv2d(8, findings, 1), IsFive()
        if habit == "keeps its first mean":  # which hides that from the first logits
            nn.init.zeros_(self.out.weight)
        self.floor = nn.Hardtanh(-9.0, 9.0)

    def forward(self, scans):
        habit = self.habit
        match habit:
            case "scales in place":
                scans -= 0.5
                scans /= 0.3
            case "scales in place in eval" if not self.training:
                scans /= 0.3
            case "draws lists":
                scans = scans[:, :, self.rows]
            case "len":
                scans = scans.reshape(len(scans), 1, SIDE, SIDE)
        with torch.set_grad_enabled(torch.is_grad_enabled() and habit != "frozen bottom"):
            skip = self.stem(scans)
        with torch.set_grad_enabled(torch.is_grad_enabled() and habit != "frozen branch"):
            side = self.side(skip)
        with torch.set_grad_enabled(torch.is_grad_enabled() and habit != "frozen trunk"):
            maps = self.deep(self.gain(skip + (side.detach() if habit == "detaches" else side)))
        match habit:
            case "drops out for an ignored output":
                nn.functional.dropout(skip, 0.7, self.training)
                maps = nn.functional.dropout(maps, 0.2, self.training)
            case "trains only the head":
                maps, skip = maps.detach(), skip.detach()
            case "draws lists":
                maps = maps[:, self.channels]
            case "running mean" if self.training:
                self.centre.lerp_(maps.detach().mean(), 0.1)
            case "running mean":
                maps = maps - self.centre
            case "running mean for training" if self.training:
                self.centre = 0.9 * self.centre + 0.1 * maps.detach().mean()
            case "keeps its first mean":
                self.centre.add_((self.centre == 0) * maps.detach().mean())
                maps = maps - self.centre
            case "keeps its first mean of scaled scans":
                self.centre.add_((self.centre == 0) * (scans / scans.abs().amax()).mean())
                maps = maps - self.centre
            case "clips a weight":
                self.out.bias.data.clamp_(-0.01, 0.01)
            case "bounds a weight":
                self.out.weight.data.renorm_(2, 0, 50.0)
            case "large batches" if self.training and len(maps) > 4:
                maps = -maps
            case "five studies" if self.training and len(maps) == 5:
                maps = -maps
            case "five studies in eval" if not self.training and len(maps) == 5:
                maps = -maps
            case "detaches large batches" if len(maps) > 4:
                maps = maps.detach()
            case "seven studies in eval" if not self.training and maps[::3].shape[0] == 3:
                maps = maps.clamp(max=5) if len(maps) == 7 else maps  # which only training shows
            case "hooks large batches" if len(maps) > 4 and maps.requires_grad:
                maps.register_hook(torch.neg)
            case "asks a layer" if self.is_five(maps) and not self.training:
                maps = -maps
            case "asserts":
                assert len(maps) == maps.size(0) > 0 and maps.device.type == "cpu"
                maps = maps.mT.contiguous().mT + torch.zeros(len(maps), 1, 1, 1).to(maps.device)
            case "asserts as torchvision's ViT does":
                torch._assert(maps.dim() == 4, f"Expected four dimensions, got {maps.shape}")
            case "stops the gradients of large batches":
                with torch.set_grad_enabled(torch.is_grad_enabled() and len(maps) <= 4):
                    maps = maps * 1
            case "rounds five studies in eval":
                with torch.autocast("cpu", enabled=len(maps) == 5 and not self.training):
                    maps = torch.conv2d(maps, torch.full((4, 4, 1, 1), 0.3)).float()
            case "sets a layer up for five studies":
                self.floor.min_val = 0.0 if len(maps) == 5 and not self.training else -9.0
                maps = self.floor(maps)
            case "takes values by a mask":
                maps = maps + 0 * maps[maps > 0].sum() / maps.shape[1]
            case "clamps a lone study" if self.training and len(maps) == 1:
                maps = maps.clamp(max=5)
            case "lone study" if self.training and len(maps) == 1:
                maps = -maps
        logits = self.out(self.norm(torch.cat([maps, skip], 1)))
        if habit == "trains nothing":
            logits = logits.detach()
        if habit == "squeezes":
            return logits.mean((2, 3), keepdim=True).squeeze()
        return logits if self.task == "segmentation" else logits.mean((2, 3))


def build(setting, task, habit, is_whole=True, has_optimisers=True):
    if is_whole:
        modules = {"model": Awkward(setting.findings, task, habit)}
    else:
        modules = {
            "bottom": nn.Sequential(nn.Conv2d(1, 4, 3, padding=1), nn.ReLU()),
            "trunk": Gain(habit),
            "head": nn.Sequential(nn.Flatten(), nn.Linear(4 * SIDE * SIDE, setting.findings)),
        }
    optimisers = dict.fromkeys(("bottom", "trunk", "head"), OPTIMISER) if has_optimisers else {}
    shape = (1, SIDE, SIDE)
    return SplitNetwork(**modules, input_shape=shape, task=TASKS[task], optimisers=optimisers)
