"""What `splitledger hospital` runs: a hospital on real sockets, disks and studies."""

import logging
import random
import stat
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import replace
from pathlib import Path

import msgspec

from splitledger.config.job import Job
from splitledger.config.limits import Limits
from splitledger.config.node import NodeConfig
from splitledger.config.own_limits import own_limits
from splitledger.config.policy import Policy, why_unprotected
from splitledger.data import sides
from splitledger.data.opening import (
    as_trained,
    counted,
    findings_of,
    open_held,
    sides_of,
    warnings_of,
)
from splitledger.errors import (
    BadInputError,
    FatalError,
    NewDropError,
    OtherTermsError,
    StartAgainError,
    is_passing,
)
from splitledger.hospital import dropping
from splitledger.hospital.egress import EgressFile
from splitledger.hospital.gate import Gate
from splitledger.hospital.history_file import HistoryWriter
from splitledger.hospital.job_records import SCORES, JobRecordFiles, key_records, note_start
from splitledger.hospital.keeping import keep_checking, keep_model, mirror_of, records_of
from splitledger.hospital.label_consent import note_asked, require_whole_protection
from splitledger.hospital.lost_job_records import take_back_lost_job_records
from splitledger.hospital.metrics import MetricsFiles
from splitledger.hospital.node import Hospital, HospitalPorts
from splitledger.hospital.refusals import UntrainableError
from splitledger.hospital.store import OtherResultError, OtherStudiesError
from splitledger.hospital.welcome import Welcome
from splitledger.identity.credentials import Credentials
from splitledger.learning.hospital import BottomAndHead
from splitledger.learning.network.building import network_of
from splitledger.learning.network.check import check_last_batch
from splitledger.learning.terms import own_terms
from splitledger.monitoring.cores import OwnThreads
from splitledger.node.crashes import check_in_child
from splitledger.node.process import PASS_NICENESS, ThreadWorkers, live_in, usable_memory_bytes
from splitledger.protocol.accounts import Batches
from splitledger.storage.files import PartFiles, settlement_path
from splitledger.storage.records import SqliteRecords
from splitledger.system.allocator import give_back_freed_memory
from splitledger.system.concurrency import Waits, race
from splitledger.system.outcomes import Flag, tell_parent
from splitledger.transport.network import TlsNetwork
from splitledger.transport.upkeep import keep_up

log = logging.getLogger(__name__)

_DIVERGED = (
    "The batch's studies are finite, so the cause is the trunk, or weights that have diverged. Ask "
    "the operator for a new run with lower learning rates, which can `start` from a snapshot."
)
_FOR_A_LATER_JOB = (
    "This job's model cannot be rebuilt. If the studies or `[scans]` in the kit's node file have "
    "changed for a later job, put them back until it is rebuilt."
)
_CORRECTED = (
    "its held-out studies have changed since it shared a score, so later scores could not be "
    "compared with that one. It shares no more, and if an epoch still lacks its score, it counts "
    "for none in choosing the best. To count again, put the studies back and start it again."
)


async def run_hospital(
    config: NodeConfig,
    metrics_file: Path | None = None,
    has_ended: bool = False,
    turn: int | None = None,
    only_rebuilds: bool = False,
    checks_log: bool = False,
) -> None:
    """Once its job `has_ended`, it has only to keep its model, for which it may need no study.

    `turn` is that of the `serve` which has started it, among the hospital's copies. It
    `only_rebuilds` its snapshots of a job that has stopped without a final one. If it `checks_log`,
    it asks a server even though it has finished.
    """
    await take_back_lost_job_records(config)
    try:
        await _take_part(config, metrics_file, has_ended, turn, only_rebuilds, checks_log)
    except (BadInputError, OtherResultError, OtherStudiesError, OtherTermsError) as error:
        if is_passing(error) or isinstance(error, NewDropError) or not (config.mirror or has_ended):
            raise
        if not await keep_model(config):
            if has_ended and config.scans and isinstance(error, BadInputError | OtherStudiesError):
                raise BadInputError(f"{_FOR_A_LATER_JOB} {error}") from None
            raise
        log.info("its finished model is whole, although it cannot compute it again")
        if not has_ended:
            raise


