"""Each bug here is patched into the production code, and the simulation must catch it.

It must be caught for the right reason too: the complaint has to begin with the promise that the bug
breaks. Seeds are tried from 0 up, and most bugs fall to one of the first few.
"""

import asyncio
import collections
import contextlib
import copy
import dataclasses
import functools
from collections.abc import Callable
from typing import Any

import msgspec
import pytest

from splitledger.errors import LostPartError
from splitledger.hospital.copies import SealedFiles
from splitledger.hospital.history import History
from splitledger.hospital.home import HomeServer
from splitledger.hospital.mirror import Mirror
from splitledger.hospital.node import Hospital
from splitledger.hospital.snapshots import OwnParts
from splitledger.hospital.state import HospitalState
from splitledger.hospital.store import Store
from splitledger.jobs.queue_follower import QueueFollower
from splitledger.ledger.gateway import Gateway
from splitledger.ledger.member import member_ids, rules
from splitledger.protocol import job_life
from splitledger.protocol.accounts import Account, PreparedGroup
from splitledger.protocol.alliance import Alliance
from splitledger.protocol.budget import Budget, Claim
from splitledger.protocol.entries import Join, Refuse, Refused, Saved, Waive
from splitledger.protocol.lease import Lease
from splitledger.protocol.machines import Machines
from splitledger.protocol.rounds import by_first_of_shard
from splitledger.protocol.state import State
from splitledger.protocol.timetable import Timetable
from splitledger.storage.blobs import BlobStore
from splitledger.system.concurrency import Waits
from splitledger.trunk.aggregation import sums
from splitledger.trunk.aggregation.snapshots import Snapshots
from splitledger.trunk.aggregation.sums import Sums
from splitledger.trunk.log.feeds import Feeds
from splitledger.trunk.log.reader import LogReader
from splitledger.trunk.log.window import Window
from splitledger.trunk.membership.peers import Peers
from splitledger.trunk.passes import proposals
from splitledger.trunk.passes.clocks import Clocks
from splitledger.trunk.passes.gathering import Gathering
from splitledger.trunk.passes.groups import Groups
from splitledger.trunk.replicas import placement
from splitledger.trunk.replicas.census import Census
from splitledger.trunk.replicas.placement import Replicas
from splitledger.trunk.replicas.repair import Repair
from tests.simulation.disk import Shelf
from tests.simulation.run import (
    AGAINST_THE_LEDGER,
    BOUNDED_SEEDS,
    CLOSED_SEEDS,
    DAMAGED_PART_SEEDS,
    DRAINING_SEEDS,
    FAILED_SEEDS,
    GROUPED,
    LATE_TRIM_SEEDS,
    LIFE_SEEDS,
    MIRRORED_SEEDS,
    ON_SHARED_HOSTS,
    OPEN_STEP_SEEDS,
    QUEUE_SEEDS,
    REPAIR_SEEDS,
    STAND_IN_SEEDS,
    ZONED,
    simulate,
)

SEEDS = range(1000)
STALL_SEEDS = range(9, 2000, 10)
LEDGER_SEEDS = SEEDS[AGAINST_THE_LEDGER::10]
HOST_SEEDS = range(ON_SHARED_HOSTS, 5000, 10)
GROUP_SEEDS = range(GROUPED, GROUPED + 1000)
ZONE_SEEDS = range(ZONED, ZONED + 1000)

Patch = pytest.MonkeyPatch
Plant = Callable[[Patch], None]
BUGS: dict[Plant, tuple[tuple[str, ...], range]] = {}


def breaks(*promises: str, seeds: range = SEEDS) -> Callable[[Plant], Plant]:
    def register(plant: Plant) -> Plant:
        BUGS[plant] = promises, seeds
        return plant

    return register


def around(patch: Patch, owner: type, name: str) -> Callable[[Callable[..., Any]], None]:
    """Replaces a method with a function that is handed the true one first."""
    true = getattr(owner, name)
    return lambda false: patch.setattr(
        owner,
        name,
        lambda self, *args, **more: false(functools.partial(true, self), self, *args, **more),
    )


