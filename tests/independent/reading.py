"""A second reading of the log, from the table of entries in spec/entries.md."""

import math
import statistics
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

from tests.independent.evidence import Evidence, plain


class Save(NamedTuple):
    step: list
    server: str
    shard: list[str]
    version: int
    version_steps: int
    private_version: int
    trunk_digest: str
    private_digest: str
    activation_bytes: int
    gradient_bytes: int
    gradient_norm: float
    signature: str


class Group(NamedTuple):
    saves: list[Save]
    sum_digest: str
    position: int  # at which it was prepared


@dataclass
class Decided:
    position: int
    step_id: str
    hospital: str
    batch: int
    save: Save | None  # None if it was refused
    progress: float = 0.0
    unfinished: float = 1.0
    late: int = 0  # how many saved steps the trunk that it read lacked
    factor: float = 1.0
    group: Group | None = None

    @property
    def blob(self) -> str:
        """LABEL.DIGEST of the file that has its gradient."""
        if self.group:
            return blob_of(self.group.saves[0], self.group.sum_digest)
        return blob_of(self.save, self.save.trunk_digest)

    @property
    def leads(self) -> bool:
        return not self.group or self.group.saves[0] is self.save

    @property
    def outcome(self) -> str:
        return "saved" if self.save else "refused"


class Round(NamedTuple):
    version: int
    steps: int
    aggregator: str
    sum_digest: str
    served_digest: str
    state_digest: str | None


@dataclass
class Snapshot:
    steps: int
    rounds: int  # that had closed by its marker
    parties: set[str]
    parts: dict[str, str] = field(default_factory=dict)
    statistics: dict[str, str] = field(default_factory=dict)  # of the trunk, by hospital
    settlements: dict[str, str] = field(default_factory=dict)  # by hospital


def step_id(run: str, step: list) -> str:
    return "/".join(map(str, [run, *step[0]]))


def blob_of(first: Save, content: str) -> str:
    return "{}_{}_{}.{}".format(*first.step[0], content)


