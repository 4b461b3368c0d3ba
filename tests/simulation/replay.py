"""What the log means, worked out without `protocol/state.py`: one machine, one step after another.

It takes each entry as it lands, and computes the weights that every party ought to have. An entry
that counts and names other weights, or that no honest node could have proposed, ends the run.
"""

import math
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from statistics import fmean

from splitledger.config.job import Job
from splitledger.protocol.entries import (
    TRUNK,
    Add,
    Admit,
    Begin,
    Differed,
    Drain,
    Elect,
    Enlist,
    Entry,
    Join,
    Leave,
    Mark,
    NoScore,
    Part,
    Pause,
    Preside,
    Prune,
    PruneAround,
    PruneWithConsent,
    Refuse,
    Reinstate,
    Resume,
    Retire,
    Round,
    Save,
    Saved,
    SaveGroup,
    Score,
    Seal,
    SealGroup,
    SettledPart,
    Stop,
    Waive,
    Zoned,
)
from splitledger.protocol.rounds import checkpoint_of, round_facts, step_weight
from splitledger.protocol.steps import (
    Blob,
    Step,
    StepId,
    digest,
    private_digest,
    step_name,
    vote_digest,
)
from tests.signing import secret_of
from tests.simulation.model import HospitalHashes, Overflows, Slip, TrunkHashes
from tests.simulation.world import RUN, World


@dataclass
class Site:
    model: HospitalHashes
    states: list[bytes]  # after each of its saved steps
    untrained: set[int]
    cursor: tuple[int, int] = (0, 0)
    waived: int = 0
    mirrored: int | None = None  # snapshots, since it last joined with a mirror
    needs: dict[int, int] = field(default_factory=dict)  # checkpoints, until which step
    does_without: bool = False  # it has waived steps without a mirror, since it last joined
    withdrawn_at: int = 0


@dataclass
class Marker:
    steps: int
    version: int  # the newest at the time
    states: dict[str, bytes]  # of the hospitals
    parts: dict[str, bytes] = field(default_factory=dict)  # that have been filed
    trunk_filed_at: int = 0  # the position in the log of the trunk's part
    epochs: int = 0  # that it ends, if the job keeps its best
    scores: dict[str, int] = field(default_factory=dict)  # in units of 10⁻⁹
    statistics: dict[str, bytes] = field(default_factory=dict)  # that have been filed
    settlements: dict[str, bytes] = field(default_factory=dict)  # likewise
    excuses: dict[str, str] = field(default_factory=dict)  # for having shared none
    behind: frozenset[str] = frozenset()  # the hospitals that have not had its epoch


@dataclass
class Outcome:
    word: str
    position: int
    at_s: float


