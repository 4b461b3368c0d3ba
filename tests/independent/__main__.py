"""The independent audit.

python -m tests.independent sweep DIR SEED         plays them all, and random ones, several at once
python -m tests.independent brief DIR SEED         the same with one schedule for each promise
python -m tests.independent drill DIR [NAME ...]   plays schedules (all, by default) and checks them
python -m tests.independent drill DIR queue-SEED   plays many jobs on one enrolment, and checks them
python -m tests.independent record JOB.toml DIR    runs any job with taps
python -m tests.independent check DIR              checks the folder of a run with taps
python -m tests.independent gaps DIR FAULTS        what the faults in that list cost; see gaps.py
python -m tests.independent stalls DIR             how long one slow hospital holds up the others
"""

import asyncio
import sys
from pathlib import Path

from splitledger.learning import numerics


def check(root: Path, must_finish: bool = True) -> bool:
    from tests.independent.audit import audit
    from tests.independent.queueing import audit_jobs, audit_stopped_job

    if (root / "told.jsonl").exists():
        verdict = (audit_stopped_job if (root / "jobs/stopped").exists() else audit_jobs)(root)
    else:
        verdict = audit(root, must_finish)
    print(verdict.describe(), flush=True)
    return not verdict.broken


def drill(name: str, home: Path) -> bool:
    """Beyond the model a run may stop or wait, if it says why. It may never be wrong."""
    from tests.independent.schedules import play, schedule_of

    ending, must_finish = play(name, home), schedule_of(name).is_within_model
    print(f"{name}: {ending}")
    ended_well = ending == "finished" if must_finish else ending != "hangs"
    return check(home / "run", must_finish or ending == "finished") and ended_well


def main(arguments: list[str]) -> bool:
    """It imports the audit only now, as that loads PyTorch, whose numerics must be pinned first."""
    from tests.independent.gaps import describe_gaps
    from tests.independent.recording import record
    from tests.independent.schedules import SCHEDULES
    from tests.independent.stalls import time_stalls
    from tests.independent.sweep import sweep

    match arguments:
        case ["drill", home, *names]:
            return all([drill(name, Path(home, name)) for name in names or SCHEDULES])  # noqa: C419
        case ["sweep" | "brief" as extent, home, seed]:
            return sweep(Path(home), int(seed), is_brief=extent == "brief")
        case ["record", job_file, root]:
            print(ending := asyncio.run(record(Path(job_file), Path(root).absolute())))
            return ending == "finished"
        case ["check", root]:
            return check(Path(root))
        case ["gaps", root, faults_file]:
            print(describe_gaps(Path(root), Path(faults_file)))
            return True
        case ["stalls", home]:
            time_stalls(Path(home))
            return True
    print(__doc__)
    return False


if __name__ == "__main__":
    numerics.pin()
    sys.exit(0 if main(sys.argv[1:]) else 1)
