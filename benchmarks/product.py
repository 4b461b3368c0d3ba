"""splitledger itself, through its public commands, so that any commit of it can take part."""

import json
import sys

from benchmarks.heat import Heat, Result
from splitledger.errors import FatalError

STEP_BYTES = 16 << 20
_REPORTED = ("refused_steps", "step_latency_s", "staleness_steps", "peak_trunk_rss_mib")


def run(heat: Heat) -> Result:
    command, root = (sys.executable, "-P", "-m", "splitledger"), heat.folder.root
    training = heat.start(*command, "run", heat.job_file, "--dir", root)
    result = heat.time_job()
    heat.finish(training)
    heat.finish(heat.start(*command, "verify", root))
    report = json.loads(heat.folder.report.read_text())
    if {report["activation_bytes"], report["gradient_bytes"]} != {
        heat.job.total_steps * STEP_BYTES
    }:
        raise FatalError(f"{heat.folder.report}: a step did not move 16 MiB each way.")
    return result | {"whole_steps_per_s": report["steps_per_s"]} | {k: report[k] for k in _REPORTED}
