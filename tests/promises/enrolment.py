"""An alliance that is enrolled as the guides say, without `--trial`.

Each node runs from a copy of its kit. A hospital makes its own key and secret, has its own scans
and policy, and gives its commands on its own machine, so that its link carries all that they send.
"""

import collections
import json
import re
import shutil

import numpy
from PIL import Image

from tests.promises import disks
from tests.promises.rig import Rig, shell

FINDINGS = ["effusion", "mass"]
EPSILON = 2.0
PROTECTED = f"[data]\nfindings = {FINDINGS}\n[privacy]\nlabel_epsilon = {EPSILON}\n"
HELD_OUT = 40
PLANTED = {
    "a file's name": b"planted-file",
    "a patient": b"planted-patient",
    "a row of pixels": bytes(range(7, 231, 7)),
}


def write_scans(folder, count, pixels):
    """Writes that many studies to train on, and some to hold out, with `PLANTED` in each."""
    folder.mkdir(parents=True, exist_ok=True)
    table = ["file,patient,held_out,effusion,mass"]
    for n in range(count + HELD_OUT):
        picture = pixels.integers(0, 256, (32, 32), dtype="uint8")
        picture[3] = range(7, 231, 7)
        Image.fromarray(picture).save(folder / f"planted-file-{n}.png")
        table.append(
            f"planted-file-{n}.png,planted-patient-{n},{int(n >= count)},{n % 2},{int(n % 3 == 0)}"
        )
    (folder / "labels.csv").write_text("\n".join(table))


class Enrolled(Rig):
    provision_options = ()

    def __init__(self, home, scenario, seed):
        super().__init__(home, scenario, seed)
        self.planted, self._pixels = PLANTED, numpy.random.default_rng(seed)
        (share := home / "mirrors").mkdir()
        shell(f"mount -t tmpfs tmpfs '{share}'")  # a mirror on the state disk would not count

    def kit(self, name, job="first"):
        kit = self.dir if name == "operator" else self.home / "at" / name
        return kit if job == "first" else kit / "jobs" / job

    def scans(self, name):
        return self.kit(name) / "scans" / name

    def set_policy(self, name, **keys):
        """Replaces the hospital's whole policy. The job's code is always approved."""
        keys["model_code"] = [(self.dir / "network.digest").read_text().strip()]
        text = re.sub(r"(?ms)^\[policy\].*?(?=^\[|\Z)", "", self.node_file(name).read_text())
        table = "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())
        (draft := self.home / f"{name}.draft").write_text(f"{text}\n[policy]\n{table}")
        draft.replace(self.node_file(name))

    def egress(self, name, job, records="*.log"):
        """The lines of the node's egress record, and of those of `serve` and the commands."""
        paths = (self.kit(name, job) / "egress").glob(records)
        return [line for path in paths for line in disks.egress(disks.record_from(path))]

    def sent(self, name, job="first"):
        """Counts the messages that can have a tensor or a score."""
        kinds = "Activations", "FeatureGradient", "Propose"
        return collections.Counter(line[2] for line in self.egress(name, job) if line[2] in kinds)

    def close(self):
        super().close()
        for name, job in self.record["jobs"].items():
            job["egress_of_commands"] = {
                site: self.egress(site, name, "*.checks.log") for site in self.hospitals
            }
            job["egress_of_serve"] = {  # and of `approve`
                site: self.egress(site, name, "*.queue.log")
                + self.egress(site, name, "*.answers.log")
                for site in self.hospitals
            }

    def _adapt_kits(self):
        """Only the nodes that are new get a kit."""
        new = [name for name in (*self.nodes, *self.others) if not self.kit(name).exists()]
        for name in new:
            shutil.copytree(self.dir / "kits" / name, self.kit(name))
        studies = self.record["jobs"]["first"]["spec"]["studies"]
        for name in (each for each in studies if each in new):
            self.certify(name)
            (self.kit(name) / "network").mkdir(exist_ok=True)
            shutil.copy(self.home / "tiny.py", self.kit(name) / "network")
            write_scans(self.scans(name), studies[name], self._pixels)
            self.set_policy(name)

    def gathered(self):
        """Makes it a run on one machine, whose histories have the steps that `rewind` kept."""
        folder = super().gathered()
        for path in folder / "job.toml", *folder.glob("jobs/*/job.toml"):
            path.write_text(
                f'{path.read_text()}\n[scans]\nfolder = "{folder}/scans/{{hospital}}"\n'
            )
        for name in self.hospitals if "undone" in self.record["jobs"]["first"] else ():
            told = "".join(f"{json.dumps(line)}\n" for line in self.told["first", name])
            (folder / "history" / f"{name}.jsonl").write_text(told)
        return folder

    def _typed_by(self, name):
        return self.on_machine(name) if name in self.hospitals else super()._typed_by(name)
