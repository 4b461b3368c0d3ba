"""The one place that decides whether anything of a hospital's studies may leave it in a job.

It goes by three things, none of which the operator can write: the `[policy]` that the node file
has at this moment, the hospital's own answers, and where the bottom really comes from. Whoever
sends tensors or scores records them through `Gate.guarding`, so each such message gets a verdict
of its own, whichever command sends it and however long that has run.
"""

import asyncio
import contextlib
import functools
import logging
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec
from msgspec.structs import replace

from splitledger.config.folder import RunFolder
from splitledger.config.job import Job
from splitledger.config.node import NodeConfig, load_node, read_node
from splitledger.config.policy import ACCEPT_KNOWN_BOTTOM, Policy
from splitledger.config.timing import LOOK_S
from splitledger.data import drops
from splitledger.errors import AgainstPolicyError, BadInputError
from splitledger.hospital import origins
from splitledger.hospital.label_consent import began_unasked, label_refusal
from splitledger.hospital.origins import Origin
from splitledger.identity.credentials import Credentials, write_private
from splitledger.protocol.messages import Activations, FeatureGradient, Propose, Vote
from splitledger.protocol.notices import Plan
from splitledger.protocol.ports import PART, Departure, Egress
from splitledger.storage.files import files_in
from splitledger.system.concurrency import Waits

log = logging.getLogger(__name__)

_OF_THE_SCANS = {Activations.__name__, PART, Propose.__name__}
_OF_THE_LABELS = {FeatureGradient.__name__, Vote.__name__}
_LIMITS = "policy-limits"  # with the credentials
_SENT, _SPENT = "sent", "spent"  # likewise, for each job: something of its scans, and of its labels


class Gate:
    """Making one checks the code's digest, so do that before any of the job's code is imported.

    Make it before the studies are read, too, as it notices only the drops that come later.
    """

    def __init__(self, config: NodeConfig, job: Job) -> None:
        from splitledger.learning.network.approval import require_code

        self._config, self._job = config, job
        self._own = Credentials(Path(config.credentials))
        self._code = require_code(job, config.policy)
        self._kit = kit_of(config)
        self._withdrawal = _withdrawal_path(self._kit, config.run)
        self._stamp: object = None  # of the node file, when it was last read
        self._dropped = drops.listed_in(self._own.folder)
        self._traces: set[str] = set()
        self._passed: set[tuple[Policy | None, bool]] = set()

    @property
    def policy(self) -> Policy:
        return self._config.policy or Policy()

    def require(self, with_labels: bool) -> None:
        """Raises unless activations may leave in this job, and gradients too if `with_labels`."""
        if self._withdrawal.exists():
            raise BadInputError(
                "This hospital has declined this job, so nothing of its studies leaves in it. To "
                "use its model, ask the operator for the trunk, and give that to `export --trunk`."
            )
        self.require_no_new_drop()
        if (case := (self._config.policy, with_labels)) in self._passed:
            return
        config, job, kit = self._config, self._job, self._kit
        require_own_policy(kit)
        self.policy.require_code(job, self._code)
        chain = [Origin(config.run, config.run, job, (self._code,))]
        if job.start and self._own.job:
            plan_of = functools.partial(origins.approved_plan, kit)
            chain += origins.earlier_jobs(kit, plan_of(config.run), plan_of)
        require_terms(config, chain, with_labels)
        require_secret_bottoms(config, chain)
        self._passed.add(case)

    def require_no_new_drop(self) -> None:
        drops.require_no_other(self._dropped)

    def lacking_drops(self) -> str:
        """Says what the kit needs before any study may leave, if it has lost a drop."""
        return drops.lacking_in(self._own.folder) if self._job.data.findings else ""

    def leave_trace(self, what: str) -> None:
        """Leaves a trace of the job that outlasts its folder, and a restore of the servers."""
        if what not in self._traces:
            with contextlib.suppress(OSError):  # it is tried again with the next message
                if not (path := self._own.enrolment / f"{self._config.run}.{what}").exists():
                    approval = _answer_path(self._kit, self._config.run, "approved")
                    has_plan = what == _SPENT and approval.exists()
                    write_private(path, approval.read_bytes() if has_plan else b"")
                self._traces.add(what)

    def as_accepted(self, job: Job) -> Job:
        """Returns the job with this hospital's own word on pruning in place of its author's."""
        accepts = accepts_pruning(self._config, self._job)
        return replace(job, disks=replace(job.disks, prune_unmirrored=accepts))

    async def read_again(self, waits: Waits) -> None:
        """Takes up an edit of the node file. While that cannot be read, nothing may leave."""
        if not (trouble := self._try_to_read()):
            return
        log.warning("sends nothing until its policy can be read. %s", trouble)
        with waits.on("its node file to be readable"):
            while self._try_to_read():
                await asyncio.sleep(LOOK_S)

    def guarding(
        self, record: Egress, waits: Waits, check: Callable[[], None] = lambda: None
    ) -> Egress:
        """Returns a record that takes only what may leave. `check` may refuse more."""
        if lack := self.lacking_drops():
            raise BadInputError(f"Nothing of the studies leaves without {lack}.")
        return _Guarded(self, record, waits, check)

    def _try_to_read(self) -> str:
        if not self._kit.read_from:
            return ""
        try:
            status = (path := Path(self._kit.read_from)).stat()
            if (stamp := (status.st_ino, status.st_ctime_ns, status.st_size)) == self._stamp:
                return ""
            policy = read_node(path, self._own.enrolment).policy
        except (OSError, BadInputError) as error:
            return str(error)
        self._stamp = stamp
        if policy != self._kit.policy:
            self._kit = replace(self._kit, policy=policy)
            if self._own.job:  # whose approval has settled which code may run
                policy = replace(policy or Policy(), model_code=self.policy.model_code)
            self._config = replace(self._config, policy=policy)
            log.info("its site now has %s", self.policy)
        return ""


