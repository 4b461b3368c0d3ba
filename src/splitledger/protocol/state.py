"""The state machine that reads the log's entries in order, and so decides every step.

The ledger only orders entries. Each trunk server, and each audit, feeds them in that order to
`State.read`, a pure function of the log so far, so all reach the same facts without talking.

A `Save` only *prepares* a step. It is saved by a later `Seal`, which says that the `Save` was seen
in the log while the lease still ran. So a `Save` that the ledger takes too late is never applied.

A hospital numbers its steps, and the log keeps the ID of its oldest undecided step (`is_next`).
`Seal` and `Refuse` count only if they name that step, and either one makes way for the next. So:

- a step is decided once, by whichever of the two lands first; a retry names a step that is over;
- a hospital's steps are decided in the order in which it numbered them;
- after a `Join` or a `Retire`, no step of the old incarnation can ever be the next.

Apart from that, a batch that has been saved cannot be saved again under another ID, and nothing
counts in a hospital's name unless it has signed it (`signatures.py`).

Those are `_prepare`, `_seal`, `_refuse` and `_join`. `_prepare_group` and `_seal_group` hold steps
that share a stored sum to the same rules (`groups.py`). The rest of the file treats every other
entry in the same way: it names what it expects to find, so one that lands twice or late does
nothing.
"""

import collections
import functools
import math
from collections.abc import Container, Sequence
from typing import NamedTuple, assert_never

import msgspec

from splitledger.config.job import Job
from splitledger.config.names import is_hospital
from splitledger.config.versions import FIRST, FOURTH, SECOND, THIRD
from splitledger.protocol.accounts import MOST_TIMES_PLANNED, Account, Batches, PreparedGroup
from splitledger.protocol.entries import (
    TRUNK,
    Add,
    Admit,
    Admitted,
    Attest,
    Begin,
    Begun,
    Closed,
    DescribedPart,
    Differed,
    Drain,
    Elect,
    Enlist,
    Entry,
    Evaluation,
    Fact,
    Filed,
    GroupCommit,
    Join,
    Joined,
    Leave,
    Limit,
    Limited,
    Mark,
    Marked,
    NoScore,
    Part,
    Pause,
    Paused,
    Preside,
    Prune,
    PruneAround,
    PruneWithConsent,
    Rearranged,
    Refuse,
    Refused,
    Reinstate,
    Resume,
    Retire,
    Retired,
    Round,
    Save,
    Saved,
    SavedInGroup,
    SaveGroup,
    Score,
    Seal,
    SealGroup,
    SettledPart,
    SpoiltPart,
    Stop,
    Stopped,
    StopWaiting,
    Upgraded,
    Waive,
    Zoned,
    decode_entry,
)
from splitledger.protocol.epochs import MOST_UNSCORED, Absences, all_withhold, judge, to_be_told
from splitledger.protocol.groups import are_alike, ends_a_group
from splitledger.protocol.models import RoundFacts
from splitledger.protocol.roster import Place, Roster
from splitledger.protocol.rounds import (
    KeptHistory,
    checkpoint_of,
    norm_bound,
    norm_weight,
    round_facts,
    step_weight,
    weigh_by_norm,
)
from splitledger.protocol.signatures import Signed, is_signed_by, vouches_for
from splitledger.protocol.snapshots import MOST_MARKS, Snapshot
from splitledger.protocol.steps import Blob, Step, StepId, first_chain_hash, next_chain_hash


class _Tally(NamedTuple):
    """What each saved step needs to know of all hospitals. Few steps change it."""

    silent: int  # how many have saved no step yet
    unfinished: float  # the share of the job's steps that belongs to those that have some left