def without_waiting(patch: Patch, owner: type, name: str, result: object = None) -> None:
    @around(patch, owner, name)
    async def _(true, self, *args):
        self.unawaited = asyncio.create_task(true(*args))
        return result


# Durability.


@breaks("durable")
def skipped_fsync(patch: Patch) -> None:
    patch.setattr(Shelf, "sync", lambda self: None)


@breaks("durable")
def replica_acknowledged_before_it_is_written(patch: Patch) -> None:
    without_waiting(patch, Replicas, "_store_here", result=True)


@breaks("durable")
def vote_before_record(patch: Patch) -> None:
    without_waiting(patch, Store, "record")


@breaks("durable")
def one_replica_will_do(patch: Patch) -> None:
    patch.setattr(placement, "FEWEST_REPLICAS", 1)


@breaks("durable")
def round_proposed_before_its_sum_is_kept(patch: Patch) -> None:
    without_waiting(patch, Replicas, "keep_for_good")


@breaks("durable")
def gradients_dropped_before_their_step_is_decided(patch: Patch) -> None:
    @around(patch, Repair, "_is_over")
    def _(true, self, blob):
        return blob.kind == "gradient" or true(blob)


@breaks("durable")
def ledger_trimmed_before_it_is_archived(patch: Patch) -> None:
    @around(patch, LogReader, "keep_trimming")
    async def _(true, self):
        self._peers.archived_on = lambda replicas: self._archive.state.position
        await true()


@breaks("durable", seeds=LATE_TRIM_SEEDS[:40])
def compaction_sent_to_whichever_cluster_is_there(patch: Patch) -> None:
    @around(patch, Gateway, "compact")
    async def _(true, self, revision, cluster_id):
        await true(revision, (await self.status()).header.cluster_id)


@breaks("durable")
def told_before_it_is_written(patch: Patch) -> None:
    patch.setattr(Feeds, "_until_written", lambda *_: asyncio.sleep(0))


@breaks("repair")
def lost_replicas_not_made_again(patch: Patch) -> None:
    patch.setattr(Repair, "_refill", lambda *_: asyncio.sleep(0))
    patch.setattr(Repair, "settled", True)


@breaks("whole", seeds=REPAIR_SEEDS[:300])
def repair_assumed_once_each_has_done_its_share(patch: Patch) -> None:
    """A server with a full disk is passed over, as it was before the census."""
    repairs: dict[str, Repair] = {}

    @around(patch, Repair, "__post_init__")
    def _(true, self):
        true()
        repairs[self._peers.name] = self

    async def shortfall(census: Census, zoned_s: int = 0) -> str:
        await asyncio.sleep(3)
        peers, servers = census._peers, census._peers.holders
        with_room = [each for each in servers if not repairs[each]._blobs._medium._disk.failing]
        is_done = all(each in peers.ready and repairs[each].settled for each in with_room)
        return "" if is_done else "a server is repairing"

    patch.setattr(Census, "shortfall", shortfall)
    patch.setattr(Census, "_mend", lambda _: asyncio.sleep(0, 0))


@breaks("repair", seeds=REPAIR_SEEDS[:300])
def stand_ins_replicas_not_made_again(patch: Patch) -> None:
    @around(patch, Replicas, "add_to")
    async def _(true, self, blob, holders):
        return blob.kind == "gradient" and await true(blob, holders)


@breaks("whole", seeds=OPEN_STEP_SEEDS[:60])
def open_steps_not_counted(patch: Patch) -> None:
    """On two hosts, the other's restarted clocks would have those steps refused."""
    patch.setattr(Clocks, "are_several", False)
    patch.setattr(Census, "_may_be_named", lambda *_: False)


