"""Attacks on scans, from the activations.

**A known bottom** is inverted by least squares: find the pictures that give these activations.

**A secret bottom** is imitated. The attacker has public scans of the same kind, here the site's
held-out ones. It trains a bottom of its own until that gives them the mean and the covariances that
it has overheard, trains a decoder to undo that bottom, and hands the decoder what it overheard.

**A narrow cut** leaves many pictures with the same codes, and most of those look like no scan. So
the search is for the likeliest, by the public scans' spectrum. It also takes the decoder's place.

Both end with a filter that takes out what noise it can.
"""

import functools
import math
from collections.abc import Callable, Iterable
from typing import NamedTuple

import numpy as np
import torch
from msgspec.structs import replace
from torch import Tensor, nn
from torch.nn import functional

from splitledger.audit.leakage.wiretap import Overheard, Victim
from splitledger.config.job import Privacy
from splitledger.errors import BadInputError
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.network.building import build_network, network_of
from splitledger.learning.network.cutting import Piece
from splitledger.learning.network.definition import Setting
from splitledger.learning.network.one_model import WithSkips
from splitledger.learning.network.projections import Narrowed
from splitledger.learning.network.recording import tensors_in
from splitledger.learning.tensors import decode

Network = Callable[[Tensor], Tensor]

_STEPS = 4  # that the attacker overhears, for each that it is scored on
_FEWEST_SCORED = 8  # scans, as their mean stands for what all scans share
_PUBLIC_SCANS = 128
_COVARIED_CHANNELS = 64
_DETAIL_PIXELS = 9
_PRIOR_WEIGHT = 0.003  # of a picture's oddness, beside the error of its codes


class Recovery(NamedTuple):
    """Correlations leave out what all scans share, so a picture of the average chest scores 0."""

    likeness: float  # the correlation with the true scan
    detail: float  # the same, for all that is finer than `_DETAIL_PIXELS`
    matched: float  # the share that are more like their own scan than like any other overheard


class ScanLeak(NamedTuple):
    recoveries: dict[str, Recovery]
    pictures: dict[str, Tensor]  # the true scans, and what each attack made of them


def attack_scans(victim: Victim) -> ScanLeak:
    """Attacks the last steps that were overheard, and is scored on the fullest few of them."""
    job, studies = victim.job, victim.studies
    network = network_of(job, len(studies.findings))
    if len(network.input_shape) > 3:
        raise BadInputError(
            "The attacks on scans are for 2D images, and this network takes volumes or clips. "
            "Skip them, and assume that a trunk server can reconstruct the scans."
        )
    if not network.packing.is_plain:
        raise BadInputError(
            "The attacks on scans take one picture for each study. Try them on a job without "
            "`network.views` and `network.variables`: a trunk server learns as much of each view."
        )
    scored = math.ceil(_FEWEST_SCORED / job.batch_size)
    steps = sorted(victim.steps()[-_STEPS * scored :], key=lambda step: -len(step.features))
    sent = [victim.begin(step.state, step.batch).activations for step in steps]
    overheard = [network.wire.unpack(each) for each in sent]
    bare = BottomAndHead(replace(job, privacy=Privacy()), victim.name, victim.secret, studies)
    truth = torch.cat([network.images(bare.read(step.batch).scans) for step in steps])
    held_out = studies.held_out(np.arange(min(_PUBLIC_SCANS, studies.held_out_count)))
    public = _Public(network.images(held_out.scans), job.privacy.scan_noise or 0)
    invert = _invert_codes if (is_narrow := bool(network.narrowing.activations)) else _invert

    def with_its_bottom(step: Overheard, activations: Tensor) -> Tensor:
        weights, key = decode(step.state), victim.chance_key(step.batch)
        return invert(lambda x: network.bottom.train(weights, x, *key).output, activations, public)

    if len(target := torch.cat(overheard[:scored])) < 2:
        raise BadInputError("The attacks on scans need two or more scans. Overhear more steps.")
    attackers = build_network(
        job.network, Setting(network.findings, (job.seed, b"attacker"), network.arithmetic)
    )
    own = attackers.parts["bottom"]
    if job.network.one_model:  # which has frozen it
        own.requires_grad_()
    maps = functools.partial(_side_by_side, own)
    with torch.random.fork_rng():
        torch.manual_seed(job.seed)
        inverted = torch.cat([*map(with_its_bottom, steps[:scored], overheard)])
        imitation = _imitate(own, _scaled(maps(torch.cat(overheard))), public)
        if is_narrow:
            decoded = _invert_codes(imitation, _scaled(maps(target)), public)
        else:
            decoded = _train_decoder(imitation, public)(_scaled(maps(target))).detach()
    artefacts = (_power(decoded) - _power(public.scans)).clamp(min=0)
    made = {
        "known_bottom": public.denoised(inverted, public.noise**2),
        "secret_bottom": public.denoised(decoded, artefacts),
    }
    recoveries = {name: _compare(pictures, truth) for name, pictures in made.items()}
    return ScanLeak(recoveries, {"scan": truth[: len(target)], **made})