async def _take_part(
    config: NodeConfig,
    metrics_file: Path | None,
    has_ended: bool,
    turn: int | None,
    only_rebuilds: bool,
    checks_log: bool,
) -> None:
    job = config.own_job()
    gate = Gate(config, job)
    gate.require(with_labels=True)
    _tell_of_risks(gate, job, config)
    state, credentials = Path(config.state), Credentials(Path(config.credentials))
    secret, voucher = credentials.secret(), credentials.voucher(config.run)
    key_records(credentials)
    _close_to_others(state)
    limits = own_limits(config, credentials.enrolment)
    if limits() != Limits():
        log.info("its site's limits: %s", limits())
    is_served = turn is not None
    if (has_ended or is_served) and (trained := as_trained(job, credentials.folder)) != job:
        log.warning("this job keeps the `scans.window` that it began with, and not the node file's")
        job = trained
    check_in_child(job, len(findings_of(job, config.name)), config.name, config.threads)
    studies, fingerprint = open_held(
        job, config.name, secret, credentials.studies, may_rebuild=True
    )
    job = counted(job, config.name, studies)
    if fingerprint:
        if (
            job.network.cut_after
            and (left_over := job.studies_of(config.name) % job.batch_size) > 1
        ):
            check_last_batch(network_of(job, len(studies.findings)), config.name, left_over)
        for warning in warnings_of(job, config.name, fingerprint.own):
            log.warning(warning)
    start = credentials.starting_weights()
    model = BottomAndHead(job, config.name, secret, studies, start, config.run)
    terms = own_terms(job)
    step_bytes = job.batch_size * network_of(job, len(studies.findings)).hospital_study_bytes
    in_flight = own_in_flight(job, config.name, step_bytes, usable_memory_bytes())
    give_back_freed_memory()  # the checks have taken many times the trunk's size
    own = fingerprint.own if fingerprint else None
    divided = sides_of(job, config.name, own, credentials.folder)
    total = gate.policy.max_total_label_epsilon

    def require_consent(saved: Batches) -> None:
        if not has_ended:  # or it would send only what it has sent before
            require_whole_protection(job, config, studies, saved.saved)
        if fingerprint and not (saved.saved or fingerprint.is_kept):
            fingerprint.fix_the_list()  # as the log may take its count, and this process then die

    def accept_studies(saved: Batches) -> None:
        if has_ended and saved.left:  # `serve` has not asked whether the site still consents
            raise FatalError(
                "A trunk server has said that this job has ended, but its log asks for more steps. "
                "This hospital trains nothing in it. Tell the operator that a server may be lying."
            )
        if fingerprint:
            fingerprint.accept(saved)
        note_sides()
        if not saved.saved:
            note_start(credentials)
        key_records(credentials)  # if this is its first join, or its mirror has given one back

    def knows_its_studies() -> bool:
        return fingerprint is not None and fingerprint.is_kept

    def note_sides() -> None:
        if job.data.is_real:
            judged = sides.past_in(credentials.folder).own.judged
            sides.note(credentials.folder, msgspec.structs.replace(divided, judged=judged))

    def note_judged() -> bytes:
        sides.judge(credentials.folder, divided.scored)
        return divided.scored

    servers = dict(config.servers)

    async def train(waits: Waits) -> None:
        async with records_of(config, waits, is_urgent=True) as records:
            await race(train_on(records, waits), keep_checking(records))

    async def train_on(records: SqliteRecords, waits: Waits) -> None:
        await gate.read_again(waits)
        await dropping.until_none_is_lacking(config, gate, waits)
        began_with = gate.policy
        has_shared = any(table == "scores" for table, _ in records.listed())
        is_corrected = sides.judged_in(credentials.folder, has_shared) not in (b"", divided.scored)
        if is_corrected and began_with.share_scores:
            log.warning(_CORRECTED)  # the log keeps the first score of each epoch
        shares = began_with.share_scores and not is_corrected
        policy = msgspec.structs.replace(began_with, share_scores=shares)

        def follow_policy() -> None:
            gate.require(with_labels=True)  # so that it ends even if it has nothing to send
            is_total_new = gate.policy.max_total_label_epsilon not in (None, total)
            if is_total_new and (credentials.job or is_served):
                raise FatalError("`policy.max_total_label_epsilon` is new, and must be checked.")
            if _acted_on(gate.policy) != _acted_on(began_with):
                raise StartAgainError("its site's policy has changed")

        follow_policy()
        note_asked(job, config)
        # On a shared machine, a long pass must not keep its memory while this waits behind others.
        niceness = 0 if job.has_long_passes else PASS_NICENESS
        # New at each start: a thread in which oneDNN once lacked memory never makes a kernel again.
        passes = ThreadWorkers(config.threads, "passes", niceness)
        updates = ThreadWorkers(1, "updates")
        taking = dropping.Taking(config, records, fingerprint, gate) if fingerprint else None
        is_dropping = bool(taking and taking.is_due)
        later = passes.unawaited() if in_flight == job.in_flight_of(config.name) else None
        model.reading.later = None if is_dropping else later  # or it could hold a dropped study

        def take_drop(saved: Batches) -> None:
            assert taking
            taking.take_all(saved)
            model.reading.later = later

        with (
            links_of(config, credentials, servers) as network,
            closing(HistoryWriter(config.history_path, waits)) as history,
            closing(MetricsFiles(state, waits, credentials.folder / SCORES)) as metrics,
            closing(EgressFile(config.egress_path, secret, waits)) as record,
        ):
            egress = gate.guarding(record, waits, follow_policy)
            parts = PartFiles(state, waits), PartFiles(state, waits, settlement_path)
            chance = random.Random()
            ports = HospitalPorts(
                network, records, *parts, history, metrics, egress, passes, updates, waits, chance
            )
            ports = replace(ports, accept_studies=accept_studies, mirror=mirror_of(config))
            ports = replace(ports, note_joined=credentials.note_joined, turn=turn or 0)
            ports = replace(ports, is_served=turn is not None and not has_ended)
            welcome = Welcome(credentials, config.run)
            ports = replace(ports, unwelcome=lambda names: welcome.lacking_for(gate.policy, names))
            ports = replace(ports, job_records=JobRecordFiles(credentials.folder))
            ports = replace(ports, require_consent=require_consent, limits=limits)
            ports = replace(ports, busy_percent=OwnThreads(config.threads).busy_percent)
            ports = replace(ports, in_flight=in_flight, checks_log=checks_log)
            ports = replace(ports, note_resting=lambda: tell_parent(Flag.RESTING))
            ports = replace(ports, take_drop=take_drop if is_dropping else None)
            if job.data.is_real:
                ports = replace(ports, knows_its_studies=knows_its_studies)
            if fingerprint and taking:
                ports = replace(ports, require_unchanged=fingerprint.require_unchanged)
                ports = replace(ports, note_judged=note_judged, stamp_of=fingerprint.stamp_of)
                ports = replace(ports, inputs_of=fingerprint.inputs_of)
                ports = replace(ports, tally=taking.tally, drop_at=taking.at)
                ports = replace(ports, unconfirmed=taking.unconfirmed)
            accepted = gate.as_accepted(job)
            hospital = Hospital(
                config.name, config.run, accepted, terms, model, secret, voucher, ports, policy
            )
            if fingerprint:
                saved = hospital.state.batches
                is_as_many = hospital.state.studies == job.studies_of(config.name)  # or `run` says
                if hospital.state.final_version is not None and is_as_many:
                    fingerprint.require_as_finished(hospital.state.fingerprint)
                # A step that is sent with two sets of labels could undo their protection.
                may_recompute = job.privacy.label_epsilon is None
                fingerprint.follow_from(saved, hospital.state.fingerprint, may_recompute)
                if is_as_many and hospital.state.fingerprint != fingerprint.digest:
                    fingerprint.require_as_trained(saved, hospital.state.trained)
                hospital.state.fingerprint = fingerprint.digest
                hospital.state.window = divided.window
                hospital.state.score_on(divided.scored)
            own_work = hospital.rebuild() if only_rebuilds else hospital.run()
            work = [own_work, keep_up(network, waits, hospital.boundary.revoked)]
            if fingerprint:
                work.append(fingerprint.keep_noting(saved, job.batches_of(config.name)))
                work.append(dropping.keep_watching(config, gate))
            if metrics_file:
                from splitledger.hospital.gauges import Gauges  # Prometheus is slow to import

                gauges = Gauges(
                    metrics_file,
                    config,
                    hospital.state,
                    history.told,
                    metrics,
                    network.trust,
                    waits,
                    lambda: hospital.limiting.limit.back_s,
                )
                work.append(gauges.keep_writing())
            await race(*work)
            if fingerprint and fingerprint.changes and not only_rebuilds:
                fingerprint.accept(saved)  # one that has finished does not join again
            if taking and taking.is_due and not only_rebuilds:
                take_drop(saved)  # likewise
            if not sides.read(sides.own_path(credentials.folder)):
                note_sides()  # it was lost, and one that has finished does not join again
            log.info("its work is done, and its part of the final snapshot is stored")

    try:
        await live_in(state, train)
    except UntrainableError as error:
        if model.is_finite_alone(error.batch):
            raise FatalError(f"{error} {_DIVERGED}") from None
        names = (
            f" The batch contains {', '.join(fingerprint.names_in(error.batch))}."
            if fingerprint
            else ""
        )
        raise FatalError(f"{error} Fix its studies and start again.{names}") from None