@breaks("durable")
def unreadable_blob_taken_for_damaged(patch: Patch) -> None:
    @around(patch, BlobStore, "_read")
    async def _(true, self, blob, *more):
        data = await true(blob, *more)
        # Only whole ones, so that it takes a passing error to give the bug away.
        if self.doubts(blob) and self._medium._shelf.whole(blob):
            await self.drop([blob])
        return data


# Closed jobs.


@breaks("repair", "whole", seeds=CLOSED_SEEDS[:100])
def later_servers_keep_nothing_of_a_closed_job(patch: Patch) -> None:
    @around(patch, Peers, "_with_spares")
    def _(true, self, ring, start):
        own = self._roster.places
        return [server for server in true(ring, start) if server in own or server == self.name]

    @around(patch, Repair, "_is_chosen")
    def _(true, self, servers):
        return self._peers.name in self._state.roster.places and true(servers)


@breaks("repair", "whole", seeds=CLOSED_SEEDS[:100])
def closed_job_is_never_repaired(patch: Patch) -> None:
    @around(patch, Repair, "_refill")
    async def _(true, self, *arguments):
        if not self._peers._hosts:  # which only a closed job has
            await true(*arguments)


@breaks("whole", seeds=FAILED_SEEDS[:100])
def empty_server_answers_for_a_failed_job(patch: Patch) -> None:
    @around(patch, LogReader, "run_closed")
    async def _(true, self, end, reached, *rest):
        await true(end, 0, *rest)


@breaks("repair", seeds=CLOSED_SEEDS[:100])
def parts_left_out_of_the_scrub(patch: Patch) -> None:
    patch.setattr(Snapshots, "scrub", lambda self, **__: asyncio.sleep(0))


@breaks("snapshots", seeds=CLOSED_SEEDS[:100])
def hospital_ends_without_reading_its_parts_again(patch: Patch) -> None:
    @around(patch, OwnParts, "restore")
    async def _(true, self, snapshot):
        is_ending = self._store.state.scored and self._store.checkpointed_steps
        return is_ending or await true(snapshot)


@breaks("crash", "snapshots", seeds=CLOSED_SEEDS[:100])
def finished_jobs_mirror_is_never_written_again(patch: Patch) -> None:
    patch.setattr("tests.simulation.aftermath.has_finished_job", lambda *_: asyncio.sleep(0, True))


# Machines.


@breaks("durable", seeds=HOST_SEEDS)
def placement_ignores_machines(patch: Patch) -> None:
    @around(patch, Replicas, "_keep")
    async def _(true, self, *arguments, **more):
        peers = copy.copy(self._peers)
        peers.__class__ = type("Blind", (Peers,), {"machines": Machines()})
        return await true.func(dataclasses.replace(self, _peers=peers), *arguments, **more)


@breaks("durable", seeds=ZONE_SEEDS)
def placement_ignores_zones(patch: Patch) -> None:
    @around(patch, Replicas, "_keep")
    async def _(true, self, *arguments, **more):
        peers = copy.copy(self._peers)
        peers.__class__ = type("Blind", (Peers,), {"machines": Machines(peers.machines.hosts)})
        return await true.func(dataclasses.replace(self, _peers=peers), *arguments, **more)


@breaks("durable", seeds=ZONE_SEEDS)
def trimming_ignores_zones(patch: Patch) -> None:
    def copied_through(self: Peers, servers: list[str], copies: int) -> int:
        lengths = {server: self.durable_on(server) for server in servers}
        return Machines(self.machines.hosts).copied_through(lengths, copies)

    patch.setattr(Peers, "_copied_through", copied_through)


@breaks("final", "epochs", seeds=ZONE_SEEDS[AGAINST_THE_LEDGER::10])
def a_bootstrap_trusts_two_members_of_one_zone(patch: Patch) -> None:
    patch.setattr(rules, "_lost_together", lambda _: [])


@breaks("repair", seeds=HOST_SEEDS)
def repair_ignores_machines(patch: Patch) -> None:
    patch.setattr(Repair, "_is_chosen", lambda self, servers: self._peers.name in servers[:3])