class _Public(NamedTuple):
    scans: Tensor
    noise: float  # the job file tells the attacker this

    def draw(self, count: int) -> tuple[Tensor, Tensor]:
        """Some scans, and the same with the noise that a hospital would add."""
        scans = self.scans[torch.randint(len(self.scans), (count,))]
        return scans, scans + self.noise * torch.randn_like(scans)

    def denoised(self, pictures: Tensor, noise_power: Tensor | float) -> Tensor:
        """Wiener's filter: of each frequency, it keeps the share that is likely to be a scan's."""
        mean, power = self.scans.mean(0), _power(self.scans) + 1e-12
        kept = torch.fft.fft2(pictures - mean) * power / (power + noise_power)
        filtered: Tensor = mean + torch.fft.ifft2(kept).real
        return filtered


def _power(pictures: Tensor) -> Tensor:
    power: Tensor = torch.fft.fft2(pictures - pictures.mean(0), norm="ortho").abs().square().mean(0)
    return power


def _invert(bottom: Network, activations: Tensor, public: _Public) -> Tensor:
    first = public.scans.mean(0).repeat(len(activations), 1, 1, 1)
    return _least(lambda scans: _error(bottom(scans), activations), first, iterations=300)


def _invert_codes(bottom: Network, codes: Tensor, public: _Public) -> Tensor:
    mean, spread = public.scans.mean(0), _power(public.scans).sqrt()

    def pictures(white: Tensor) -> Tensor:
        coloured: Tensor = mean + torch.fft.ifft2(torch.fft.fft2(white) * spread).real
        return coloured

    def miss(white: Tensor) -> Tensor:
        return _error(bottom(pictures(white)), codes) + _PRIOR_WEIGHT * white.square().sum()

    return pictures(_least(miss, torch.zeros(len(codes), *mean.shape), iterations=100))


def _error(made: Tensor, wanted: Tensor) -> Tensor:
    unit = wanted.square().mean().clamp(min=1e-30)
    return functional.mse_loss(made, wanted, reduction="sum") / unit


def _least(miss: Network, first: Tensor, iterations: int) -> Tensor:
    """Returns the tensor with the least `miss` that a search from the `first` finds."""
    found = first.requires_grad_()
    search = torch.optim.LBFGS(
        [found],
        max_iter=iterations,
        history_size=5,
        tolerance_grad=1e-3,
        line_search_fn="strong_wolfe",
    )

    def look() -> Tensor:
        (found.grad,) = torch.autograd.grad(loss := miss(found), found)
        return loss

    search.step(look)  # type: ignore[no-untyped-call]
    return found.detach()


def _imitate(bottom: nn.Module, overheard: Tensor, public: _Public) -> Network:
    mean, covariance = _moments(overheard)

    def imitation(scans: Tensor) -> Tensor:
        return _scaled(_side_by_side(bottom, tensors_in(bottom(scans))[0]))

    def miss() -> Tensor:
        own_mean, own_covariance = _moments(imitation(public.draw(16)[1]))
        return _relative(own_mean, mean) + 0.3 * _relative(own_covariance, covariance)

    _descend(bottom.parameters(), miss, steps=150, learning_rate=0.003)
    return imitation


def _moments(activations: Tensor) -> tuple[Tensor, Tensor]:
    """The mean at each place, and how the channels of neighbouring places vary together."""
    maps = _as_maps(activations)
    mean = maps.mean(0)
    varying = (maps - mean)[:, :_COVARIED_CHANNELS]
    rows, columns = (torch.arange(0, side, 3) for side in maps.shape[2:])
    below, beside = (rows + 1) % maps.shape[2], (columns + 1) % maps.shape[3]
    by_place = varying.movedim(1, -1)
    pairs = [(rows, columns), (below, columns), (rows, beside)]
    near = torch.cat([by_place[:, down[:, None], across] for down, across in pairs], -1)
    samples = near.flatten(0, 2)
    return mean, samples.T @ samples / len(samples)


