"""Holds a run on one machine to the studies and the earlier run that it began with.

A job's identity leaves out whatever is a path, since files may move. What lies at the new path is
compared here, before anything in the run's folder is written.
"""

import contextlib
import functools
from pathlib import Path

import msgspec
from msgspec.structs import replace

from splitledger.audit.findings import Findings
from splitledger.audit.log import Log, read_facts
from splitledger.cluster.logbook import Logbook, logbook_path
from splitledger.config.files import read_toml, write_toml
from splitledger.config.folder import RunFolder
from splitledger.config.job import Job, difference
from splitledger.config.node import NodeConfig
from splitledger.config.scans import PLACES, Scans
from splitledger.data import sides
from splitledger.data.opening import open_held, open_studies
from splitledger.errors import BadInputError, FatalError, is_passing
from splitledger.hospital.metrics import lines_of, notes_in
from splitledger.identity.credentials import Credentials
from splitledger.storage.files import files_in, is_in_use, part_path, settlement_path
from splitledger.storage.records import records_path


def starting_run(job: Job) -> str | None:
    """The ID of the run at `start.run`, if one is still there."""
    try:
        return RunFolder(Path(job.start.run)).run_id() if job.start else None
    except BadInputError as error:
        if is_passing(error):
            raise
        return None


def other_source(job: Job, logbook: Logbook, is_the_folders: bool) -> str | None:
    """Names a difference that the identities hide. The folder's own job has no other start."""
    then, now = _settings(logbook.scans), _settings(job.scans)
    if then != now:
        return difference(then, now)
    if not is_the_folders and starting_run(job) not in (None, logbook.start):
        return "`start.run` is another run of the same name"
    return None


def _settings(scans: Scans | None) -> str:
    given = msgspec.structs.asdict(scans) if scans else {}
    kept = {key: value for key, value in given.items() if key not in PLACES and value is not None}
    spelt = {f"scans.{key}": msgspec.json.encode(value).decode() for key, value in kept.items()}
    return msgspec.json.encode(spelt).decode()


def require_own_servers(folder: RunFolder, logbook: Logbook) -> None:
    """A copy that was made while a server was added may have that server in its log alone.

    Its nodes would then dial the address in the log, where the original's server has the same keys.
    """
    job = _last_written(folder)
    original = RunFolder(Path(job.written_in)) if job and job.written_in else folder
    if logbook_path(original).exists() and original.root.resolve() != folder.root.resolve():
        theirs = Logbook.load(original) if is_in_use(original.launcher) else logbook
        if theirs.run == logbook.run and theirs.added_servers > logbook.added_servers:
            raise BadInputError(
                f"{folder.root} is a copy of {original.root}, which is running, and has added a "
                "trunk server that the copy could mistake for its own. Stop that run first, or "
                "copy its folder again."
            )


def check_npz(job: Job, folder: RunFolder) -> None:
    """Each hospital would refuse another file too, but a finished run starts none."""
    for name in job.hospitals if job.data.npz else ():
        if (past := sides.past_in(folder.credentials(name))).own.npz:
            open_studies(job, name, past)
            return


def follow_scans(job: Job, folder: RunFolder, logbook: Logbook) -> None:
    """Points the node files at where the scans are now. What a user has written there stays.

    It comes before the job file is written, whose old `written_in` says how the run has moved.
    """
    if job.scans is None or logbook.scans is None:
        return
    was, written = _last_written(folder) or job, {}
    for name in job.grown(logbook.admitted).hospitals:
        if not (path := folder.node_file(name)).exists() or not path.stat().st_size:
            continue
        config = read_toml(path, NodeConfig)
        if config.scans is None:
            continue
        moved = config.scans.with_paths(functools.partial(_followed, was, folder))
        then, now = logbook.scans.of(name), job.scans.of(name)
        ours = [key for key in PLACES if getattr(config.scans, key) == getattr(then, key)]
        scans = replace(moved, **{key: getattr(now, key) for key in ours})
        if logbook.is_over and replace(scans, cache=moved.cache) != moved:
            _require_unchanged(job.grown(logbook.admitted), folder, name, scans.within(path.parent))
        if scans != config.scans:
            written[path] = replace(config, scans=scans)
    for path, config in written.items():
        write_toml(path, config)
    if logbook.scans != job.scans:
        logbook.scans = job.scans
        logbook.save(folder)