@breaks("durable", seeds=HOST_SEEDS)
def trimming_ignores_machines(patch: Patch) -> None:
    @around(patch, Peers, "_copied_through")
    def _(true, self, servers, copies):
        return min(sorted(map(self.durable_on, servers))[-copies:], default=0)


@breaks("durable")
def trimming_never_waits_for_a_third_machine(patch: Patch) -> None:
    patch.setattr("splitledger.trunk.log.reader.KEPT_FOR_A_THIRD", 0)


@breaks("durable", seeds=BOUNDED_SEEDS[:1000])
def trimming_gives_up_on_the_second_machine_too(patch: Patch) -> None:
    archived_on = Peers.archived_on
    patch.setattr(
        Peers, "archived_on", lambda self, replicas: archived_on(self, 3 if replicas == 3 else 1)
    )


@breaks("durable", seeds=DRAINING_SEEDS[:40])
def trimming_counts_a_server_that_drains(patch: Patch) -> None:
    """A drain's wait for a whole job would make up for it, so that goes too."""
    patch.setattr(Census, "until_whole", lambda _: asyncio.sleep(0))

    def archived_on(self: Peers, replicas: int) -> int:
        return self._copied_through(self.ring(0), replicas)

    patch.setattr(Peers, "archived_on", archived_on)


# The ledger's members.


@breaks("final", seeds=LEDGER_SEEDS)
def old_id_removed_before_the_new_one_votes(patch: Patch) -> None:
    """Three voters commit on two disks."""
    be_admitted = member_ids.be_admitted

    async def at_once(name: str, members, through: Gateway) -> member_ids.Admission:
        admission = await be_admitted(name, members, through)
        for member_id in admission.parked:
            await through.remove(member_id)
            del admission.urls[f"id-{member_id:x}"]
        return admission

    patch.setattr(member_ids, "be_admitted", at_once)
    patch.setattr(member_ids, "are_in_order", lambda *_: True)


# Deciding.


@breaks("pausing")
def a_pause_not_heeded(patch: Patch) -> None:
    @around(patch, Hospital, "_may_submit")
    def _(true, self):
        self.state.paused = False
        return true()


@breaks("order")
def no_fence(patch: Patch) -> None:
    saves = {}

    @around(patch, State, "_prepare")
    def _(true, self, save):
        saves[self.accounts[save.step.id.hospital].studies, save.step.id] = save
        return true(save)

    @around(patch, State, "_seal")
    def _(true, self, seal):
        account, step = self.accounts[seal.step.hospital], seal.step
        if step.incarnation == account.incarnation:
            return true(seal)
        before = account.incarnation, account.sequence, account.prepared
        account.incarnation, account.sequence = step.incarnation, step.sequence
        account.prepared = {step.sequence: saves[account.studies, step]}
        facts = true(seal)
        account.incarnation, account.sequence, account.prepared = before
        return facts


@breaks("order")
def no_check_of_the_order(patch: Patch) -> None:
    @around(patch, State, "is_next")
    def _(true, self, step):
        return self.is_open(step)


@breaks("leases")
def sealed_without_a_look_at_the_clock(patch: Patch) -> None:
    """Which is to let a `Save` count whenever it lands, if it was proposed in time."""
    patch.setattr(Clocks, "are_several", False)

    @around(patch, Lease, "verdict")
    def _(true, self, save, state, now_s):
        is_prepared = state.prepared(save.step.id)
        return true(save, state, self.expires_s - 1 if is_prepared else now_s)


@breaks("order", "replay")
def apply_before_decision(patch: Patch) -> None:
    @around(patch, Hospital, "_drop")
    def _(true, self, refused):
        # What is left of a step that was applied at its vote, when it turns out to be refused.
        step = refused.step.id
        key = step.incarnation << 32 | step.sequence
        if gradient := self._ports.records.read("gradients", key):
            self.state.states[-1] = self._model.apply(self.state.states[-1], gradient, 0.0)
        true(refused)


