"""`verify` for a folder that holds every node's records."""

from splitledger.audit import disks
from splitledger.audit.log import Log, hospitals_in, read_facts
from splitledger.audit.verify.archives import check_archives
from splitledger.audit.verify.blobs import check_blobs
from splitledger.audit.verify.checkpoints import check_checkpoint
from splitledger.audit.verify.findings import Findings
from splitledger.audit.verify.histories import check_history
from splitledger.audit.verify.parts import check_parts, check_snapshots
from splitledger.audit.verify.promises import broken_promises, changes
from splitledger.config.folder import RunFolder
from splitledger.learning.trunk import Trunk


def verify(folder: RunFolder) -> tuple[Log, Findings]:
    findings, hospitals = Findings(), hospitals_in(folder)
    # The hospitals are read first: in a live run, the log then has all that they know of.
    histories = {name: disks.read_file(folder.history(name)) or b"" for name in hospitals}
    hospital_states = {name: disks.read_hospital_state(folder.state(name)) for name in hospitals}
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
        check_checkpoint(folder, log, name, hospital_states.get(name), findings)
    check_snapshots(log, findings)
    for node in log.remaining([*log.job.servers, *log.job.hospitals]):
        check_parts(folder, log, node, findings)
    check_archives(folder, log, findings)
    check_blobs(folder, log, findings)
    return log, findings
