"""A log that no cluster wrote, for trying the console on any history and at any size.

python -m tests.console.made_up FOLDER    # what 100,000 steps of 400 hospitals cost it
"""

import resource
import sys
import time
from pathlib import Path

from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.console.web.chronicle import Chronicle, Decided, Look
from splitledger.console.web.metrics import exposition
from splitledger.console.web.notices import notices
from splitledger.console.web.overview import Overview, survey
from splitledger.console.web.page import page
from splitledger.console.web.store import Store
from splitledger.protocol.entries import (
    Begin,
    Closed,
    Entry,
    GroupCommit,
    Join,
    Refuse,
    Round,
    Save,
    Seal,
    encode,
)
from splitledger.protocol.messages import Cause, Disk, Surroundings, Vitals
from splitledger.protocol.stages import StepTimes
from splitledger.protocol.state import State
from splitledger.protocol.steps import Reason, Step, StepId
from tests.signing import honest

DIGEST = bytes(16)


class MadeUp:
    def __init__(self, job: Job, folder: Path) -> None:
        self.job, self.store, self.time = job, Store(folder), 1e9
        self.chronicle = Chronicle(State.initial(job, "run"))
        self.connected, self.waiting = set(job.hospitals), ""
        self.disk = Disk(1 << 30, 99 << 30)
        self.slow: dict[str, Cause] = {}
        self.times: dict[str, StepTimes] = {}
        self._steps: list[Decided] = []
        self._rounds: list[Closed] = []
        begin = Begin("job", "numerics", metric="AUROC")
        self.write(begin, *(Join(n, 1, DIGEST, ()) for n in job.hospitals))

    def write(self, *entries: Entry, is_watched: bool = True) -> None:
        date = self.time if is_watched else None
        steps, rounds = self.chronicle.read([encode(honest(entry)) for entry in entries], date)
        self._steps += steps
        self._rounds += rounds

    def save(self, hospital: str, is_watched: bool = True) -> None:
        state, step = self.chronicle.state, self._next(hospital)
        read = state.version, state.applied, step.batch
        save = Save(step, "trunk-0", ("trunk-1", "trunk-2"), *read, DIGEST, DIGEST, 0, 0)
        self.write(GroupCommit((save, Seal(step.id, 1))), is_watched=is_watched)
        if len(state.unapplied) == 32:
            self.write(Round(state.version + 1, state.saved, "trunk-0", DIGEST, DIGEST, None))

    def refuse(self, hospital: str, reason: Reason) -> None:
        self.write(Refuse(self._next(hospital), reason))

    def look(self, after_s: float = 2, **otherwise: object) -> Overview:
        self.time += after_s
        each = Vitals(
            0, 0, True, 0.5, 0, 0, self.waiting, list(self.connected), self.disk, self.slow
        )
        vitals = dict.fromkeys(self.job.servers, replace(each, recent_times=self.times))
        around = Surroundings(dict.fromkeys(self.job.members, "follower"))
        self.chronicle.note_all_read(self.time)
        overview = survey(
            self.job, "run", self.chronicle, Look(self.time, vitals, around)._replace(**otherwise)
        )
        overview.notices = list(notices(overview, None))
        self.store.write(self.chronicle, overview, self._steps, self._rounds)
        self._steps, self._rounds = [], []
        return overview

    def write_page(self, path: Path) -> str:
        with path.open("w") as file:
            file.writelines(page(self.store))
        return path.as_uri()

    def _next(self, hospital: str) -> Step:
        account = self.chronicle.state.accounts[hospital]
        return Step(StepId(hospital, account.incarnation, account.sequence), account.batches.below)


def main(folder: Path) -> None:
    run = MadeUp(Job(studies=(8032,) * 400, trunk_servers=64), folder)
    for turn in range(1, 251):
        started_s = time.process_time()
        for hospital in run.job.hospitals:
            run.save(hospital)
        overview = run.look()
        if turn in (25, 250):
            took_ms = 1000 * (time.process_time() - started_s)
            peak_mib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
            print(f"{overview.saved:,} steps: a look of 400 took {took_ms:.0f} ms; {peak_mib} MiB")
    for name, make in {
        "overview": run.store.overview_json,
        "sheet": lambda: run.store.sheet_json("hospital-399", 1, 0),
        "metrics": lambda: exposition(overview),
        "file": lambda: "".join(page(run.store)),
        "store": run.store.path.read_bytes,
    }.items():
        started_s, size_kib = time.process_time(), len(make()) >> 10
        print(f"{name}: {size_kib:,} KiB in {1000 * (time.process_time() - started_s):.0f} ms")


if __name__ == "__main__":
    main(Path(sys.argv[1]).absolute())