@breaks("history")
def outcomes_reported_again_after_a_restart(patch: Patch) -> None:
    @around(patch, History, "hear")
    def _(true, self, fact):
        if isinstance(fact, Saved) and fact.save.step not in self.open:
            self.open.append(fact.save.step)
        true(fact)


@breaks("history")
def steps_leave_before_the_history_is_durable(patch: Patch) -> None:
    @around(patch, Hospital, "_make")
    async def _(true, self, attempt, next_may_ask):
        await self._attempts.make(attempt, next_may_ask)


@breaks("history")
def fenced_steps_reported_only_if_the_log_names_them(patch: Patch) -> None:
    @around(patch, History, "hear")
    def _(true, self, fact, *more):
        if isinstance(fact, Saved | Refused):
            true(fact, *more)


# Groups.


@breaks("durable", seeds=GROUP_SEEDS)
def group_proposed_before_its_sum_is_stored(patch: Patch) -> None:
    @around(patch, Groups, "_store")
    async def _(true, self, blob, data, members):
        if len(members) == 1:
            return await true(blob, data, members)
        self.unawaited = asyncio.create_task(true(blob, data, members))
        return tuple(self._state.roster.places)


@breaks("durable", seeds=GROUP_SEEDS)
def sum_of_a_saved_group_taken_for_garbage(patch: Patch) -> None:
    @around(patch, Repair, "_collect_garbage")
    async def _(true, self):
        while True:
            await asyncio.sleep(0.1)
            kept = {saved.save.blob for saved in self._state.unapplied}
            held = (blob for blob in self._blobs.held() if blob.kind == "gradient")
            await self._blobs.drop([b for b in held if b not in kept and self._is_over(b)])


@breaks("leases", seeds=GROUP_SEEDS)
def group_sealed_without_a_look_at_the_clock(patch: Patch) -> None:
    seal_for = proposals.seal_for
    patch.setattr(Clocks, "are_several", False)
    patch.setattr(proposals, "seal_for", lambda group, state, _: seal_for(group, state, 1.0))


@breaks("order", "replay", seeds=GROUP_SEEDS)
def group_saved_in_part(patch: Patch) -> None:
    @around(patch, State, "_seal_group")
    def _(true, self, seal):
        if prepared := self.prepared_group(seal.first):
            left = tuple(save for save in prepared.entry.saves if self.is_open(save.step.id))
            entry = msgspec.structs.replace(prepared.entry, saves=left)
            self.accounts[seal.first.hospital].group = PreparedGroup(entry, prepared.position)
        return true(seal)


@breaks("stall", seeds=GROUP_SEEDS)
def group_takes_a_step_that_waits_for_another(patch: Patch) -> None:
    patch.setattr(Groups, "_may_wait", lambda *_: True)
    patch.setattr(Groups, "_savable_together", lambda self, members: members)

    @around(patch, Gathering, "in_turn")
    def _(true, self):
        voted = [each for each in self.waiting if each.save and not each.goes_alone]
        return (members := true()) and [*members, *(e for e in voted if e not in members)]


@breaks("replay", seeds=GROUP_SEEDS)
def round_takes_a_part_of_a_group(patch: Patch) -> None:
    patch.setattr("splitledger.protocol.groups.ends_a_group", lambda *_: True)


@breaks("order", "replay", seeds=GROUP_SEEDS)
def one_late_step_weighs_its_whole_group_down(patch: Patch) -> None:
    patch.setattr("splitledger.protocol.state.are_alike", lambda _: True)


# Replay and snapshots.


@breaks("replay")
def late_steps_summed_at_full_weight(patch: Patch) -> None:
    @around(patch, Sums, "total")
    async def _(true, self, steps, side):
        return await true([msgspec.structs.replace(saved, weight=1.0) for saved in steps], side)


@breaks("replay")
def subtotals_added_in_another_order(patch: Patch) -> None:
    patch.setattr(sums, "by_first_of_shard", lambda steps: by_first_of_shard(steps)[::-1])


