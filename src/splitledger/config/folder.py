"""The folder of a run on one machine: where each thing lies in it.

    job.toml                  the job, as it was last started
    config/NAME.toml          each node's file, and the operator's
    credentials/NAME/         certificates and secrets, which outlast a lost disk
    nodes/NAME/               each node's state folder
    history/hospital-N.jsonl  what a hospital submitted and was told
    egress/hospital-N.log     all that left it
    logs/NAME.log             what each node printed
    launcher/                 what `run` itself remembers: its clock, the events it fired
    report.json, curves.png   the results

The node files name these by relative paths, so a copy of the folder works where it lands.
"""

from dataclasses import dataclass
from pathlib import Path

from splitledger.config.job import Job, load_job
from splitledger.config.node import NodeConfig, load_node
from splitledger.errors import BadInputError

OPERATOR = "operator"


@dataclass(frozen=True)
class RunFolder:
    root: Path

    @property
    def job_file(self) -> Path:
        return self.root / "job.toml"

    @property
    def launcher(self) -> Path:
        return self.root / "launcher"

    @property
    def report(self) -> Path:
        return self.root / "report.json"

    @property
    def curves(self) -> Path:
        return self.root / "curves.png"

    def node_file(self, name: str) -> Path:
        return self.root / "config" / f"{name}.toml"

    def credentials(self, name: str) -> Path:
        return self.root / "credentials" / name

    def state(self, name: str) -> Path:
        return self.root / "nodes" / name

    def history(self, hospital: str) -> Path:
        return self.root / "history" / f"{hospital}.jsonl"

    def egress(self, hospital: str) -> Path:
        return self.root / "egress" / f"{hospital}.log"

    def log(self, name: str) -> Path:
        return self.root / "logs" / f"{name}.log"

    def job(self) -> Job:
        self._require_run()
        return load_job(self.job_file)

    def node(self, name: str) -> NodeConfig:
        """A node's file, with its paths made absolute."""
        self._require_run()
        return load_node(self.node_file(name))

    def run_id(self) -> str:
        return self.node(OPERATOR).run

    def _require_run(self) -> None:
        if not self.job_file.is_file():
            raise BadInputError(
                f"{self.root}: holds no run, as it has no job.toml. "
                "Name the folder that was given to `splitledger run --dir`."
            )