class Reading:
    def __init__(self, evidence: Evidence) -> None:
        self._job, self._run = evidence.job, evidence.run
        self.entries = max(evidence.logs.values(), key=len)
        self.decided: list[Decided] = []
        self.saved: list[Decided] = []
        self.rounds: list[Round] = []
        self.snapshots: list[Snapshot] = []
        self.retired: set[str] = set()
        self.outvoted: dict[str, int] = {}  # with the position that the `Differed` names
        self._disputes: dict[str, tuple[int, set[str]]] = {}  # likewise, and with whom
        self._reinstated: Counter[str] = Counter()  # at which position
        self.is_trained = False
        self.pruned = 0  # the oldest version that a step may read
        self._pruned_by_hand = 0
        self.addresses: set[str] = set()  # of the servers that were added
        self.pauses: list[list[float]] = []  # the positions at which each began and ended
        self.counted: dict[tuple, int] = {}  # the position of each round and change
        self.cursors = dict.fromkeys(self._job.grown(()).hospitals, (0, 0))
        self.studies = {name: self._job.planned_of(name) for name in self.cursors}  # until joined
        self.hosts = dict(evidence.hosts)  # until `Begin` names them
        self.is_trial = True
        self._stages = dict.fromkeys(self._job.grown(()).servers, ("serving", 0))
        self._lineups = [(0, set(self._stages))]  # the servers that count, from each position on
        self._batches: set[tuple[str, int]] = set()
        self._prepared: dict[tuple, Save] = {}
        self._groups: dict[tuple, Group] = {}  # that are prepared, by their first steps
        self._usual_norms: dict[str, float] = {}
        self.beyond_the_bound = 0  # how many steps had a norm that was
        self._counts: Counter[str] = Counter()
        self._needs: dict[str, dict[int, int]] = defaultdict(dict)
        self._waived: Counter[str] = Counter()
        self._waived_as, self._withdrawn_at = Counter[str](), Counter[str]()
        self._mirrored: dict[str, int | None] = {}  # snapshots, or None without a mirror
        # For each of the coordinator's prunings, the steps that each hospital had then waived.
        self.waived_by: dict[int, dict[str, int]] = {}
        self.left_with: dict[str, int] = {}  # how many batches each may train in all, by a `Stop`
        has_begun = False
        for position, (_, entry) in enumerate(self.entries, start=1):
            self._position = position
            kind, *fields = plain(entry)
            if kind == "Begin" and not has_begun:
                has_begun, self.hosts, self.is_trial = True, dict(fields[7]), fields[8] < 2
            if has_begun and kind not in ("Begin", "Nothing"):
                getattr(self, f"_{kind.lower()}")(*fields)
                if (lineup := {*self._at("serving"), *self._at("draining")}) != self._lineups[-1][
                    1
                ]:
                    self._lineups.append((position, lineup))
                if not self.is_trained and not self._steps_left():
                    self._mark(len(self.snapshots))
                    self.is_trained = True

    @property
    def is_finished(self) -> bool:
        return self.is_trained and not self.awaited(self.snapshots[-1])

    def awaited(self, snapshot: Snapshot) -> set[str]:
        return snapshot.parties - self.retired - snapshot.parts.keys()

    def lineups_from(self, position: int, until: float = math.inf) -> list[set[str]]:
        """Which servers counted at that position, and after each later change up to `until`."""
        first = sum(since <= position for since, _ in self._lineups) - 1
        return [lineup for since, lineup in self._lineups[first:] if since <= max(position, until)]

    def machines(self, servers) -> int:
        return len({self.hosts[server] for server in servers})

    def _would_do(self, staying: set[str]) -> bool:
        return (len(staying) if self.is_trial else self.machines(staying)) >= 2

    def _count(self, *what) -> None:
        self.counted.setdefault(what, self._position)

    def _steps_left(self) -> int:
        active = (name for name in self.cursors if name not in self.retired)
        return sum(self._steps_of(name) - self._counts[name] for name in active)

    def _unfinished(self) -> float:
        steps = {name: self._steps_of(name) for name in self.cursors if name not in self.retired}
        return sum(n for name, n in steps.items() if self._counts[name] < n) / sum(steps.values())

    def _steps_of(self, hospital: str) -> int:
        planned = self._job.epochs * math.ceil(self.studies[hospital] / self._job.batch_size)
        return min(planned, self.left_with.get(hospital, planned))

    def _norm_limit(self) -> float:
        usual = self._usual_norms
        limit = max(1, 8 * statistics.median_low(usual.values())) if usual else 100
        if limit > 100:  # which more than half of all sites must call for
            silent = [0.0] * len(self.cursors.keys() - self.retired - usual.keys())
            limit = max(100, 8 * statistics.median_low([*usual.values(), *silent]))
        return limit

    def _lateness(self, save: Save, index: int) -> int:
        return index - (self.rounds[save.version - 1].steps if save.version else 0)

    def _factor(self, save: Save, index: int, limit: float) -> float:
        """As journal/step-in-detail.md has it, for the step that is saved at this index."""
        late, bound, norm = (
            self._lateness(save, index),
            self._job.staleness_steps,
            save.gradient_norm,
        )
        ratio = 1.0 if late <= bound else max(bound, 1) / late
        return ratio * ratio * (1.0 if norm <= limit else (limit / norm) * (limit / norm))

    def _weigh(self, step: Decided, limit: float) -> None:
        save, index = step.save, len(self.saved)
        step.late, step.factor = self._lateness(save, index), self._factor(save, index, limit)
        self.beyond_the_bound += save.gradient_norm > limit
        before = self._usual_norms.get(step.hospital, norm := min(save.gradient_norm, limit))
        self._usual_norms[step.hospital] = before + (norm - before) / 8

    def _decide(self, step: list, save: Save | None, limit: float | None = None) -> None:
        (hospital, *cursor), batch = step
        if hospital in self.retired or self.cursors[hospital] != tuple(cursor):
            return
        self.cursors[hospital] = (cursor[0], cursor[1] + 1)
        self.decided.append(
            Decided(self._position, step_id(self._run, step), hospital, batch, None)
        )
        if save and save.server in self.outvoted:
            return
        if save and save.version < self.pruned:
            self._need(hospital, self.pruned)
            return
        if save and (hospital, batch) not in self._batches and save.server not in self.retired:
            self.decided[-1].save = save
            self.decided[-1].progress = len(self.saved) / (len(self.saved) + self._steps_left())
            self.decided[-1].unfinished = self._unfinished()
            self._weigh(self.decided[-1], limit or self._norm_limit())
            self.saved.append(self.decided[-1])
            self._batches.add((hospital, batch))
            self._counts[hospital] += 1
            self._need(hospital, save.version)

    def _save(self, *fields) -> None:
        (hospital, incarnation, sequence), _ = fields[0]
        joined, oldest = self.cursors[hospital]
        if incarnation == joined and oldest <= sequence < oldest + self._job.in_flight:
            self._prepared.setdefault((hospital, incarnation, sequence), Save(*fields))

    def _seal(self, step: list, lease_left_ms: int) -> None:
        if save := self._prepared.get(tuple(step)):
            self._decide(save.step, save if lease_left_ms > 0 else None)

    def _savegroup(self, entries: list, sum_digest: str) -> None:
        saves = [Save(*fields) for _, *fields in entries]
        hospital, *cursor = first = tuple(saves[0].step[0])
        is_alike = len({(save.server, *save.shard) for save in saves}) == 1
        is_known = first in self._groups and self._groups[first][:2] == (saves, sum_digest)
        if self.cursors[hospital] == tuple(cursor) and is_alike and not is_known:
            self._groups[first] = Group(saves, sum_digest, self._position)

    def _sealgroup(self, first: list, prepared_at: int, lease_left_ms: int) -> None:
        if not (group := self._groups.get(tuple(first))) or group.position != prepared_at:
            return
        del self._groups[tuple(first)]
        limit, start = self._norm_limit(), len(self.saved)
        factors = [self._factor(save, n, limit) for n, save in enumerate(group.saves, start)]
        are_alike = min(factors) >= 0.75 * max(factors)
        if lease_left_ms > 0 and are_alike and self._would_save_in_turn(group.saves):
            for save in group.saves:
                self._decide(save.step, save, limit)
                self.saved[-1].group, self.saved[-1].factor = group, min(factors)

    def _would_save_in_turn(self, saves: list[Save]) -> bool:
        cursors, batches = dict(self.cursors), set()
        for save in saves:
            (hospital, incarnation, sequence), batch = save.step
            if (
                cursors[hospital] != (incarnation, sequence)
                or {hospital, save.server} & self.retired
                or save.server in self.outvoted
                or (hospital, batch) in batches
                or (hospital, batch) in self._batches
                or save.version < self.pruned
            ):
                return False
            cursors[hospital] = incarnation, sequence + 1
            batches.add((hospital, batch))
        return True

    def _groupcommit(self, entries: list) -> None:
        for kind, *fields in entries:
            getattr(self, f"_{kind.lower()}")(*fields)

    def _refuse(self, step: list, reason: str, _: str) -> None:
        self._decide(step, None)

    def _join(self, hospital: str, incarnation: int, nonce: str, left_open: list, *rest) -> None:
        if hospital not in self.retired and incarnation == self.cursors[hospital][0] + 1:
            _, studies, has_mirror, _ = rest
            if incarnation == 1:
                if studies > 4 * self.studies[hospital]:
                    return
                self.studies[hospital] = studies or self.studies[hospital]
            self._forget_waivers(hospital, has_mirror)
            for step in left_open:
                self._decide(step, None)
            self.cursors[hospital] = (incarnation, 0)

    def _round(self, *fields) -> None:
        closing, applied = Round(*fields), self.rounds[-1].steps if self.rounds else 0
        crosses = any(applied < snapshot.steps < closing.steps for snapshot in self.snapshots)
        crosses |= closing.steps < len(self.saved) and not self.saved[closing.steps].leads
        is_next = closing.version == len(self.rounds) + 1 and closing.aggregator not in self.retired
        if is_next and applied < closing.steps <= len(self.saved) and not crosses:
            self.rounds.append(closing)
            self._count("round", closing.version)

    def _elect(self, server: str, term: int) -> None:
        """It decides nothing, so no check may rest on which server coordinates."""

    def _preside(self, *_: int) -> None:
        """It decides nothing either."""

    def _differed(self, _work: str, sides: list[list[str]], seen: int) -> None:
        named = [server for side in sides for server in side]
        voters = {*self._at("serving"), *self._at("draining")} - self.outvoted.keys()
        is_sound = len(sides) > 1 and len(named) == len(voters.intersection(named))
        if not is_sound or any(self._reinstated[server] > seen for server in named):
            return
        if sum(len(side) > 1 for side in sides) != 1:
            for side in sides:
                for server in side:
                    self._disputes.setdefault(server, (seen, {*named} - {*side}))
            return
        for [alone] in (side for side in sides if len(side) == 1):
            self.outvoted[alone] = seen
            disputes = self._disputes.items()
            self._disputes = {s: its for s, its in disputes if s != alone and its[1] != {alone}}

    def _reinstate(self, server: str, seen: int) -> None:
        held = {name: position for name, (position, _) in self._disputes.items()} | self.outvoted
        if held.get(server) == seen:
            self.outvoted.pop(server, None)
            self._disputes.pop(server, None)
            self._reinstated[server] = self._position

    def _mark(self, number: int) -> None:
        if number == len(self.snapshots) and not self.is_trained:
            parties = {"trunk", *self.cursors} - self.retired
            self.snapshots.append(Snapshot(len(self.saved), len(self.rounds), parties))

    def _part(
        self, number: int, party: str, incarnation: int, content: str, own: str | None, _: str
    ) -> None:
        is_current = party == "trunk" or incarnation == self.cursors[party][0]
        if is_current and number < len(self.snapshots):
            snapshot = self.snapshots[number]
            if party in self.awaited(snapshot):
                snapshot.parts[party] = content
                snapshot.statistics |= {party: own} if own else {}

    def _settledpart(self, number: int, party: str, *fields) -> None:
        *of_a_part, settlement = fields
        was_in = number < len(self.snapshots) and party in self.snapshots[number].parts
        self._part(number, party, *of_a_part)
        if not was_in and number < len(self.snapshots) and party in self.snapshots[number].parts:
            self.snapshots[number].settlements[party] = settlement

    def _score(self, hospital: str, epochs: int, digits: int, exponent: int, _: str) -> None:
        """It decides nothing."""

    def _evaluation(self, hospital: str, snapshot: int, findings: list, _: str) -> None:
        """Nor does this."""

    def _retire(self, node: str) -> None:
        if node in self._stages and node not in self.retired:
            others = {*self._at("serving"), *self._at("draining")} - {node}
            if not self.is_trial and self.machines(others) < 2:
                return
            self._stages[node] = "gone", self._position
            if not self._would_do(set(self._at("serving"))):
                self._stages |= dict.fromkeys(self._at("draining"), ("serving", self._position))
        self.retired.add(node)

    def _at(self, stage: str) -> list[str]:
        return [server for server, (at, _) in self._stages.items() if at == stage]

    def _admit(self, hospital: str, studies: int) -> None:
        if hospital not in self.cursors and not (self.is_trained or self.left_with):
            assert studies == self._job.planned_of(hospital)
            self.cursors[hospital], self.studies[hospital] = (0, 0), studies
            self._count("admit", hospital)

    def _add(self, server: str, address: str) -> None:
        if server == f"trunk-{len(self._stages)}":
            self._stages[server] = "added", self._position
            self.addresses.add(address)
            self.hosts[server] = address.rpartition(":")[0]
            self._count("add-server", server)

    def _enlist(self, server: str) -> None:
        if server in self._at("added"):
            self._stages[server] = "serving", self._position

    def _drain(self, server: str, since: int) -> None:
        staying = set(self._at("serving")) - {server}
        if self._stages.get(server) == ("serving", since) and self._would_do(staying):
            self._stages[server] = "draining", self._position
            self._count("draining", server)

    def _leave(self, server: str, since: int) -> None:
        if self._stages.get(server) == ("draining", since):
            self._retire(server)
            self._count("drain", server)

    def _need(self, hospital: str, version: int) -> None:
        needs, checkpoint = self._needs[hospital], version - version % 16
        if len(needs) >= 8:
            checkpoint = max((each for each in needs if each <= checkpoint), default=checkpoint)
        needs[checkpoint] = min(self._counts[hospital] + 1, self._steps_of(hospital))

    def _forget_waivers(self, hospital: str, has_mirror: bool) -> None:
        self._mirrored[hospital] = 0 if has_mirror else None
        if saved := self._counts[hospital]:
            self._needs[hospital][0] = max(self._needs[hospital].get(0, 0), saved)

    def _waive(self, hospital: str, steps: int, snapshots: int | None, incarnation: int, _) -> None:
        if not incarnation and steps > self._withdrawn_at[hospital]:  # it takes its waivers back
            has_waived = 0 < self._waived_as[hospital] == self.cursors[hospital][0]
            if has_waived or self._mirrored.get(hospital) is not None:
                self._withdrawn_at[hospital] = steps
                self._forget_waivers(hospital, has_mirror=True)
        if not incarnation or incarnation != self.cursors[hospital][0]:
            return
        self._waived_as[hospital] = incarnation
        if snapshots is not None:
            mirrored = self._mirrored.get(hospital) or 0
            self._mirrored[hospital] = max(mirrored, min(snapshots, len(self.snapshots)))
        needs = self._needs[hospital].items()
        self._waived[hospital] = max(self._waived[hospital], steps)
        self._needs[hospital] = {checkpoint: until for checkpoint, until in needs if until > steps}

    def _of_unfiled_snapshots(self) -> list[int]:
        unfiled = {each.steps for each in self.snapshots if "trunk" not in each.parts}
        ends = [0, *(closing.steps for closing in self.rounds)]
        return [made for made, steps in enumerate(ends) if steps in unfiled]

    def _prunearound(self, version: int) -> None:
        if self.pruned < version <= min([len(self.rounds), *self._of_unfiled_snapshots()]):
            self.pruned = version
            self._count("prune", version)

    def spared(self) -> set[tuple[str, int]]:
        """The blobs that unwaived steps need. Only an operator's `Prune` may take those."""
        read = set()
        for name in self.cursors.keys() - self.retired:
            own = [step.save.version for step in self.saved if step.hospital == name]
            read |= {each for each in own[self._waived[name] :] if each >= self._pruned_by_hand}
        sums = {("sum", at + 1) for each in read for at in range(each - each % 16, each)}
        return sums | {("state", each - each % 16) for each in read}

    def _prune(self, number: int | None, version: int) -> None:
        if number is None:
            needed = [v for name, of in self._needs.items() if name not in self.retired for v in of]
            needed += self._of_unfiled_snapshots()
            if self.pruned < version <= min([len(self.rounds), *needed]):
                self.pruned, active = version, self.cursors.keys() - self.retired
                self.waived_by[version] = {name: self._waived[name] for name in active}
                self._count("prune", version)
            return
        through = self.snapshots[: number + 1]
        if len(through) > number and not any(map(self.awaited, through)):
            counts = map(self._mirrored.get, through[-1].parts.keys() - self.retired)
            if any(count is not None and count <= number for count in counts):
                return
            read = (step.save.version for step in self.saved[through[-1].steps :])
            self._pruned_by_hand = max(self._pruned_by_hand, min([through[-1].rounds, *read]))
            self.pruned = max(self.pruned, self._pruned_by_hand)
            self._count("prune", self.pruned)

    def _stop(self, _is_cancellation: bool) -> None:
        if self.pauses:
            self._resume(len(self.pauses) - 1)
        for name in () if self.left_with or self.is_trained else self.cursors.keys() - self.retired:
            ends = [batch + 1 for hospital, batch in self._batches if hospital == name]
            self.left_with[name] = max([self._counts[name] + self._job.in_flight, *ends])

    def _pause(self, number: int) -> None:
        is_paused = self.pauses and self.pauses[-1][1] == math.inf
        if number == len(self.pauses) and not (is_paused or self.left_with):
            self.pauses.append([self._position, math.inf])

    def _resume(self, number: int) -> None:
        if number == len(self.pauses) - 1:
            self.pauses[-1][1] = min(self.pauses[-1][1], self._position)