@breaks("replay", "crash")
def rebuilt_on_the_newest_weights(patch: Patch) -> None:
    patch.setattr(HospitalState, "state_after", lambda self, applied: self.states[-1])


@breaks("snapshots")
def round_across_a_snapshot(patch: Patch) -> None:
    def only_the_last(self, steps):
        return max(self.saved + self.steps_left, steps + 1)

    patch.setattr(State, "snapshot_after", only_the_last)


@breaks("snapshots")
def part_written_from_older_weights(patch: Patch) -> None:
    @around(patch, OwnParts, "write")
    async def _(true, self, *arguments):
        state = self._store.state
        states, state.states = state.states, state.states[:1]
        await true(*arguments)
        state.states = states


# Mirrors and pruning.


@breaks("mirrors", seeds=MIRRORED_SEEDS[:1000])
def steps_waived_before_the_mirror_has_them(patch: Patch) -> None:
    without_waiting(patch, SealedFiles, "write")


@breaks("durable", seeds=MIRRORED_SEEDS[:1000])
def one_waiver_frees_all_of_a_hospitals_history(patch: Patch) -> None:
    patch.setattr(Account, "waive", lambda self, steps: self.needs.clear())


@breaks("crash", seeds=MIRRORED_SEEDS[:1000])
def hospital_gives_up_while_its_mirror_is_unreachable(patch: Patch) -> None:
    patch.setattr(Mirror, "consult", lambda self: asyncio.sleep(0))


@breaks("mirrors", seeds=MIRRORED_SEEDS[:1000])
def mirror_lacks_the_snapshots(patch: Patch) -> None:
    @around(patch, SealedFiles, "write")
    async def _(true, self, name, data):
        if name.startswith("checkpoint"):
            await true(name, data)


@breaks("mirrors", "snapshots", seeds=DAMAGED_PART_SEEDS[:100])
def mirror_passes_over_a_part_that_it_cannot_read(patch: Patch) -> None:
    @around(patch, Mirror, "_copy")
    async def _(true, self, *args):
        lost, self.lost_parts = self.lost_parts, list(range(100))
        try:
            await true(*args)
        finally:
            self.lost_parts = lost if len(self.lost_parts) == 100 else self.lost_parts


@breaks("mirrors", "snapshots", seeds=DAMAGED_PART_SEEDS[:100])
def part_is_never_made_again_from_the_mirrors_checkpoint(patch: Patch) -> None:
    patch.setattr(Mirror, "checkpoint_before", lambda self, snapshot: asyncio.sleep(0))


@breaks("snapshots", seeds=CLOSED_SEEDS[:200])
def hospital_that_has_lost_a_part_ends_as_if_all_were_well(patch: Patch) -> None:
    @around(patch, Hospital, "run")
    async def _(true, self):
        with contextlib.suppress(LostPartError):
            await true()


@breaks("crash", seeds=MIRRORED_SEEDS[:1000])
def operator_prunes_whatever_the_mirrors_have(patch: Patch) -> None:
    """The log then takes every hospital for one that has no mirror."""
    patch.setattr("splitledger.hospital.node.Join", lambda *fields: Join(*fields[:6]))
    patch.setattr(
        "splitledger.hospital.mirror.Waive", lambda name, steps, _, at: Waive(name, steps, None, at)
    )


# The boundary, memory and progress.


@breaks("boundary")
def private_gradient_in_the_vote(patch: Patch) -> None:
    patch.setattr(Store, "digest", lambda self, data: data[:16])


@breaks("memory")
def no_budget_for_rooms(patch: Patch) -> None:
    patch.setattr(Budget, "grant_room", lambda self, claim, *_: not self.held.append(claim))


@breaks("memory")
def rooms_weigh_nothing(patch: Patch) -> None:
    for module in "protocol.budget", "trunk.server":
        patch.setattr(f"splitledger.{module}.room_bytes", lambda model, batch_size: 0)