def _train_decoder(bottom: Network, public: _Public) -> Network:
    with torch.no_grad():
        trial = _as_maps(bottom(public.draw(4)[1]))
    colours, *size = public.scans.shape[1:]
    zoom = math.ceil(size[1] / trial.shape[3])
    width = max(16, min(64, 4 * zoom))
    layers = nn.Sequential(
        nn.Conv2d(trial.shape[1], width, 1),
        *(nn.Conv2d(width, width, 3, padding=1), nn.ReLU()),
        *(nn.Conv2d(width, width, 3, padding=1), nn.ReLU()),
        nn.Conv2d(width, colours * zoom * zoom, 3, padding=1),
        nn.PixelShuffle(zoom),
    )

    def decoder(activations: Tensor) -> Tensor:
        pictures: Tensor = functional.interpolate(layers(_as_maps(activations)), size)
        return pictures

    def miss() -> Tensor:
        scans, noisy = public.draw(4)
        with torch.no_grad():
            activations = bottom(noisy)
        return functional.mse_loss(decoder(activations), scans)

    _descend(layers.parameters(), miss, steps=300, learning_rate=0.005)
    return decoder


def _descend(
    weights: Iterable[nn.Parameter], miss: Callable[[], Tensor], steps: int, learning_rate: float
) -> None:
    if not (free := [weight for weight in weights if weight.requires_grad]):
        return
    adam = torch.optim.Adam(free)
    for step in range(steps):
        adam.param_groups[0]["lr"] = learning_rate * min(1, 2 * (1 - step / steps))
        adam.zero_grad()
        torch.autograd.backward(miss())
        adam.step()


def _as_maps(activations: Tensor) -> Tensor:
    """Studies × channels × rows × columns, whatever the shape of the cut."""
    columns = activations.shape[-1] if activations.dim() > 2 else 1
    return activations.reshape(*activations.shape[:2], -1, columns)


def _side_by_side(bottom: nn.Module, sent: Tensor) -> Tensor:
    """Several tensors cross a cut flat. The attacker makes them the channels of one set of maps."""
    if not isinstance(bottom, Piece | Narrowed | WithSkips):
        return sent
    if len(tensors := bottom.tensors_in(sent)) == 1:
        return sent
    maps = [_as_maps(each if each.dim() > 1 else each[:, None]) for each in tensors]
    size = max((each.shape[2:] for each in maps), key=math.prod)
    return torch.cat([functional.interpolate(each, size) for each in maps], 1)


def _scaled(activations: Tensor) -> Tensor:
    """Bottoms grow as they train, and their size tells nothing of the scans."""
    length = torch.linalg.vector_norm(activations).clamp(min=1e-12)
    scaled: Tensor = activations * (math.sqrt(activations.numel()) / length)
    return scaled


def _relative(own: Tensor, wanted: Tensor) -> Tensor:
    return (own - wanted).square().sum() / wanted.square().sum().clamp(min=1e-30)


def _compare(made: Tensor, truth: Tensor) -> Recovery:
    """The first of the true scans are those that `made` should show.

    A negative shows as much as the scan does, and a secret bottom's sign cannot be guessed.
    """
    count = len(made)
    made, truth = made - made.mean(0), truth - truth[:count].mean(0)
    if (_unit(made) * _unit(truth[:count])).sum() < 0:
        made = -made
    likeness = _unit(made) @ _unit(truth).T
    detail = (_unit(_fine(made)) * _unit(_fine(truth[:count]))).sum(1)
    # By value, since a later epoch may have brought the same scan again.
    matched = likeness.diagonal() >= likeness.amax(1) - 1e-6
    scores = likeness.diagonal(), detail, matched.float()
    return Recovery(*(float(each.mean()) for each in scores))


def _fine(pictures: Tensor) -> Tensor:
    reach = _DETAIL_PIXELS // 2
    blurred = functional.avg_pool2d(pictures, _DETAIL_PIXELS, 1, reach, count_include_pad=False)
    return pictures - blurred


def _unit(pictures: Tensor) -> Tensor:
    rows = pictures.flatten(1)
    return functional.normalize(rows - rows.mean(1, keepdim=True))