@dataclass
class _Guarded:
    _gate: Gate
    _record: Egress
    _waits: Waits
    _check: Callable[[], None]

    async def note(self, departure: Departure) -> None:
        await self._gate.read_again(self._waits)
        if departure.kind in _OF_THE_SCANS | _OF_THE_LABELS:
            self._gate.require(with_labels=departure.kind in _OF_THE_LABELS)
        self._check()
        if departure.kind in _OF_THE_LABELS:
            self._gate.leave_trace(_SPENT)
        elif departure.kind in (Activations.__name__, PART):
            self._gate.leave_trace(_SENT)
        await self._record.note(departure)


def has_spent(own: Credentials, run: str) -> bool:
    """Returns whether the credentials show that gradients have left in that job."""
    return any(files_in(own.enrolment, f"{run}.{each}") for each in (_SPENT, "model-*"))


def spent_plans(own: Credentials) -> Iterator[Plan]:
    """Yields the later jobs in which gradients have left, by the credentials alone."""
    for path in files_in(own.enrolment, f"*.{_SPENT}"):
        with contextlib.suppress(msgspec.DecodeError, ValueError):  # it is only a third copy
            if plan := msgspec.msgpack.decode(path.read_bytes(), type=origins.StoredAnswer)[1]:
                yield plan


def runs_with_traces(own: Credentials) -> set[str]:
    """Returns the jobs in which the credentials show that tensors have left."""
    traces = (files_in(own.enrolment, f"*.{each}") for each in (_SENT, _SPENT, "model-*"))
    return {path.name.partition(".")[0] for paths in traces for path in paths}


def has_declined(config: NodeConfig) -> bool:
    return _withdrawal_path(kit_of(config), config.run).exists()


def accepts_pruning(config: NodeConfig, job: Job) -> bool:
    """Without a mirror. The job file speaks for the hospital only in a trial."""
    if (config.policy or Policy()).allow_pruning_without_mirror:
        return True
    return job.disks.prune_unmirrored and Credentials(Path(config.credentials)).is_of_a_trial()


def require_terms(config: NodeConfig, chain: Sequence[Origin], with_labels: bool = True) -> None:
    """Holds a job's settings to the policy, and then those of each job that it starts from."""
    asks_of_labels = with_labels and not began_unasked(chain[0].job, config)
    for each in chain:
        try:
            (config.policy or Policy()).require_privacy(each.job)
            if asks_of_labels and (why := label_refusal(each.job.with_versions(None), config)):
                raise AgainstPolicyError(why)
        except AgainstPolicyError as error:
            raise AgainstPolicyError(_of(each, chain, str(error))) from None


class UnbuiltError(BadInputError):
    """A network could not be built, so nobody knows where its bottom comes from."""


def require_secret_bottoms(
    config: NodeConfig, chain: Sequence[Origin], patience_s: float | None = None
) -> None:
    """Holds the jobs' code to the policy. It may run that code, which must have been approved.

    Whoever has made a trial had its secret, so no bottom is secret there in any case.
    """
    own = Credentials(Path(config.credentials))
    if (config.policy or Policy()).allow_common_start or own.is_of_a_trial():
        return
    for each in reversed(chain):
        try:
            is_known = origins.loads_its_bottom(each, own, each is not chain[0], patience_s)
        except BadInputError as error:
            doubt = (
                f"Job {each.name}, from whose weights this job starts, cannot be built here, so "
                f"the trunk servers may know its bottom. {error} Restore that job's code, or "
                f"{ACCEPT_KNOWN_BOTTOM}"
            )
            raise UnbuiltError(str(error) if each is chain[0] else doubt) from None
        if is_known:
            why = (
                "The job's code gives the bottom weights that the trunk servers know too, as it "
                "does by loading pretrained ones. A server could then reconstruct the scans "
                f"exactly. Ask for a job whose bottom starts at random, or {ACCEPT_KNOWN_BOTTOM}"
            )
            raise AgainstPolicyError(_of(each, chain, why))


def require_own_policy(kit: NodeConfig) -> None:
    """The operator's node file has no `[policy]`, so copying it in would lift the site's limits."""
    own = Credentials(Path(kit.credentials))
    note = own.enrolment / _LIMITS
    noted = note.read_text(errors="replace") if note.exists() else ""
    if kit.policy is None and noted:
        raise BadInputError(
            f"{kit.read_from} has no `[policy]`, but this hospital had set {noted}. Put the table "
            "back. To do without those limits, write a line `[policy]` with nothing under it."
        )
    if kit.policy and kit.policy.limits != noted and own.secret_file.exists():
        write_private(note, kit.policy.limits.encode())


def _of(origin: Origin, chain: Sequence[Origin], why: str) -> str:
    if origin is chain[0]:
        return why
    return (
        f"This job starts from this hospital's weights of job {origin.name}, so the policy must "
        f"accept that job too, and it does not. {why}"
    )


def kit_of(config: NodeConfig) -> NodeConfig:
    """Returns the node file of the kit that holds the job, which has the policy."""
    if not (config.read_from and config.policy_from):
        return config
    path = Path(config.read_from).parent / config.policy_from
    return load_node(path) if path.exists() else config


def _withdrawal_path(kit: NodeConfig, run: str) -> Path:
    """The file counts even if it is damaged, as only `decline` writes it."""
    return _answer_path(kit, run, "declined")


def _answer_path(kit: NodeConfig, run: str, says: str) -> Path:
    return origins.answer_path(RunFolder(Path(kit.job).parent).queue, run, says)