@breaks("memory")
def no_budget_for_workspaces(patch: Patch) -> None:
    patch.setattr(Budget, "_make_way", lambda self, size_bytes, is_late: True)


@breaks("stall", seeds=STALL_SEEDS)
def silent_hospital_keeps_its_memory(patch: Patch) -> None:
    patch.setattr(Timetable, "to_reclaim", lambda self, now_s: [])


@breaks("stall", seeds=STALL_SEEDS)
def hung_hospital_keeps_its_memory(patch: Patch) -> None:
    patch.setattr(Claim, "lag_s", lambda self, now_s: 0.0)


@breaks("progress")
def hospital_never_asks_for_a_refusal(patch: Patch) -> None:
    @around(patch, HomeServer, "propose")
    async def _(true, self, entry, is_settled):
        if not isinstance(entry, Refuse):
            await true(entry, is_settled)


@breaks("silence")
def endless_retry_that_says_nothing(patch: Patch) -> None:
    """It ends as soon as the fault does, so only the watchdog can tell."""

    @around(patch, HomeServer, "insist")
    async def _(true, self, what, request):
        self._waits = Waits()
        return await true(what, request)


@breaks("silence")
def server_waits_for_the_ledger_in_silence(patch: Patch) -> None:
    @around(patch, LogReader, "__post_init__")
    def _(true, self):
        self._waits = Waits()
        true()


@breaks("agreement", "positions", seeds=QUEUE_SEEDS[:60])
def window_misses_the_end_of_its_turn(patch: Patch) -> None:
    patch.setattr(Window, "_ends", lambda *_: False)


@breaks("progress", "recovery", seeds=QUEUE_SEEDS[:60])
def ledger_is_trimmed_for_the_queue_alone(patch: Patch) -> None:
    patch.setattr(QueueFollower, "_dispensable", lambda self: self.stored_to - 1)


@breaks("revocation", seeds=QUEUE_SEEDS[14:74])
def revoked_key_still_counts(patch: Patch) -> None:
    @around(patch, Alliance, "would_count")
    def _(true, self, notice):
        revoked, self.revoked = self.revoked, set()
        counts, self.revoked = true(notice), revoked
        return counts


@breaks("progress", seeds=LIFE_SEEDS[:60])
def job_waits_for_an_absent_site_without_giving_way(patch: Patch) -> None:
    patch.setattr(job_life._Case, "_absent_sites", lambda _: [])


@breaks("durability", seeds=LIFE_SEEDS[:60])
def job_is_closed_before_a_second_server_has_its_end(patch: Patch) -> None:
    patch.setattr(job_life._Case, "_may_close", lambda *_: True)


@breaks("life", seeds=LIFE_SEEDS[:60])
def server_without_the_log_fails_a_sound_job(patch: Patch) -> None:
    @around(patch, job_life._Case, "_fault_of_servers")
    def _(true, self):
        return true() if self._status else "its process does not answer"


@pytest.mark.parametrize("plant", BUGS, ids=lambda plant: plant.__name__)
def test_the_simulation_catches(plant: Plant, monkeypatch: Patch) -> None:
    plant(monkeypatch)
    promises, seeds = BUGS[plant]
    others = collections.Counter[str]()  # a plant that no longer fits the code crashes every seed
    for seed in seeds:
        if (failure := simulate(seed).failure) and failure.startswith(promises):
            monkeypatch.undo()
            assert simulate(seed).failure is None, "the seed fails without the bug too"
            return print(f"seed {seed}: {failure.splitlines()[0]}")
        if failure:
            others[failure.splitlines()[0]] += 1
    pytest.fail(f"the bug went unnoticed. Other failures: {others.most_common(3)}")


@pytest.mark.parametrize("seed", STAND_IN_SEEDS[:3])
def test_a_lost_stand_in_shows_an_assumed_repair_without_luck(
    seed: int, monkeypatch: Patch
) -> None:
    repair_assumed_once_each_has_done_its_share(monkeypatch)
    assert (simulate(seed).failure or "").startswith("whole")
