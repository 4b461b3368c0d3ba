"""A real server computes wrongly, is outvoted and is mended, and its hospital keeps its model."""

import shutil
from pathlib import Path

from splitledger.config.folder import RunFolder
from splitledger.storage.files import part_path
from tests.alliance.kits import Kits
from tests.clusters import splitledger, wait_until
from tests.scans.sites import make_scans

SITE = "hospital-0"
NETWORK = '''
import contextlib
import os
from pathlib import Path

from torch import nn

from splitledger import SplitNetwork
from splitledger.monitoring.logs import started_as


class Faulty(nn.Module):
    def forward(self, features):
        """The first server to make 16 passes takes the flag, and errs for as long as it has that.

        No pass has been sampled by then, so that server saves wrong steps before it is caught.
        """
        flags = Path(os.environ["FAULTY_FLAGS"])
        for node, _ in started_as if self.training else ():
            if node.startswith("trunk") and (flags / "next").exists():
                with flags.with_name(f"{node}.passes").open("ab") as passes:
                    passes.write(b".")
                    with contextlib.suppress(FileNotFoundError):
                        if passes.tell() >= 16:
                            (flags / "next").rename(flags / node)
            if (flags / node).exists():
                return features * 1.001
        return features


def build(setting):
    return SplitNetwork(
        bottom=nn.Sequential(nn.Conv2d(1, 4, 4, stride=4), nn.ReLU()),
        trunk=nn.Sequential(nn.Flatten(), nn.Linear(256, 16), nn.LayerNorm(16), Faulty()),
        head=nn.Linear(16, setting.findings),
        input_shape=(1, 32, 32),
    )
'''


def test_a_faulty_server_is_named_and_costs_no_model(tmp_path: Path, monkeypatch) -> None:
    (flags := tmp_path / "flags").mkdir()
    (code := tmp_path / "code").mkdir()
    (code / "faulty.py").write_text(NETWORK)
    monkeypatch.setenv("FAULTY_FLAGS", str(flags))
    job = make_scans(tmp_path, "--hospitals", 1, "--studies", 200, "--epochs", 100).read_text()
    network = f'network = {{ build = "faulty:build", path = "{code}" }}'
    with Kits(tmp_path, "batch_size = 4", "in_flight = 2", network, job) as kits:
        kits.provision("--trial")
        kits.start(*kits.job.members, *kits.job.servers, command="serve")

        def are_all_ready() -> bool:  # and so have tried the network, which must not err in that
            said = splitledger("status", kits.root, status=None).stdout
            return all(f"{name}: ready" in said for name in kits.job.servers)

        wait_until(are_all_ready)
        (flags / "next").touch()
        kits.start(SITE)
        wait_until(lambda: any("is outvoted" in kits.said_by(each) for each in kits.job.servers))
        kits.until_more_saved(SITE, 8)
        splitledger("pause", kits.root)
        [faulty] = (flag.name for flag in flags.iterdir())
        said = splitledger("status", kits.root).stdout
        assert f"{faulty}: outvoted" in said and f"reinstate {kits.root} {faulty}" in said
        assert said.count("differently from") == 1

        (flags / faulty).unlink()
        assert "no trunk server" in splitledger("reinstate", kits.root, SITE, status=2).stderr
        assert "takes steps again" in splitledger("reinstate", kits.root, faulty).stdout
        assert "nothing has changed" in splitledger("reinstate", kits.root, faulty).stdout
        splitledger("stop", kits.root)
        assert kits.processes[SITE].wait(300) == 0, kits.said_by(SITE)

        kit = RunFolder(kits.kit(SITE))
        lost = part_path(kit.state(SITE), 0).read_bytes()
        shutil.rmtree(kit.state(SITE))
        kits.start(SITE)
        assert kits.processes[SITE].wait(300) == 0, kits.said_by(SITE)
        assert f"was saved with a wrong number, from {faulty}" in kits.said_by(SITE)
        assert part_path(kit.state(SITE), 0).read_bytes() != lost
        assert "past a step that was saved wrongly" in splitledger("evaluate", kit.root).stderr
        assert "differs from the log" in splitledger("verify", kit.root, status=3).stdout