def _close_to_others(state: Path) -> None:
    """Earlier releases left the weights open to every user of the machine."""
    with suppress(OSError):  # it may not exist yet, or be another user's mount point
        if (mode := stat.S_IMODE(state.stat().st_mode)) & stat.S_IRWXO:
            state.chmod(mode & ~stat.S_IRWXO)


def _acted_on(policy: Policy) -> tuple[bool, bool]:
    """Returns what a running hospital takes from its policy. The gate applies the rest."""
    return policy.share_scores, policy.allow_pruning_without_mirror


def _tell_of_risks(gate: Gate, job: Job, config: NodeConfig) -> None:
    log.info("its site's %s", gate.policy)
    if why_unprotected(job):
        log.warning("this job does not protect labels: a trunk server could infer them")
    if gate.as_accepted(job).disks.prune_unmirrored and not config.mirror:
        log.warning("has no mirror, and this job prunes history: it cannot survive a lost disk")
    if doubt := gate.policy.doubt_about_scores(job):
        log.warning(doubt)


@contextmanager
def links_of(
    config: NodeConfig, credentials: Credentials, servers: dict[str, str]
) -> Iterator[TlsNetwork]:
    """Adds those that it learns of to the `servers`, as the first ones may all leave the job."""
    with closing(TlsNetwork.of(config, credentials, servers)) as network:
        try:
            yield network
        finally:
            servers |= network.addresses


def own_in_flight(job: Job, name: str, step_bytes: int, memory_bytes: int) -> int:
    """Returns how many steps to keep open. Unless the job sets that, they get half the memory."""
    wanted, fitting = job.in_flight_of(name), max(1, memory_bytes // 2 // step_bytes)
    if job.chosen.in_flight != job.in_flight or wanted <= fitting:
        return wanted
    log.warning("keeps %d steps in flight instead of %d, for lack of memory", fitting, wanted)
    return fitting