class State(msgspec.Struct, dict=True):
    """Everything that follows from the log so far. Checkpoints store its fields by name."""

    position: int  # how many entries have been read
    chain_hash: bytes  # at `position`
    in_flight: int
    staleness_steps: int
    accounts: dict[str, Account]
    steps_left: int
    epochs: int
    batch_size: int
    roster: Roster
    terms: Begin | None = None
    coordinator: str = "trunk-0"
    elections: int = 0
    saved: int = 0
    refused: int = 0
    newest: Round | None = None  # the last to close, which made the current version
    unapplied: list[Saved | SavedInGroup] = []  # saved steps that are in no round yet
    usual_norms: list[float] = []  # those of the accounts, in order, so that a step sorts nothing
    snapshots: list[Snapshot] = []
    retired: list[str] = []  # hospitals and servers, the drained among them
    pauses: int = 0  # that are over
    paused: bool = False
    pruned: int = 0  # versions before this one are no longer served
    keeps_best: bool = False
    patience: int | None = None
    origin: bytes = b""  # the first chain hash, which stands for the run
    epochs_marked: int = 0  # the last epoch that has a snapshot
    stopped: bool = False
    cancelled: bool = False  # before its end, whether or not it had stopped by then
    has_stopped_waiting: bool = False  # for the last scores
    has_paused_for_scores: bool = False  # which it does only once, so that `Resume` overrules it
    rules: int = FIRST.rules  # their version, which the run keeps to its end
    presiding: Preside | None = None  # the last of the present coordinator, or of an earlier one
    presided_at: int = 0  # its position
    spared: list[int] = []  # checkpoints before `pruned` whose versions a hospital may need
    # By hospital, a version beyond which none of its saved steps has read. Stored checkpoints lack
    # that, so under earlier rules it is None until the first `PruneAround`.
    newest_read: dict[str, int] | None = None
    absences: Absences | None = None  # if it keeps its best epoch

    def read(self, data: bytes) -> list[Fact]:
        """Takes the log's next entry, and returns what it decided."""
        self.position += 1
        self.chain_hash = next_chain_hash(self.chain_hash, data)
        entry = decode_entry(data)
        if entry is None:
            return []
        # Under earlier rules, an epoch that began and ended within one write got no snapshot.
        if isinstance(entry, GroupCommit) and self.rules > THIRD.rules:
            return [fact for each in entry.entries for fact in self._decide_and_mark(each)]
        return self._decide_and_mark(entry)

    def _decide_and_mark(self, entry: Entry) -> list[Fact]:
        facts = self._decide(entry)
        if not isinstance(entry, Save | Seal | GroupCommit | SaveGroup | SealGroup | Round):
            self._forget_the_tally()
        if facts and not self.steps_left and not self.is_trained:
            facts += self._mark(final=True, epochs=self._last_epoch() if self.keeps_best else 0)
        elif facts and self.keeps_best and not (self.stopped or self.is_trained):
            facts += self._mark_an_epoch()
        return facts

    def _decide(self, entry: Entry) -> list[Fact]:
        if self.terms is None:
            return self._begin(entry) if isinstance(entry, Begin) else []
        match entry:
            case Save():
                return self._prepare(entry)
            case Seal():
                return self._seal(entry)
            case SaveGroup():
                return self._prepare_group(entry)
            case SealGroup():
                return self._seal_group(entry)
            case GroupCommit():
                return [fact for each in entry.entries for fact in self._decide(each)]
            case Refuse():
                return self._refuse(entry) if self.is_from(entry.step.id.hospital, entry) else []
            case Round():
                return self._close_round(entry)
            case Join():
                return self._join(entry)
            case Mark():
                is_next = entry.snapshot == len(self.snapshots) and not self.is_trained
                return self._mark(final=False) if is_next and self.may_mark else []
            case Part():
                return self._file_part(entry)
            case Score() | NoScore():
                return self._record_score(entry)
            case Evaluation():
                return self._record_evaluation(entry)
            case Waive():
                return self._waive(entry)
            case Limited():
                return self._take_limit(entry)
            case Retire():
                return self._retire(entry.node)
            case Admit():
                return self._admit(entry)
            case Add() | Enlist() | Drain() | Leave():
                return self._rearrange(entry)
            case Zoned():
                return self._take_zones(entry)
            case Differed():
                self.roster.judge(entry, self.position)
                return []
            case Reinstate():
                self.roster.reinstate(entry, self.position)
                return []
            case Elect():
                return self._elect(entry)
            case Preside():
                if entry.election == self.elections:
                    self.presiding, self.presided_at = entry, self.position
                return []
            case Pause() | Resume():
                return self._pause(entry)
            case Stop():
                return [*self._stop(entry.is_cancellation), *self._pause(Resume(self.pauses))]
            case StopWaiting():
                self.has_stopped_waiting = self.finished
                return []
            case Prune():
                return self._prune(entry)
            case PruneAround():
                return self._prune_around(entry.version)
            case Attest():
                return self._attest(entry)
            case Begin() | Upgraded():
                return []
            case _:
                assert_never(entry)

    # Deciding a step.

    def _prepare(self, save: Save) -> list[Fact]:
        step = save.step.id
        if self.is_open(step) and not self.prepared(step) and self.is_from(step.hospital, save):
            self.accounts[step.hospital].prepared[step.sequence] = save
        return []

    def _seal(self, seal: Seal) -> list[Fact]:
        if not self.is_next(seal.step) or not (save := self.prepared(seal.step)):
            return []
        if seal.lease_left_ms <= 0:
            return self._refuse(Refuse(save.step, "lease-expired"))
        if self.roster.is_outvoted(save.server):
            return self._refuse(Refuse(save.step, "miscomputed"))
        if not self._can_apply(save):
            return self._refuse(Refuse(save.step, "forbidden"))
        if self.roster.is_in_one_zone(save.shard):
            return self._refuse(Refuse(save.step, "not-durable"))
        account = self.accounts[save.step.id.hospital]
        if save.version < self.pruned:
            account.note_need(self.pruned)  # so that its next try is not overtaken as well
            return self._refuse(Refuse(save.step, "pruned"))
        self.unapplied.append(saved := self._save(save))
        return [saved]

    def _prepare_group(self, group: SaveGroup) -> list[Fact]:
        """It replaces any other that begins with the same step, which may never be sealed."""
        prepared, saves = self.prepared_group(group.first), group.saves
        if self.rules <= THIRD.rules or (prepared and prepared.entry == group):
            return []
        is_one = len({(save.server, save.shard) for save in saves}) == 1
        are_signed = (self.is_from(save.step.id.hospital, save) for save in saves)
        if is_one and self.is_next(group.first) and all(are_signed):
            self.accounts[group.first.hospital].group = PreparedGroup(group, self.position)
        return []

    def _seal_group(self, seal: SealGroup) -> list[Fact]:
        """Saves every step of the group, or else voids the group and decides no step."""
        prepared = self.prepared_group(seal.first)
        if not prepared or prepared.position != seal.prepared_at:
            return []
        self.accounts[seal.first.hospital].group, saves = None, prepared.entry.saves
        if seal.lease_left_ms <= 0 or not self.can_save_together(saves):
            return []
        if self.roster.is_in_one_zone(saves[0].shard):
            return []
        weight, members = min(self._weights_of(saves)), []
        for place, each in enumerate(map(self._save, saves)):
            shares = each.progress, each.unfinished
            sum_digest = None if place else prepared.entry.sum_digest
            members.append(SavedInGroup(each.save, each.index, weight, *shares, sum_digest))
        self.unapplied += members
        return [*members]

    def can_save_together(self, saves: Sequence[Save]) -> bool:
        """Whether each would be saved if they were sealed now, in turn, and with a like weight."""
        if self.roster.is_outvoted(saves[0].server):
            return False
        batches = collections.defaultdict[str, list[int]](list)
        for save in saves:
            earlier = batches[save.step.id.hospital]
            if self.steps_before(save.step.id) != len(earlier) or save.step.batch in earlier:
                return False
            if not self._can_apply(save, len(earlier)) or save.version < self.pruned:
                return False
            earlier.append(save.step.batch)
        return are_alike(self._weights_of(saves))

    def _weights_of(self, saves: Sequence[Save]) -> list[float]:
        bound = norm_bound(self.usual_norms, self._tally.silent)
        return [
            step_weight(index - save.version_steps, self.staleness_steps)
            * norm_weight(save.gradient_norm, bound)
            for index, save in enumerate(saves, start=self.saved)
        ]

    def _save(self, save: Save) -> Saved:
        hospital = save.step.id.hospital
        account, unfinished = self.accounts[hospital], self._tally.unfinished
        account.move_on()
        account.batches.add(save.step.batch)
        account.note_need(save.version)
        if (read := self.newest_read) is not None:
            read[hospital] = max(read.get(hospital, 0), save.version)
        progress = self.saved / (self.saved + self.steps_left)
        saved = Saved(save, self.saved, self._weigh(save, account), progress, unfinished)
        if account.batches.saved == 1 or not account.batches.left:
            self._forget_the_tally()
        self.saved += 1
        self.steps_left -= 1
        for snapshot in self.snapshots:
            snapshot.oldest_read = min(snapshot.oldest_read, save.version)
        return saved

    def _refuse(self, refuse: Refuse) -> list[Fact]:
        if not self.is_next(refuse.step.id):
            return []
        self.accounts[refuse.step.id.hospital].move_on()
        self.refused += 1
        return [Refused(refuse.step, refuse.reason)]

    def _join(self, join: Join) -> list[Fact]:
        """A hospital has restarted: no step of its earlier self can be decided any more."""
        account = self._active(join.hospital)
        if account is None or join.incarnation != account.incarnation + 1:
            return []
        key = account.key or self._vouched_key(join)
        if not is_signed_by(key, join):
            return []
        if not account.incarnation and not self._count(account, join.studies or account.planned):
            return []
        account.key = key
        account.note_restart(join.has_mirror)
        own = (step for step in join.left_open if step.id.hospital == join.hospital)
        refused = [fact for step in own for fact in self._refuse(Refuse(step, "fenced"))]
        account.incarnation, account.sequence = join.incarnation, 0
        account.prepared, account.group = {}, None
        return [*refused, Joined(join.hospital, join.incarnation, join.nonce, key, account.studies)]

    def _count(self, account: Account, studies: int) -> bool:
        """No step can have been granted before a first `Join`, so no batch changes its meaning."""
        if studies > MOST_TIMES_PLANNED * account.planned:
            return False
        self.steps_left -= account.batches.total
        account.batches.recount(self._steps_for(studies))
        self.steps_left += account.batches.total
        account.counted = studies
        return True

    def _steps_for(self, studies: int) -> int:
        return self.epochs * math.ceil(studies / self.batch_size)

    def _vouched_key(self, join: Join) -> bytes:
        assert self.terms is not None
        voucher = join.voucher
        if not voucher or voucher.run != self.origin:
            return b""
        return voucher.key if vouches_for(join.hospital, voucher, self.terms.authority) else b""

    def is_from(self, hospital: str, signed: Signed) -> bool:
        """It bears that hospital's signature."""
        return hospital in self.accounts and is_signed_by(self.accounts[hospital].key, signed)

    def _can_apply(self, save: Save, saved_first: int = 0) -> bool:
        """The batch is still to be trained, and the step read weights that replay can name.

        `saved_first` is how many steps of its hospital come before it in its group.
        """
        batches = self.accounts[save.step.id.hospital].batches
        return (
            batches.needs(save.step.batch)
            and 0 <= batches.saved + saved_first - save.private_version < self.in_flight
            and save.version <= self.version
            and save.server not in self.retired
        )

    def _weigh(self, save: Save, account: Account) -> float:
        """The step's weight in the trunk, by `rounds.py`. It also moves its site's usual norm."""
        by_gradient, account.usual_norm = weigh_by_norm(
            save.gradient_norm, account.usual_norm, self.usual_norms, self._tally.silent
        )
        by_staleness = step_weight(self.saved - save.version_steps, self.staleness_steps)
        # The bound protects the other sites. A lone site without staleness trains as PyTorch does.
        is_plain = self.rules >= 3 and len(self.accounts) == 1 and not self.staleness_steps
        return by_staleness if is_plain else by_staleness * by_gradient

    @functools.cached_property
    def _tally(self) -> _Tally:
        """Is kept, or a step would cost every server more with each hospital. It is no field."""
        sites = [of for name, of in self.accounts.items() if name not in self.retired]
        unfinished = sum(of.batches.total for of in sites if of.batches.left)
        total = sum(of.batches.total for of in sites)
        return _Tally(sum(of.usual_norm is None for of in sites), unfinished / total)

    def _forget_the_tally(self) -> None:
        vars(self).pop("_tally", None)

    def is_next(self, step: StepId) -> bool:
        """It is its hospital's oldest undecided step, the only one that can be decided now."""
        return self.steps_before(step) == 0

    def steps_before(self, step: StepId) -> int | None:
        """How many steps must be decided before this one; None if it is decided or fenced."""
        account = self._active(step.hospital)
        if account is None or not 0 < step.incarnation == account.incarnation:
            return None
        return step.sequence - account.sequence if step.sequence >= account.sequence else None

    def is_over(self, step: StepId) -> bool:
        """Decided or fenced. Not so, if its hospital or its incarnation is yet to be read of."""
        account = self.accounts.get(step.hospital)
        return account is not None and (
            step.hospital in self.retired
            or (step.incarnation, step.sequence) < (account.incarnation, account.sequence)
        )

    def is_open(self, step: StepId) -> bool:
        """Undecided, and among the steps that its hospital may have in flight."""
        before = self.steps_before(step)
        return before is not None and before < self.in_flight

    def may_grant(self, step: Step) -> bool:
        return self.is_open(step.id) and self.accounts[step.id.hospital].batches.needs(step.batch)

    def prepared(self, step: StepId) -> Save | None:
        """The `Save` that a `Seal` of this step would make count."""
        is_open = self.is_open(step)
        return self.accounts[step.hospital].prepared.get(step.sequence) if is_open else None

    def prepared_group(self, first: StepId) -> PreparedGroup | None:
        """The group that begins with this step, and that a `SealGroup` would decide on."""
        return self.accounts[first.hospital].group if self.is_next(first) else None

    # Rounds.

    def unsummed(self) -> dict[Blob, Save]:
        """The gradients and groups' sums that are in no round yet, each with its first step.

        What is prepared may be sealed at any time.
        """
        accounts = self.accounts.values()
        return (
            {save.blob: save for of in accounts for save in of.prepared.values()}
            | {of.group.entry.blob: of.group.entry.saves[0] for of in accounts if of.group}
            | {saved.blob: saved.save for saved in self.unapplied if saved.leads}
        )

    def _close_round(self, entry: Round) -> list[Fact]:
        """A retired server's disk counts as lost, and its sum may be on just one other."""
        if entry.version != self.version + 1 or entry.server in self.retired:
            return []
        if not self.applied < entry.steps <= min(self.saved, self.snapshot_after(self.applied)):
            return []
        if not ends_a_group(self.unapplied, count := entry.steps - self.applied):
            return []
        steps, self.unapplied = self.unapplied[:count], self.unapplied[count:]
        self.newest = entry
        for snapshot in self.snapshots:
            if snapshot.steps == entry.steps:
                snapshot.version = entry.version
        return [Closed(entry, self.round_facts(entry.version, steps))]

    def round_facts(self, version: int, steps: list[Saved]) -> RoundFacts:
        """Returns what the update rule knows of a round. No later entry changes the answer."""
        progress = steps[-1].progress
        if self.rules > FIRST.rules:  # the schedule goes back for hospitals that are behind the job
            progress = min(progress, math.fsum(map(self._own_progress, steps)) / len(steps))
        return round_facts(version, steps, self.staleness_steps, progress)

    def _own_progress(self, saved: Saved) -> float:
        """Returns the share of its hospital's batches that come before the step's batch."""
        step = saved.save.step
        # A stop cuts `Batches.total` short, and may be logged while the round is being computed.
        return step.batch / self._steps_for(self.accounts[step.id.hospital].studies)

    @property
    def version(self) -> int:
        return self.newest.version if self.newest else 0

    @property
    def applied(self) -> int:
        """How many saved steps the current version of the trunk contains."""
        return self.newest.steps if self.newest else 0

    def snapshot_after(self, steps: int) -> int:
        """No round may reach past this many saved steps, or a snapshot would have no version."""
        later = (snapshot.steps for snapshot in self.snapshots if snapshot.steps > steps)
        return next(later, self.saved + self.steps_left + 1)

    # Snapshots.

    def _mark(self, final: bool, epochs: int = 0) -> list[Fact]:
        parties = [TRUNK, *(name for name in self.accounts if name not in self.retired)]
        version = None if self.unapplied else self.version
        snapshot = Snapshot(self.saved, final, version, parties, {}, self.version, epochs)
        if epochs and self.rules >= 3:
            snapshot.behind = [name for name in parties[1:] if self._is_behind(name)]
        self.snapshots.append(snapshot)
        return [Marked(len(self.snapshots) - 1, self.saved, final, epochs)]

    @property
    def may_mark(self) -> bool:
        """Whether there is room for an operator's snapshot, beside those that the run will take."""
        to_come = self.epochs - self.epochs_marked if self.keeps_best else 1
        return len(self.snapshots) + to_come < MOST_MARKS

    def _mark_an_epoch(self) -> list[Fact]:
        sites, done = self.batches_by_hospital(), None
        if self.rules >= 3:
            self.absences = self.absences or Absences()
            is_new = self.rules > FOURTH.rules
            most_owed = self.patience and (MOST_UNSCORED if is_new else self.patience + 1)
            done = self.absences.epoch_without(sites, self.epochs, self.snapshots, most_owed)
        if done == 0 and self.may_mark:
            return self._mark(final=False)
        done = done or min(self.epochs * each.saved // each.total for each in sites.values())
        if done <= self.epochs_marked:
            return []
        self.epochs_marked = done
        return self._mark(final=False, epochs=done)

    def _is_behind(self, hospital: str) -> bool:
        """Whether it has yet to end the last epoch that was marked before the final one."""
        account = self.accounts[hospital]
        ended = self.epochs * account.batches.saved // self._steps_for(account.studies)
        return ended < self.epochs_marked

    def _last_epoch(self) -> int:
        return self.epochs_marked + 1 if self.stopped else self.epochs

    def _file_part(self, part: Part) -> list[Fact]:
        if part.snapshot >= len(self.snapshots):
            return []
        snapshot = self.snapshots[part.snapshot]
        if part.party not in snapshot.awaited:
            return []
        if (part.party == TRUNK or part.statistics) and snapshot.version is None:
            return []
        if part.party != TRUNK and part.incarnation != self.accounts[part.party].incarnation:
            return []
        if part.party != TRUNK and not self.is_from(part.party, part):
            return []
        snapshot.awaited.remove(part.party)
        snapshot.parts[part.party] = part.digest
        if part.statistics:
            snapshot.statistics[part.party] = part.statistics
        if isinstance(part, SettledPart):
            snapshot.settlements[part.party] = part.settlement
        if isinstance(part, DescribedPart):
            snapshot.inputs[part.party] = part.inputs
        if part.party == TRUNK:
            snapshot.is_spoilt = isinstance(part, SpoiltPart)
        return [Filed(part, snapshot.version)]

    @property
    def is_trained(self) -> bool:
        """Nothing is left to train, and the final snapshot has been marked."""
        return bool(self.snapshots) and self.snapshots[-1].final

    @property
    def finished(self) -> bool:
        return self.is_trained and self.snapshots[-1].complete

    # Pruning.

    def _waive(self, waive: Waive) -> list[Fact]:
        account = self.accounts.get(waive.hospital)
        if account is None or not self.is_from(waive.hospital, waive):
            return []
        if waive.is_withdrawal:  # which no earlier release has written
            account.withdraw(waive.steps)
        elif waive.incarnation == account.incarnation:
            account.waive(waive.steps)
            account.does_without = waive.snapshots is None
            if waive.snapshots is not None:
                mirrored = min(waive.snapshots, len(self.snapshots))
                account.mirrored = max(account.mirrored or 0, mirrored)
        return []

    def _attest(self, attest: Attest) -> list[Fact]:
        account = self._active(attest.hospital)
        if account and attest.incarnation == account.incarnation + 1:
            account.attested = attest.incarnation
        return []

    @property
    def may_have_old_waivers(self) -> bool:
        """Release 0.3.0 or an earlier one began the run, so such a hospital may have joined it."""
        return self.rules <= SECOND.rules

    def doubted_mirrors(self) -> list[str]:
        """Returns the hospitals whose waivers may speak for a mirror on the state disk.

        No server proposes to prune while there is one. The rules for pruning do not ask, since
        stored logs have been pruned on such waivers, and their facts must stay as they are.
        """
        if not self.may_have_old_waivers:
            return []
        accounts = ((name, self.accounts[name]) for name in self.mirrored_by_hospital())
        return [name for name, of in accounts if of.batches.saved and of.attested != of.incarnation]

    def mirrored_by_hospital(self) -> dict[str, int]:
        """For each hospital that has a mirror, how many snapshots are known to be in it."""
        active = ((name, of) for name, of in self.accounts.items() if name not in self.retired)
        return {name: of.mirrored for name, of in active if of.mirrored is not None}

    def oldest_needed(self) -> dict[str, int]:
        """For each hospital that could ask for one, the oldest version of the trunk."""
        active = (name for name in self.accounts if name not in self.retired)
        return {name: min(needs) for name in active if (needs := self.accounts[name].needs)}

    @property
    def prunable(self) -> int:
        """No version before this is needed by a hospital, or for the trunk's part of a snapshot."""
        return self.prunable_around(())

    def prunable_around(self, hospitals: Container[str]) -> int:
        """As `prunable`, if what these hospitals need is spared."""
        unfiled = (each.version for each in self.snapshots if not each.trunk_blob)
        versions = (version for version in unfiled if version is not None)
        needs = (its for name, its in self.oldest_needed().items() if name not in hospitals)
        return min([self.version, *versions, *needs])

    def to_spare(self, oldest: int) -> list[int]:
        """Returns the checkpoints before that version that are kept, and that a hospital needs."""
        read = self._newest_reads()
        needs = self.oldest_needed().items()
        spans = [range(first, read.get(name, -1) + 1) for name, first in needs if first < oldest]
        kept = {*self.spared, *map(checkpoint_of, range(self.pruned, oldest))}
        return sorted(each for each in kept if any(each in span for span in spans))

    def _newest_reads(self) -> dict[str, int]:
        known = self.newest_read
        return dict.fromkeys(self.accounts, self.version) if known is None else known

    @property
    def kept(self) -> KeptHistory:
        return KeptHistory(checkpoint_of(self.pruned), frozenset(self.spared))

    def is_pruned(self, version: int) -> bool:
        return version < self.pruned and checkpoint_of(version) not in self.spared

    def _prune_around(self, oldest: int) -> list[Fact]:
        if not self.pruned <= oldest <= max(self.pruned, self.prunable_around(self.accounts)):
            return []
        self.newest_read = self._newest_reads()
        if (oldest, spared := self.to_spare(oldest)) == (self.pruned, self.spared):
            return []
        self.pruned, self.spared = oldest, spared
        return [Rearranged(Prune(None, oldest))]

    def _prune(self, prune: Prune) -> list[Fact]:
        """A party may need old versions to make its part of a snapshot, until that is mirrored."""
        frees_spared = False
        if prune.snapshot is None:
            oldest = prune.version if prune.version <= self.prunable else 0
        else:
            through = self.snapshots[: prune.snapshot + 1]
            is_complete = len(through) > prune.snapshot and all(each.complete for each in through)
            mirrored = self.mirrored_by_hospital()
            is_safe = is_complete and not through[-1].not_mirrored_by(prune.snapshot, mirrored)
            if is_safe and isinstance(prune, PruneWithConsent):
                accounts = filter(None, map(self._active, through[-1].parts))
                is_safe = not any(each.has_yet_to_consent for each in accounts)
            oldest = through[-1].oldest_read if is_safe else 0
            frees_spared = self.rules > THIRD.rules and oldest == self.pruned and bool(self.spared)
        if oldest <= self.pruned and not frees_spared:
            return []
        self.pruned, self.spared = oldest, []
        return [Rearranged(Prune(prune.snapshot, prune.version))]

    # The run, and who is in it.

    @classmethod
    def initial(cls, job: Job, run: str) -> "State":
        job = job.grown(())
        accounts = {
            name: Account(Batches(job.steps_of(name)), job.studies_of(name))
            for name in job.hospitals
        }
        roster = Roster({name: Place() for name in job.servers}, len(job.servers))
        limits = job.in_flight, job.staleness_steps
        sizes = job.total_steps, job.epochs, job.batch_size
        state = cls(0, first_chain_hash(run), *limits, accounts, *sizes, roster)
        state.keeps_best, state.patience = job.training.keeps_best, job.training.patience
        state.origin, state.rules = state.chain_hash, job.versions.rules
        state.newest_read = {} if state.rules >= 3 else None
        return state

    def grown(self, job: Job) -> Job:
        """The job with the hospitals and servers that have come since, and the sites' counts."""
        planned = {name: of.planned for name, of in self.accounts.items()}
        job = job.grown(planned, len(self.roster.places) - job.trunk_servers)
        return job.counting({name: of.counted for name, of in self.accounts.items() if of.counted})

    @property
    def metric(self) -> str:
        """The name of the hospitals' scores."""
        return self.terms.metric if self.terms else ""

    def _begin(self, terms: Begin) -> list[Fact]:
        self.terms = terms
        self.roster.begin(terms)
        return [Begun(terms)]

    def _record_score(self, score: Score | NoScore) -> list[Fact]:
        """Nobody need be told, unless it shows that the run has stopped getting better."""
        account = self._active(score.hospital)
        if account is None or not self.is_from(score.hospital, score):
            return []
        if isinstance(score, Score) and score.held_out != (account.score or score).held_out:
            score = NoScore(score.hospital, score.epochs, "withheld")  # it cannot be compared
        latest = account.score.epochs if account.score else 0
        if isinstance(score, Score) and score.epochs >= latest:
            account.score = score
        for snapshot in to_be_told(self.snapshots, score):
            snapshot.scores[score.hospital] = score.value if isinstance(score, Score) else score.why
        return [*self._judge_epochs(), *self._pause_for_scores()]

    def _pause_for_scores(self) -> list[Fact]:
        """Refuses to train on towards a best epoch that no hospital's score could choose."""
        if self.rules == FIRST.rules or self.has_paused_for_scores or self.is_trained:
            return []
        accounts = self.accounts.items()
        hospitals = {name for name, of in accounts if of.incarnation or name not in self.retired}
        if not all_withhold(self.snapshots, hospitals):
            return []
        self.has_paused_for_scores = True
        return self._pause(Pause(self.pauses))

    def _judge_epochs(self) -> list[Fact]:
        assert self.terms is not None
        if self.has_stopped_waiting:  # so hospitals have evaluated the best as it stood
            return []
        hospitals = set(self.batches_by_hospital())
        patience = self.patience if self.rules > FOURTH.rules else None
        since_best = judge(self.snapshots, hospitals, self.terms.higher_is_better, patience)
        return self._stop() if self.patience and since_best >= self.patience else []

    @property
    def is_best_open(self) -> bool:
        """Even once all have answered, a hospital may share a withheld score, or be retired."""
        return self.keeps_best and not self.has_stopped_waiting

    @property
    def may_change_best(self) -> bool:
        """Every hospital answers for the final snapshot last."""
        answered = self.snapshots[-1].scores if self.is_trained else {}
        return self.is_best_open and not self.batches_by_hospital().keys() <= answered.keys()

    def _stop(self, is_cancellation: bool = False) -> list[Fact]:
        if self.stopped or self.is_trained:
            self.cancelled |= is_cancellation and self.stopped and not self.finished
            return []
        self.stopped, self.cancelled = True, is_cancellation
        for batches in (active := self.batches_by_hospital().values()):
            batches.cut_short(self.in_flight)
        self.steps_left = sum(batches.left for batches in active)
        return [Stopped()]

    def _record_evaluation(self, evaluation: Evaluation) -> list[Fact]:
        """It decides nothing. Snapshots may be evaluated in any order, so the last one stands."""
        account = self._active(evaluation.hospital)
        is_known = evaluation.snapshot < len(self.snapshots)
        if account and is_known and self.is_from(evaluation.hospital, evaluation):
            account.evaluation = evaluation
        return []

    def _take_limit(self, entry: Limited) -> list[Fact]:
        account = self._active(entry.hospital)
        is_next = account and entry.limit.number == account.limit.number + 1
        if account and is_next and self.is_from(entry.hospital, entry):
            account.limit = entry.limit
        return []

    def limit_of(self, hospital: str) -> Limit:
        return account.limit if (account := self._active(hospital)) else Limit()

    @property
    def limits(self) -> dict[str, Limit]:
        stated = (name for name, of in self.accounts.items() if of.limit.number)
        return {name: self.accounts[name].limit for name in stated if name not in self.retired}

    def evaluations_of(self, snapshot: int) -> list[Evaluation]:
        latest = (account.evaluation for account in self.accounts.values())
        return [each for each in latest if each and each.snapshot == snapshot]

    def _retire(self, node: str) -> list[Fact]:
        if node in self.retired:
            return []
        if account := self.accounts.get(node):
            self.steps_left -= account.batches.left
            account.prepared, account.group = {}, None
            for snapshot in self.snapshots:
                snapshot.awaited = [party for party in snapshot.awaited if party != node]
        elif node in self.roster.places and self.roster.may_retire(node):
            self.roster.retire(node, self.position)
        else:
            return []
        self.retired.append(node)
        return [Retired(node), *self._judge_epochs()]

    def _admit(self, admit: Admit) -> list[Fact]:
        assert self.terms is not None
        is_new = is_hospital(admit.hospital) and admit.hospital not in self.accounts
        if not is_new or self.is_trained or self.stopped:
            return []
        steps = self._steps_for(admit.studies)
        before = sum(of.planned for of in self.accounts.values())
        self.accounts[admit.hospital] = Account(Batches(steps), admit.studies)
        self.steps_left += steps
        admitted = Admitted(admit.hospital, admit.studies, self.terms, self.paused, before)
        return [admitted, *self._judge_epochs()]

    def _rearrange(self, entry: Add | Enlist | Drain | Leave) -> list[Fact]:
        if not self.roster.read(entry, self.position):
            return []
        if isinstance(entry, Leave):
            self.retired.append(entry.server)
            return [Rearranged(entry), Retired(entry.server)]
        return [Rearranged(entry)]

    def _take_zones(self, entry: Zoned) -> list[Fact]:
        if not self.roster.would_take(entry.zones):
            return []
        self.roster.take(entry.zones, self.position)
        return [Rearranged(entry)]

    def _elect(self, elect: Elect) -> list[Fact]:
        if elect.number != self.elections + 1 or not self.roster.counts(elect.server):
            return []
        self.coordinator, self.elections = elect.server, elect.number
        return [Rearranged(elect)]

    def _pause(self, entry: Pause | Resume) -> list[Fact]:
        is_training = not (self.paused or self.stopped)
        if isinstance(entry, Pause) and entry.number == self.pauses and is_training:
            self.paused = True
        elif isinstance(entry, Resume) and (entry.number, True) == (self.pauses, self.paused):
            self.paused, self.pauses = False, self.pauses + 1
        else:
            return []
        return [Paused(self.paused)]

    def _active(self, hospital: str) -> Account | None:
        return None if hospital in self.retired else self.accounts.get(hospital)

    def batches_by_hospital(self) -> dict[str, Batches]:
        """The saved batches of each hospital that is not retired."""
        return {name: of.batches for name, of in self.accounts.items() if name not in self.retired}

    def awaited_hospitals(self) -> list[str]:
        """Those that the run cannot finish without: they have steps to train or a part to file."""
        owing = {party for snapshot in self.snapshots for party in snapshot.awaited}
        return [name for name in self.batches_by_hospital() if name in owing or not self.is_trained]