def follow_limits(job: Job, folder: RunFolder, logbook: Logbook) -> None:
    """An edit of the job's `[[limits]]` replaces a hospital's own. Otherwise those stay."""
    now = job.grown(logbook.admitted)
    then = replace(now, limits=logbook.limits)
    for name in now.hospitals:
        path = folder.node_file(name)
        if then.limits_of(name) != now.limits_of(name) and path.exists() and path.stat().st_size:
            config = read_toml(path, NodeConfig, without="limits")
            write_toml(path, replace(config, limits=now.limits_of(name)))


def check_finished(job: Job, folder: RunFolder) -> None:
    """No hospital will start, and so none would notice that its studies were edited in place."""
    for name in job.hospitals if job.data.findings else ():
        if folder.node_file(name).exists() and (scans := folder.node(name).own_job().scans):
            _require_unchanged(job, folder, name, scans)


def has_lost_a_model(folder: RunFolder) -> bool:
    """Of a finished run, whose nodes would otherwise never start again to repair their parts."""
    log = read_facts(folder)
    kept = (files_in(folder.state(server), "*") for server in log.job.servers)
    if not (log.state.snapshots or any(kept)):
        raise FatalError(
            f"The run in {folder.root} has finished, but the state folders of all its trunk "
            "servers are missing or empty. Restore them, or give `--dir` a new folder."
        )

    def is_whole(name: str) -> bool:
        """The score comes last, so a rebuild that was cut short lacks it."""
        state, snapshots = folder.state(name), log.state.snapshots
        best = {n: each for n, each in enumerate(snapshots) if each.is_best and name in each.parts}
        used = *best, len(snapshots) - 1
        files = [records_path(state), *(part_path(state, n) for n in used)]
        files += [settlement_path(state, n) for n in used if name in snapshots[n].settlements]
        notes = [note for note in notes_in(lines_of(state)) if note.step is None]
        shared = {each.epochs for each in best.values() if isinstance(each.scores.get(name), float)}
        is_scored = any(note.final for note in notes) and shared <= {note.epochs for note in notes}
        return is_scored and all(each.exists() and each.stat().st_size for each in files)

    hospitals = log.remaining(log.job.hospitals)
    return not all(map(is_whole, hospitals)) or _has_a_harmed_server(folder, log)


def _has_a_harmed_server(folder: RunFolder, log: Log) -> bool:
    """It goes by the checks of `verify`, so `run` repairs whatever that would find there."""
    # These import PyTorch, for which a run that has yet to train must not wait.
    from splitledger.audit.verify.archives import check_archives
    from splitledger.audit.verify.blobs import check_blobs
    from splitledger.audit.verify.parts import check_parts

    findings = Findings()
    check_archives(folder, log, findings)
    for server in log.keepers:
        check_parts(folder, log, server, findings, False)
    check_blobs(folder, log, findings)
    for problem in findings.problems:  # for which the servers would wait in vain
        if problem.startswith("the sum") and problem.endswith("on no trunk server's disk"):
            raise FatalError(
                f"The run in {folder.root} has finished, but {problem}, so it cannot be replayed "
                "or repaired. Restore the trunk servers' state folders."
            )
    return bool(findings.problems)


def _last_written(folder: RunFolder) -> Job | None:
    """A job file that is damaged is about to be mended."""
    with contextlib.suppress(BadInputError):
        return folder.job()
    return None


def _followed(job: Job, folder: RunFolder, path: str) -> str:
    return job.followed(folder.root, path) if Path(path).is_absolute() else path


def _require_unchanged(job: Job, folder: RunFolder, name: str, scans: Scans) -> None:
    """A hospital whose scans are gone has none that could differ, and a retired one's may."""
    own = Credentials(folder.credentials(name))
    if own.studies.exists() and Path(scans.folder or scans.path or ".").exists():
        try:
            _compare(replace(job, scans=scans.cached_in(folder.cache(name))), folder, name, own)
        except BadInputError as error:
            if is_passing(error):
                raise
            if name not in read_facts(folder).state.retired:
                raise BadInputError(
                    f"{folder.root} contains a run that finished on other scans or labels than "
                    f"`[scans]` now names. Give `--dir` a new folder.\n{error}"
                ) from None


def _compare(job: Job, folder: RunFolder, name: str, own: Credentials) -> None:
    _, fingerprint = open_held(job, name, own.secret(), own.studies)
    assert fingerprint
    if fingerprint.changes:
        raise BadInputError(fingerprint.listed("these studies have changed.", fingerprint.changes))
    scored = b"" if fingerprint.own.selection.patients else sides.past_in(own.folder).own.scored
    if scored not in (b"", fingerprint.own.sides().scored):  # which a drop may change at any time
        raise BadInputError(
            f"{fingerprint.own.origin}: {name}'s held-out studies have changed. To score the run's "
            f"model on them as they are now: splitledger evaluate {folder.root}"
        )
