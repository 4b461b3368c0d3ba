"""Checks all that a run has left against the promises, without computing a step.

The log is one witness among several. The hospitals' histories, their checkpoints, the servers'
archives and the snapshots were each written apart from it, and all must tell the same story.
Whether the weights are the *right* ones is for `replay` to say.
"""

from splitledger.audit import disks
from splitledger.audit.log import Log, hospitals_in, read_facts
from splitledger.audit.snapshots import check_snapshots
from splitledger.audit.verify.findings import Findings
from splitledger.audit.verify.histories import check_history
from splitledger.audit.verify.promises import broken_promises, changes
from splitledger.audit.verify.records import check_archives, check_blobs, check_standing
from splitledger.config.folder import RunFolder
from splitledger.learning.trunk import Trunk
from splitledger.protocol.ports import DamagedError


def verify(folder: RunFolder) -> tuple[Log, Findings]:
    findings, hospitals = Findings(), hospitals_in(folder)
    # The hospitals before the log, so that in a live run they know of nothing that is not in it.
    histories = {name: disks.read_file(folder.history(name)) or b"" for name in hospitals}
    standings = {name: disks.read_standing(folder.state(name)) for name in hospitals}
    log = read_facts(folder)

    if not log.rows:
        findings.problems.append(f"no trunk server under {folder.root} has a log")
    elif not log.state.finished:
        findings.notes.append(f"the run is unfinished, with {log.state.steps_left} steps to train")
    findings.notes += changes(log)
    findings.problems += broken_promises(log, Trunk(log.job).cut)
    for name in log.job.hospitals:
        check_history(log, name, folder.history(name), histories.get(name, b""), findings)
    for name in log.remaining(log.job.hospitals):
        if isinstance(standing := standings.get(name), DamagedError):
            findings.problems.append(str(standing))
        else:
            check_standing(folder, log, name, standing, findings)
    check_snapshots(folder, log, findings)
    check_archives(folder, log, findings)
    check_blobs(folder, log, findings)
    return log, findings
