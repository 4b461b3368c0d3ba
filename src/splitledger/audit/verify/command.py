"""`verify` holds every record that its source has at hand to the log."""

from dataclasses import replace

from splitledger.audit.findings import Findings, not_hiding
from splitledger.audit.log import Log
from splitledger.audit.sources.source import Source, open_source
from splitledger.audit.verify.archives import check_archives
from splitledger.audit.verify.blobs import check_blobs, check_gradients, check_replicas
from splitledger.audit.verify.checkpoints import check_checkpoint
from splitledger.audit.verify.histories import check_history
from splitledger.audit.verify.parts import check_parts, check_snapshots
from splitledger.audit.verify.promises import broken_in_a_feed, broken_promises, changes
from splitledger.config.folder import RunFolder
from splitledger.learning.trunk import Trunk


def verify(folder: RunFolder, is_history_lost: bool = False) -> tuple[Log, Findings]:
    with open_source(folder) as source:
        log, findings = source.log, source.findings
    with not_hiding(lambda: findings.problems):
        _check(source, is_history_lost)
    return log, findings


def _check(source: Source, is_history_lost: bool) -> None:
    folder, log, findings = source.folder, source.log, source.findings
    if source.feed:
        findings.problems += broken_in_a_feed(log)
    else:
        _check_whole_log(folder, log, findings)
    if is_history_lost and source.feed:
        findings.unchecked.append(
            "the outcomes that this hospital was told, because its history is lost or has gaps"
        )
    else:
        _check_histories(source, findings)
    for node in source.nodes:
        if disk := source.hospitals.get(node):
            check_checkpoint(folder, log, node, disk, findings)
        check_parts(folder, log, node, findings, bool(disk and disk.is_running))
    if servers := source.servers:
        answering = servers.answering(log)
        holders, is_any_silent = servers.holders, servers.is_any_keeper_silent
        check_replicas(log, servers.kept, holders, answering, findings, is_any_silent)
        check_gradients(log, holders, lambda: servers.applied, findings, is_any_silent)
        if servers.silent:
            findings.unchecked.append(f"{', '.join(servers.silent)}, which did not answer")
    elif not source.is_kit:
        check_archives(folder, log, findings)
        check_blobs(folder, log, findings)
        for server in log.extras:  # which need not have a part, but must not have a wrong one
            check_parts(folder, replace(log, is_settled=False), server, findings, False)
    if log.standing.doubt and not findings.problems:
        findings.unchecked.append(f"any later steps, because {log.standing.doubt}")


def _check_whole_log(folder: RunFolder, log: Log, findings: Findings) -> None:
    if not log.rows:
        findings.problems.append(f"no trunk server under {folder.root} has a log")
    elif not log.state.finished:
        findings.notes.append(f"the run is unfinished, with {log.state.steps_left} steps to train")
    findings.notes += changes(log)
    findings.notes += [f"{name} has since left the installation" for name in sorted(log.gone)]
    findings.problems += broken_promises(log, Trunk(log.job).cut)
    check_snapshots(log, findings)


def _check_histories(source: Source, findings: Findings) -> None:
    before = len(findings.problems)
    for name, disk in source.hospitals.items():
        path = source.folder.history(name)
        check_history(source.log, name, path, disk.history, findings, disk.is_running)
    if source.feed and len(findings.problems) > before:
        findings.notes.append(
            "if this hospital's history file was lost, or lacks steps that were made after it was "
            "copied, add `--history-lost`"
        )