class Replay:
    has_inputs = False

    def __init__(self, world: World, job: Job) -> None:
        self.position = 0
        self._elections, self.coordinator = 0, "trunk-0"
        self.sites: dict[str, Site] = {}
        self.job = job  # which grows
        for name in job.hospitals:
            self._open_site(name)
        self.stages = dict.fromkeys(job.servers, ("serving", 0))  # and since which position
        self.fewest_servers = len(job.servers)  # that the run has ever had
        self.hosts: dict[str, str] = {}  # of the servers
        self.fewest_hosts = len(job.servers)  # that have ever served
        self.zones: dict[str, str] = {}  # of the servers and members, once the log has any
        self.zoned_s = 0  # when those were named
        self.fewest_zones = len(job.servers)  # that have served since then
        self._needs_two_hosts = False
        self.pauses = 0  # begun
        self.saved_in_pause: Counter[str] | None = None  # None unless it is paused
        self.pruned = 0
        self.prunings_by_hand = 0
        self.outcomes: dict[StepId, Outcome] = {}
        self.prepared: dict[StepId, Save] = {}
        self._groups: dict[StepId, tuple[SaveGroup, int]] = {}  # with where each was prepared
        self.steps: list[Saved] = []
        self.trunk = TrunkHashes(Overflows())
        self.versions = [
            (0, self.trunk.initial_state())
        ]  # how many steps are in each, and its state
        self.needed: set[Blob] = set()  # without which some version could not be made
        self.freed: set[Blob] = set()  # by pruning
        self.markers: list[Marker] = []
        self.retired: set[str] = set()
        self.faulty: set[str] = set()  # the servers that a test has made compute wrongly
        self.outvoted: dict[str, int] = {}  # by entries that had seen the log up to there
        self.disputed: dict[str, int] = {}
        self._reinstated: dict[str, int] = {}  # at which position
        self.excused_slip: Slip | None = None  # in their steps, which a sample may not meet
        self.is_closing = self.is_stopped = False
        self._epochs_marked = self._spared = 0
        self._last_steps: dict[tuple[str, int], tuple[int, int]] = {}
        self._world, self._require = world, world.require
        # What a round adds for each group, by the index of its first step.
        self._terms: dict[int, tuple[Blob, bytes]] = {}
        self._voided: set[StepId] = set()
        self._has_begun = False

    def read(self, entry: Entry | None) -> None:
        if isinstance(entry, Begin) and not self._has_begun:
            self._has_begun, self.hosts = True, dict(entry.hosts)
            self._needs_two_hosts = entry.fewest_machines == 2
        match entry if self._has_begun else None:
            case Save() if self.is_open(entry.step.id):
                self.prepared.setdefault(entry.step.id, entry)
            case Seal() if self.is_next(entry.step) and entry.step in self.prepared:
                self._seal(self.prepared[entry.step], entry)
            case SaveGroup() if self.is_next(entry.first):
                if self._groups.get(entry.first, (None,))[0] != entry:
                    self._groups[entry.first] = entry, self.position
            case SealGroup() if group := self.group_for(entry):
                self._seal_group(group, entry)
            case SaveGroup() | SealGroup():
                self._world.seen[f"{type(entry).__name__} that came late"] += 1
            case Refuse() if self.is_next(entry.step.id):
                self._world.seen[f"refused: {entry.reason}"] += 1
                self._decide(entry.step, "refused")
            case Save():
                outcome = self.outcomes.get(entry.step.id)
                self._world.seen[
                    f"Save of a step that is {outcome.word if outcome else 'fenced'}"
                ] += 1
            case Seal() if entry.step.incarnation < self.sites[entry.step.hospital].cursor[0]:
                self._world.seen["Seal of a step that is fenced"] += 1
            case Join():
                self._join(entry)
            case Round() if entry.server in self.retired:
                pass
            case Round() if entry.version == len(self.versions):
                self._close(entry)
            case Round():
                self._world.seen["Round that came second"] += 1
            case Elect() if entry.number == self._elections + 1:
                self._elections += entry.server in self.servers_at("serving", "draining")
                self._world.seen["coordinator elected"] += self._elections == entry.number
                if self._elections == entry.number:
                    self.coordinator = entry.server
            case Preside():
                self._world.seen["coordinator presided over a group"] += 1
            case Elect():
                self._world.seen["Elect that came second"] += 1
            case Mark() if entry.snapshot == len(self.markers) and not self.is_closing:
                self._mark()
            case Part():
                self._file(entry)
            case Retire() if self.can_spare(entry.node):
                self._retire(entry.node)
            case Score() if entry.hospital not in self.retired:
                for marker in self.markers:
                    if 0 < marker.epochs == entry.epochs:
                        marker.scores.setdefault(entry.hospital, round(1e9 * entry.value))
                        marker.excuses.pop(entry.hospital, None)
            case NoScore() if entry.hospital not in self.retired:
                for marker in self.markers:
                    may_say = marker.excuses.get(name := entry.hospital) != "failed"
                    if 0 < marker.epochs == entry.epochs and may_say and name not in marker.scores:
                        marker.excuses[name] = entry.why
            case Admit() if self.is_stopped:
                pass
            case Admit() if entry.hospital not in self.sites and not self.is_closing:
                self.job = self.job.grown(
                    self.job.planned | {entry.hospital: entry.studies}, self.job.added_servers
                )
                self._open_site(entry.hospital)
                self._world.seen["hospital admitted"] += 1
            case Add() | Enlist() | Drain() | Leave():
                self._rearrange(entry)
            case Differed():
                self._judge(entry)
            case Reinstate() if (self.disputed | self.outvoted).get(entry.server) == entry.seen:
                self._world.seen["server reinstated"] += 1
                self.outvoted.pop(entry.server, None)
                self.disputed.pop(entry.server, None)
                self._reinstated[entry.server] = self.position
            case Zoned() if entry.zones.named_s > self.zoned_s:
                self._take_zones(entry)
            case Pause(number=self.pauses) if self.saved_in_pause is None and not self.is_stopped:
                self.pauses, self.saved_in_pause = self.pauses + 1, Counter()
            case Resume() if entry.number == self.pauses - 1:
                self.saved_in_pause = None
            case Stop():
                self.saved_in_pause = None
                if not (self.is_closing or self.is_stopped):
                    self._stop()
            case Waive(incarnation=0):
                site = self.sites[entry.hospital]
                has_waivers = site.does_without or site.mirrored is not None
                if has_waivers and entry.steps > site.withdrawn_at:
                    site.mirrored, site.does_without, site.withdrawn_at = 0, False, entry.steps
                    if saved := len(site.states) - 1:
                        site.needs[0] = max(site.needs.get(0, 0), saved)
            case Waive() if entry.incarnation == self.sites[entry.hospital].cursor[0]:
                site = self.sites[entry.hospital]
                site.does_without = entry.snapshots is None
                site.waived = max(site.waived, entry.steps)
                if entry.snapshots is not None:
                    site.mirrored = max(site.mirrored or 0, entry.snapshots)
                site.needs = {each: last for each, last in site.needs.items() if last > entry.steps}
            case PruneAround():
                self._prune_around(entry.version)
            case Prune(snapshot=None):
                self._prune_what_is_waived(entry.version)
            case Prune():
                self._prune(entry.snapshot, asks=isinstance(entry, PruneWithConsent))
        self.fewest_hosts = min(self.fewest_hosts, self.hosts_of(self.servers_at("serving")))
        self.fewest_zones = min(self.fewest_zones, self.zones_of(self.servers_at("serving")))
        if not (self.is_closing or self.is_stopped) and self._is_out_of_patience():
            self._world.seen["stopped early"] += 1
            self._stop()
        if not self.is_closing and not self._steps_left():
            self.is_closing = True
            self._mark(self._epochs_marked + 1 if self.is_stopped else self.job.epochs)

    def _judge(self, entry: Differed) -> None:
        servers = [server for side in entry.sides for server in side]
        self._require(self.faulty & {*servers}, f"verdicts: {servers} differ, and none is faulty")
        voters = set(self.servers_at("serving", "draining")) - self.outvoted.keys()
        is_late = any(entry.seen < self._reinstated.get(server, 0) for server in servers)
        if is_late or not voters >= {*servers}:
            return
        *few, most = sorted(entry.sides, key=len)
        if len(most) == 1:
            self._world.seen["servers in a dispute"] += 1
            self.disputed = dict.fromkeys(servers, entry.seen) | self.disputed
            return
        for [server] in few:
            self._world.seen[f"server outvoted in a {entry.work}"] += 1
            self._require(server in self.faulty, f"verdicts: {server} is sound, but is outvoted")
            self.outvoted[server] = entry.seen

    def _stop(self) -> None:
        self.is_stopped = True
        for site in self.sites.values():
            site.untrained = set(sorted(site.untrained)[: self.job.in_flight])

    def end_entry(self) -> None:
        """Marks an epoch. Before rules 4, that comes only after a whole group commit."""
        if self.job.training.keeps_best and not (self.is_closing or self.is_stopped):
            sites = [site for name, site in self.sites.items() if name not in self.retired]
            counts = [(len(site.states) - 1, len(site.untrained)) for site in sites]
            done = min(self.job.epochs * saved // (saved + left) for saved, left in counts)
            passed = self._passed_by_half(counts) if self.job.versions.rules >= 3 else 0
            marked = self._epochs_marked
            last, away = max(marked, self._spared), self._longest_absence(passed)
            is_far = passed > 2 * last or (passed > last + 6 and 4 * passed > 5 * last)
            is_long = away > max(10, self.job.epochs // 3) and passed > marked
            if is_long and (is_far or self._spared > marked):
                self._epochs_marked = passed
                self._mark(passed)
            elif away and is_far:
                self._spared = passed
                self._mark()
            elif done > marked:
                self._epochs_marked = done
                self._mark(done)

    def _longest_absence(self, passed: int) -> int:
        saved = {n: len(site.states) - 1 for n, site in self.sites.items() if n not in self.retired}
        steps, patience, away = sum(saved.values()), self.job.training.patience, []
        for name, own in saved.items():
            then, before = self._last_steps.setdefault((name, own), (steps, passed))
            ended = own // self.job.batches_of(name)
            asked = (each for each in self.markers if each.epochs and name not in each.behind)
            owed = sum(name not in each.scores | each.excuses for each in asked)
            is_silent = steps - then >= 50 * len(saved) and passed - before >= min(
                8, passed - ended
            )
            is_scoring = patience and owed > (2 if self.job.versions.rules > 4 else patience + 1)
            if not own or (is_silent and ended <= self._epochs_marked and not is_scoring):
                away.append(passed - before if own else passed + 2)
        return max(away, default=0)

    def _passed_by_half(self, counts: list[tuple[int, int]]) -> int:
        sizes = [(saved, (saved + left) // self.job.epochs) for saved, left in counts]
        past = [((saved - max(2 * size, 20)) // size, size) for saved, size in sizes]
        whole = sum(size for _, size in sizes)
        return max(e for e, _ in past if 2 * sum(size for at, size in past if at >= e) >= whole)

    def _is_out_of_patience(self) -> bool:
        if not (patience := self.job.training.patience):
            return False
        sites, judged = self.sites.keys() - self.retired, []
        for marker in self.markers:
            if marker.epochs and sites <= marker.states.keys() - marker.behind:
                if sites - marker.scores.keys() - marker.excuses.keys():
                    break
                judged.append(marker)
        sites &= {name for marker in judged for name in marker.scores}
        sites -= {name for each in judged for name, why in each.excuses.items() if why != "failed"}
        known = ([marker.scores.get(name) for name in sites] for marker in judged)
        sums = [-math.inf if None in scores else sum(scores) for scores in known if scores]
        ends = range(patience + 1, len(sums) + 1)
        ends = ends if self.job.versions.rules > 4 else ends[-1:]
        return any(
            max(sums[n - patience : n]) <= max(sums[: n - patience]) > -math.inf for n in ends
        )

    def servers_at(self, *stages: str) -> list[str]:
        return [name for name, (stage, _) in self.stages.items() if stage in stages]

    def hosts_of(self, servers: Iterable[str]) -> int:
        return len({self.hosts.get(server, server) for server in servers})

    def zones_of(self, servers: Iterable[str]) -> int:
        """Counts hosts while no zones are named, and afterwards only servers that have a zone."""
        named = self.zones
        return len({named[s] for s in servers if s in named}) if named else self.hosts_of(servers)

    def is_in_one_zone(self, save: Save) -> bool:
        return bool(self.zones) and self.zones_of(save.shard) < 2

    def _take_zones(self, entry: Zoned) -> None:
        of = entry.zones.of
        if len({of[s] for s in self.servers_at("serving", "draining") if s in of}) < 2:
            return
        self._world.seen["zones named in a run under way"] += bool(self.steps and not self.zones)
        self.zones, self.zoned_s = dict(of), entry.zones.named_s
        stage = "draining" if self._may_stay_alone(set(self.servers_at("serving"))) else "serving"
        self.stages |= dict.fromkeys(self.servers_at("draining"), (stage, self.position))

    def can_spare(self, node: str) -> bool:
        others = set(self.servers_at("serving", "draining")) - {node}
        return not self._needs_two_hosts or self.zones_of(others) >= 2

    def _may_stay_alone(self, servers: set[str]) -> bool:
        return (self.zones_of(servers) if self._needs_two_hosts else len(servers)) >= 2

    def is_complete(self, marker: Marker) -> bool:
        return {TRUNK, *marker.states} - self.retired <= marker.parts.keys()

    def _open_site(self, name: str) -> None:
        model, steps = HospitalHashes(self.job, name, Overflows()), self.job.steps_of(name)
        self.sites[name] = Site(model, [model.initial_state()], set(range(steps)))

    def _retire(self, node: str, stage: str = "retired") -> None:
        if node in self.retired:
            return
        self.retired.add(node)
        if node in self.stages:
            self.stages[node] = stage, self.position
            if not self._may_stay_alone(set(self.servers_at("serving"))):
                self.stages |= dict.fromkeys(
                    self.servers_at("draining"), ("serving", self.position)
                )
            counting = self.servers_at("serving", "draining")
            self.fewest_servers = min(self.fewest_servers, len(counting))

    def _rearrange(self, entry: Add | Enlist | Drain | Leave) -> None:
        others = set(self.servers_at("serving")) - {entry.server}
        match entry, self.stages.get(entry.server):
            case Add(), None:
                self.job = self.job.grown(self.job.admitted, self.job.added_servers + 1)
                self.stages[entry.server] = "added", self.position
                self.hosts[entry.server] = entry.address.partition(":")[0]
            case Enlist(), ("added", _):
                self._world.seen["server enlisted"] += 1
                self.stages[entry.server] = "serving", self.position
            case Drain(), ("serving", entry.since) if self._may_stay_alone(others):
                self.stages[entry.server] = "draining", self.position
            case Leave(), ("draining", entry.since):
                self._world.seen["server drained"] += 1
                self._retire(entry.server, "drained")

    def _prune(self, snapshot: int, asks: bool) -> None:
        marker = self.markers[snapshot]
        for name in marker.states.keys() - self.retired if asks else ():
            site = self.sites[name]
            if len(site.states) > 1 and site.mirrored is None and not site.does_without:
                return
        counts = (self.sites[name].mirrored for name in marker.states.keys() - self.retired)
        is_mirrored = all(count is None or count > snapshot for count in counts)
        if is_mirrored and all(map(self.is_complete, self.markers[: snapshot + 1])):
            read = [saved.save.version for saved in self.steps[marker.steps :]]
            self.prunings_by_hand += 1
            self._give_up(min([marker.version, *read]), "history pruned")

    def _prune_what_is_waived(self, version: int) -> None:
        sites = {name: site for name, site in self.sites.items() if name not in self.retired}
        needed = self._of_unfiled_snapshots()
        if version > min([*needed, *(v for s in sites.values() for v in s.needs)], default=version):
            self._world.seen["Prune that was overtaken"] += 1
            return
        for name, site in sites.items():
            read = [each.save.version for each in self.steps if each.save.step.id.hospital == name]
            self._require(
                min(read[site.waived :], default=version) >= version,
                f"mirrors: version {version - 1} is pruned, which {name} has not waived",
            )
        self._give_up(version, "history pruned by the coordinator")

    def _of_unfiled_snapshots(self) -> list[int]:
        versions = {steps: number for number, (steps, _) in enumerate(self.versions)}
        unfiled = (each.steps for each in self.markers if TRUNK not in each.parts)
        return [versions[steps] for steps in unfiled if steps in versions]

    def _prune_around(self, version: int) -> None:
        if version != self.pruned and not (
            self.pruned < version <= min(self._of_unfiled_snapshots(), default=version)
        ):
            return
        spared = set()
        for name, site in self.sites.items():
            read = [each.save.version for each in self.steps if each.save.step.id.hospital == name]
            if name not in self.retired and read and (needs := [*site.needs, *read[site.waived :]]):
                spared |= {*map(checkpoint_of, range(min(needs), max(read) + 1))}
        self._give_up(version, "history pruned around a hospital", spared)

    def _give_up(self, oldest: int, words: str, spared=()) -> None:
        self.pruned = max(self.pruned, oldest)
        first = checkpoint_of(self.pruned)
        kept = {"sum": first + 1, "state": first}
        freed = {b for b in self.needed if b.kind in kept and int(b.label) < kept[b.kind]}
        freed = {b for b in freed if checkpoint_of(int(b.label) - (b.kind == "sum")) not in spared}
        self._world.seen[words] += bool(freed)
        self.needed -= freed
        self.freed |= freed

    def _note_need(self, hospital: str, version: int) -> None:
        site, checkpoint = self.sites[hospital], checkpoint_of(version)
        if len(site.needs) >= 8:
            checkpoint = max((v for v in site.needs if v <= checkpoint), default=checkpoint)
        site.needs[checkpoint] = len(site.states) - (not site.untrained)

    def is_next(self, step: StepId) -> bool:
        at_cursor = self.sites[step.hospital].cursor == (step.incarnation, step.sequence)
        return at_cursor and step.hospital not in self.retired

    def is_open(self, step: StepId) -> bool:
        is_ahead = self.sites[step.hospital].cursor <= (step.incarnation, step.sequence)
        return is_ahead and step.hospital not in self.retired

    def gradients(self, save: Save) -> tuple[bytes, bytes]:
        """The hospital's and the trunk's, on the weights that the step says it read."""
        if self.excused_slip and save.server in self.faulty:
            wrong = TrunkHashes(Overflows())
            wrong.slip = lambda: self.excused_slip
            own, of_trunk = self.gradients_by(wrong, save)
            if self._has_voted_for(save, own) and digest(of_trunk) == save.trunk_digest:
                return own, of_trunk
        return self.gradients_by(self.trunk, save)

    def _has_voted_for(self, save: Save, own: bytes) -> bool:
        """The digest's last bytes are of the step's inputs, where a test has given it any."""
        keyed = vote_digest(secret_of(save.step.id.hospital), step_name(RUN, save.step), own)
        return save.private_digest.startswith(keyed[:12] if self.has_inputs else keyed)

    def gradients_by(self, trunk: TrunkHashes, save: Save) -> tuple[bytes, bytes]:
        site = self.sites[save.step.id.hospital]
        own = site.model.begin(site.states[save.private_version], save.step.batch)
        middle = trunk.forward(self.served(save.version), own.activations)
        activation_gradient, trunk_gradient = middle.backward(own.turn(middle.features))
        return own.finish(activation_gradient), trunk_gradient

    def served(self, version: int) -> bytes:
        return self.trunk.served(self.versions[version][1])

    def state_at(self, marker: Marker, party: str) -> bytes | None:
        return dict(self.versions).get(marker.steps) if party == TRUNK else marker.states[party]

    def _steps_left(self) -> int:
        return sum(len(s.untrained) for name, s in self.sites.items() if name not in self.retired)

    def _decide(self, step: Step, word: str) -> None:
        self.sites[step.id.hospital].cursor = (step.id.incarnation, step.id.sequence + 1)
        self.outcomes[step.id] = Outcome(word, self.position, self._world.now_s)

    def _seal(self, save: Save, seal: Seal) -> None:
        if seal.lease_left_ms <= 0 or save.server in self.retired | self.outvoted.keys():
            self._decide(save.step, "refused")
        elif self.is_in_one_zone(save):
            self._world.seen["refused: placed before the zones were read"] += 1
            self._decide(save.step, "refused")
        elif save.version < self.pruned:
            self._world.seen["refused: pruned"] += 1
            self._note_need(save.step.id.hospital, self.pruned)
            self._decide(save.step, "refused")
        else:
            self._save_together([save], save.blob)

    def group_for(self, seal: SealGroup) -> SaveGroup | None:
        group, position = self._groups.get(seal.first, (None, 0))
        return group if self.is_next(seal.first) and position == seal.prepared_at else None

    def _seal_group(self, group: SaveGroup, seal: SealGroup) -> None:
        del self._groups[seal.first]
        saves, weights = group.saves, self._weights(group.saves)
        voiding = {
            "a step is over": not all(self.is_open(save.step.id) for save in saves),
            "a lease has ended": seal.lease_left_ms <= 0,
            "unlike weights": min(weights) < 0.75 * max(weights),
            "its server is retired": saves[0].server in self.retired,
            "its server is outvoted": saves[0].server in self.outvoted,
            "one zone": self.is_in_one_zone(saves[0]),
            "pruned": any(save.version < self.pruned for save in saves),
        }
        for why in filter(voiding.get, voiding):
            self._world.seen[f"void group: {why}"] += 1
            self._voided.update(save.step.id for save in saves)
        if not any(voiding.values()):
            hospitals = {save.step.id.hospital for save in saves}
            self._world.seen["group saved"] += 1
            self._world.seen["group of several hospitals saved"] += len(hospitals) > 1
            self._world.seen["late group weighed less"] += min(weights) < max(weights)
            self._world.seen["void group added up again"] += any(
                save.step.id in self._voided for save in saves
            )
            self._save_together(list(saves), group.blob)

    def _weights(self, saves: Iterable[Save]) -> list[float]:
        bound, places = self.job.staleness_steps, enumerate(saves, start=len(self.steps))
        return [step_weight(index - save.version_steps, bound) for index, save in places]

    def _save_together(self, saves: list[Save], blob: Blob) -> None:
        first, weight = len(self.steps), min(self._weights(saves))
        gradients = [self._save(save, weight) for save in saves]
        total = self.trunk.add(None, [(1.0, each) for each in gradients])
        self._terms[first] = blob, total if len(saves) > 1 else gradients[0]
        self._require(
            blob.digest == digest(self._terms[first][1]),
            f"replay: the group of {saves[0].step} has another sum than its steps give",
        )
        self.needed.add(blob)

    def _save(self, save: Save, weight: float) -> bytes:
        """Returns the trunk's gradient."""
        self._require(self.is_next(save.step.id), f"order: {save.step} is saved out of turn")
        name, index = save.step.id.hospital, len(self.steps)
        site, (own, trunk_gradient) = self.sites[name], self.gradients(save)
        self._require(save.step.batch in site.untrained, f"once only: {save.step} is saved again")
        self._require(
            save.trunk_digest == digest(trunk_gradient)
            and self._has_voted_for(save, own)
            and save.version_steps == self.versions[save.version][0],
            f"replay: {save.step} has other gradients than its versions give",
        )
        if self.saved_in_pause is not None:
            self.saved_in_pause[name] += 1
            self._require(
                self.saved_in_pause[name] <= self.job.in_flight,
                f"pausing: {name} has submitted {save.step} although it knew of the pause",
            )
        progress = index / (index + self._steps_left())
        self._world.seen["late step weighed less"] += weight < 1
        sites = [of for each, of in self.sites.items() if each not in self.retired]
        totals = [(len(of.states) - 1 + len(of.untrained), of.untrained) for of in sites]
        unfinished = sum(steps for steps, left in totals if left) / sum(n for n, _ in totals)
        self.steps.append(Saved(save, index, weight, progress, unfinished))
        site.states.append(site.model.apply(site.states[-1], own, progress))
        site.untrained.discard(save.step.batch)
        self._note_need(name, save.version)
        self._decide(save.step, "saved")
        return trunk_gradient

    def _join(self, join: Join) -> None:
        site = self.sites[join.hospital]
        if join.incarnation == site.cursor[0] + 1 and join.hospital not in self.retired:
            for step in join.left_open:
                if self.is_next(step.id):
                    self._world.seen["left open and fenced"] += 1
                    self._decide(step, "refused")
            site.cursor, site.mirrored = (join.incarnation, 0), 0 if join.has_mirror else None
            site.does_without = False
            if saved := len(site.states) - 1:
                site.needs[0] = max(site.needs.get(0, 0), saved)

    def _close(self, closing: Round) -> None:
        start, before = self.versions[-1]
        self._require(
            not any(start < marker.steps < closing.steps for marker in self.markers),
            f"snapshots: round {closing.version} reaches across a marker",
        )
        if not start < closing.steps <= len(self.steps):
            self._require(False, f"replay: round {closing.version} has no saved steps")
            return
        self._require(
            closing.steps in self._terms or closing.steps == len(self.steps),
            f"replay: round {closing.version} takes a part of a group",
        )
        steps = self.steps[start : closing.steps]
        leading = [step for step in steps if step.index in self._terms]
        subtotals: dict[str, bytes] = {}
        for step in leading:
            first, term = step.save.shard[0], (step.weight, self._terms[step.index][1])
            subtotals[first] = self.trunk.add(subtotals.get(first), [term])
        self._world.seen["round of several subtotals"] += len(subtotals) > 1
        total = self.trunk.add(None, [(1.0, subtotal) for subtotal in subtotals.values()])
        trained = [each.save.step for each in steps]
        own = fmean(each.batch / self.job.steps_of(each.id.hospital) for each in trained)
        has_first_rules = self.job.versions.rules == 1  # which go by the job's progress alone
        progress = steps[-1].progress if has_first_rules else min(steps[-1].progress, own)
        facts = round_facts(closing.version, steps, self.job.staleness_steps, progress)
        state = self.trunk.advance(before, total, facts)
        self._require(
            (closing.sum_digest, closing.served_digest)
            == (digest(total), digest(self.trunk.served(state)))
            and closing.state_digest in (None, digest(state)),
            f"replay: round {closing.version} has other weights than its steps give",
        )
        self.versions.append((closing.steps, state))
        self.needed -= {self._terms[step.index][0] for step in leading}
        self.needed |= set(filter(None, [closing.sum_blob, closing.state_blob]))

    def _mark(self, epochs: int = 0) -> None:
        states = {name: site.states[-1] for name, site in self.sites.items()}
        self.markers.append(Marker(len(self.steps), len(self.versions) - 1, states))
        self.markers[-1].epochs = epochs if self.job.training.keeps_best else 0
        if self.job.versions.rules >= 3:
            self.markers[-1].behind = frozenset(
                name
                for name, site in self.sites.items()
                if len(site.states) <= self._epochs_marked * self.job.batches_of(name)
            )

    def _file(self, part: Part) -> None:
        marker = self.markers[part.snapshot]
        state = self.state_at(marker, part.party) or b""
        if part.party == TRUNK:
            expected, counts = digest(state), True
            marker.trunk_filed_at = marker.trunk_filed_at or self.position
        else:
            expected = private_digest(secret_of(part.party), state)
            counts = part.incarnation == self.sites[part.party].cursor[0]
        self._require(
            part.digest == expected,
            f"snapshots: {part.party}'s part of snapshot {part.snapshot} is not as of its marker",
        )
        if counts and part.party not in self.retired:
            if part.statistics and part.party not in marker.parts:
                self._file_statistics(part, marker, state)
            if isinstance(part, SettledPart) and part.party not in marker.parts:
                self._file_settlement(part, marker, state)
            marker.parts[part.party] = state

    def _file_statistics(self, part: Part, marker: Marker, state: bytes) -> None:
        version = [steps for steps, _ in self.versions].index(marker.steps)
        statistics = self.statistics(part.party, state, version)
        self._require(
            part.statistics == digest(statistics),
            f"snapshots: {part.party}'s statistics are not those of snapshot {part.snapshot}",
        )
        marker.statistics[part.party] = statistics
        self.needed.add(Blob("statistics", str(version), digest(statistics)))

    def _file_settlement(self, part: SettledPart, marker: Marker, state: bytes) -> None:
        ends = [steps for steps, _ in self.versions]
        version = ends.index(marker.steps) if self._last_batches(part.party, state) else 0
        statistics = marker.statistics.get(part.party, b"")
        settlement = self.settlement(part.party, state, version, statistics, fits=True)
        self._require(
            part.settlement == private_digest(secret_of(part.party), settlement),
            f"snapshots: {part.party}'s settlement is not that of snapshot {part.snapshot}",
        )
        marker.settlements[part.party] = settlement

    def _last_batches(self, hospital: str, state: bytes) -> list[int]:
        """The highest batches that the hospital had trained when it had this state."""
        own = [
            each.save.step.batch for each in self.steps if each.save.step.id.hospital == hospital
        ]
        trained = sorted(own[: self.sites[hospital].states.index(state)])
        return trained[-min(32, self.job.batches_of(hospital)) :]

    def settlement(
        self, hospital: str, state: bytes, version: int, statistics: bytes, fits: bool
    ) -> bytes:
        batches, served = self._last_batches(hospital, state), self.served(version)
        settling = self.sites[hospital].model.begin_settling(state, batches, fits)
        sent = map(settling.activations, settling.batches)
        return settling.finish([self.trunk.infer(served, each, statistics) for each in sent])

    def statistics(self, hospital: str, state: bytes, version: int) -> bytes:
        site, so_far = self.sites[hospital], b""
        for batch in self._last_batches(hospital, state):
            activations = site.model.begin(state, batch).activations
            so_far = self.trunk.measure(self.served(version), activations, so_far)
        return so_far
