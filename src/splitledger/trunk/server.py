"""A trunk server: it assembles its parts, and hands each conversation to the right part."""

import asyncio
import contextlib
import dataclasses
import logging
import math

from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.node import role_of
from splitledger.config.timing import (
    ANSWER_S,
    LONGEST_LEASE_S,
    LOOK_S,
    RETRY_SOON_S,
)
from splitledger.monitoring.delays import Pulse
from splitledger.protocol import messages
from splitledger.protocol.budget import (
    Budget,
    bytes_for_passes,
    further_subtotals,
    most_shares,
    room_bytes,
)
from splitledger.protocol.disk_needs import most_stored_gradients
from splitledger.protocol.entries import (
    Add,
    Attest,
    Begin,
    Join,
    NoScore,
    Order,
    Part,
    Proposal,
    Prune,
    PruneAround,
    Retire,
    SaveGroup,
    Score,
    SealGroup,
    Waive,
    encode,
)
from splitledger.protocol.groups import bytes_for_groups, spared_by_passes, usual_members
from splitledger.protocol.messages import Done, Message, Propose
from splitledger.protocol.models import Buffer, TrunkModel
from splitledger.protocol.ports import (
    Channel,
    DeclinedError,
    LinkError,
)
from splitledger.protocol.rights import may_propose
from splitledger.protocol.screening import could_count
from splitledger.protocol.stages import Stage
from splitledger.protocol.timetable import Means, Situation, offer
from splitledger.system.concurrency import now_s, race
from splitledger.trunk.aggregation.checker import Checker
from splitledger.trunk.aggregation.checks import Checks
from splitledger.trunk.aggregation.part_checks import PartChecks
from splitledger.trunk.aggregation.pruning import Pruning
from splitledger.trunk.aggregation.rounds import Rounds
from splitledger.trunk.aggregation.states import States
from splitledger.trunk.aggregation.sums import Sums
from splitledger.trunk.aggregation.versions import Versions
from splitledger.trunk.coordination.attachment import Attachment
from splitledger.trunk.coordination.attendance import Attendance
from splitledger.trunk.coordination.coordinator import Coordinator
from splitledger.trunk.coordination.election import Election
from splitledger.trunk.differences import Differences
from splitledger.trunk.keeper import Keeper, ServerPorts
from splitledger.trunk.log.beginning import Beginning
from splitledger.trunk.log.feeds import Feeds
from splitledger.trunk.membership.detours import Detours
from splitledger.trunk.membership.lifecycle import Lifecycle
from splitledger.trunk.membership.reserve import Reserve
from splitledger.trunk.membership.room import Room
from splitledger.trunk.membership.stranding import Stranding
from splitledger.trunk.passes.admission import Admission
from splitledger.trunk.passes.clocks import Clocks
from splitledger.trunk.passes.computing import Computing
from splitledger.trunk.passes.groups import Groups
from splitledger.trunk.passes.lanes import Lanes
from splitledger.trunk.passes.polls import Witnesses
from splitledger.trunk.passes.proposals import Proposals
from splitledger.trunk.passes.repeats import Repeats
from splitledger.trunk.passes.saving import Saving
from splitledger.trunk.passes.serving import Passes
from splitledger.trunk.passes.shares import ENTRY_BYTES, Shares
from splitledger.trunk.passes.statistics import Statistics
from splitledger.trunk.passes.timings import Timings
from splitledger.trunk.passes.watch import Watch
from splitledger.trunk.passes.witness import Witness
from splitledger.trunk.probes import Probes
from splitledger.trunk.share import Closing

log = logging.getLogger(__name__)

_PATIENT_GROUPS = 3  # as long as so many may grow, a server that is out of touch keeps its steps


class TrunkServer(Keeper):
    def __init__(
        self,
        name: str,
        run: str,
        job: Job,
        terms: Begin,
        model: TrunkModel,
        credits: int,
        ports: ServerPorts,
    ) -> None:
        """`credits` is how many steps its processors can usefully work on at once."""
        self._detours = Detours(ports.network)
        ports = dataclasses.replace(ports, network=self._detours)
        super().__init__(name, run, job, terms, ports)
        network, blobs, workers, waits = ports.network, ports.blobs, ports.rounds, ports.waits
        archive, state, peers = self.archive, self._state, self._peers
        reader, replicas = self._reader, self._replicas
        self._tasks = asyncio.TaskGroup()

        # The coordinator. Each part is given only parts that are made before it.
        self._pulse = Pulse()
        self._coordinator: Coordinator | None = None  # the last that this server has been
        self._attendance = Attendance(state, ports.sightings)
        self._attachment = attachment = Attachment(
            *(archive, reader, peers, self._attendance, self._work),
            *(self._has_room, self._delays, ports.ledger.heed),
        )
        self._election = Election(state, reader, peers, attachment, network)
        self._stranding = Stranding(state, peers, lambda: reader.ready, waits)

        # Rounds.
        self._model = model
        self._states = states = States(name, model, archive, replicas, workers, waits)
        self._versions = versions = Versions(
            model, archive, peers, replicas, states, network, workers, waits, job.epochs > 1
        )
        weights_bytes = versions.weights_bytes
        self._sums = sums = Sums(
            *(model, weights_bytes, peers, replicas, blobs, network, workers, waits, ports.aside),
            further_subtotals(job, weights_bytes),
        )
        self._checker = Checker(archive, replicas, versions, states, sums, name)
        self._differences = differences = Differences(name, archive, reader)
        checks = Checks(archive, peers, versions, self._checker, network, waits, differences)
        witnesses = Witnesses(peers, network, differences)
        self._part_checks = PartChecks(archive, states, witnesses, waits)
        self._rounds = Rounds(
            *(job.round_steps, archive, reader, peers, replicas, versions, states, sums, checks),
            self._part_checks.gives_in,
        )
        self._reserve = Reserve(peers, versions, ports.disk, waits)
        self._room = Room(job, state, reader, peers, versions, ports.disk, network, waits)
        self._pruning = Pruning(job.disks.history_mib, state, reader, versions, waits)

        # Steps.
        pass_bytes = model.held_bytes(job.batch_size)
        self._needs = needs = pass_bytes, weights_bytes, ports.rounds_bytes
        self._budget = Budget(0, pass_bytes, room_bytes(model, job.batch_size))
        self._budget.most_shares = most_shares(job.trunk_memory_mib << 20, *needs)
        self._all_credits = credits
        self._proposals = proposals = Proposals(
            archive, reader, attachment.hand_in, self._tasks, self._relay, Clocks(peers, network)
        )
        self._watch = Watch(archive)
        self._repeats = repeats = Repeats(
            model, state, self._budget, witnesses, workers, job.training.check_every_pass
        )
        self._budget.wants_a_copy = repeats.wants_a_copy
        self._budget.must_check = repeats.must_check
        self._groups = Groups(
            *(model, weights_bytes, usual_members(job, weights_bytes), job.round_steps),
            most_stored_gradients(job, weights_bytes),
            archive,
            proposals,
            replicas,
            self._watch,
            workers,
            lambda: attachment.can_finish_steps,
            self._load,
            lambda hospital: len(peers.plan.homes.get(hospital, ())) == 1,
            self._tasks,
            repeats=repeats,
        )
        self._census.has_large_blobs = self._groups.growing_s > LOOK_S
        if usual_members(job, weights_bytes) > 1:
            attachment.patience_s = _PATIENT_GROUPS * self._groups.growing_s
        self.share_with(open_jobs=1)
        self._admission = admission = Admission(
            self._budget,
            job.in_flight,
            job.usual_lease_s,
            self._situation,
            self._is_misplaced,
            lanes=Lanes(ports.network),
        )
        self._payload_bytes = job.batch_size * model.cut.activation_bytes
        self._shares = shares = Shares(job.in_flight)
        self._statistics = Statistics(state, replicas)
        saving = Saving(name, self._groups)
        self._computing = Computing(
            model, admission, versions, saving, self._statistics, ports.passes, job.lease_s, repeats
        )
        self._witness = Witness(
            *(model, archive, admission, versions, ports.passes, workers),
            self._may_witness,
            self._watch,
        )
        timings = Timings(
            state,
            lambda: proposals.commits_s,
            lambda: admission.running * self._upload_s(),
            lambda: self._pulse.waking_s,
            ports.told_busy_share,
        )
        self._inspection.recent_times, self._inspection.whole_times = timings.recent, timings.whole
        self._passes = Passes(
            name,
            archive,
            attachment,
            admission,
            versions,
            saving,
            proposals,
            shares,
            self._statistics,
            self._watch,
            self._computing,
            job.lease_s,
            self._redirect,
            timings,
        )
        self._feeds = Feeds(
            archive,
            reader,
            peers,
            lambda: attachment.is_in_touch,
            shares.entries.take,
            len(job.founding),
        )

        def has_steps() -> bool:
            return proposals.has_open or any(claim.is_step for claim in self._budget.held)

        self._lifecycle = Lifecycle(
            *(archive, peers, reader, replicas, has_steps, blobs, waits),
            job.lease_s,
            self._census.until_whole,
        )
        self._probes = Probes(terms)
        self._beginning = Beginning(terms, archive, reader, peers, network, waits)

    def share_with(self, open_jobs: int) -> None:
        """Takes an equal share of the server's credits, and that share of the job's memory.

        Passes that it holds beyond a smaller share run to their end.
        """
        budget, share_bytes = self._budget, (self._job.trunk_memory_mib << 20) // open_jobs
        for_passes = bytes_for_passes(share_bytes, *self._needs)
        self._credits = math.ceil(self._all_credits / open_jobs)
        spare_bytes = spared_by_passes(for_passes, budget.pass_bytes, self._credits)
        for_groups = bytes_for_groups(self._job, self._versions.weights_bytes, spare_bytes)
        self._groups.limit_to(for_groups)
        budget.limit_bytes = for_passes - for_groups
        self._most_passes = budget.limit_bytes // budget.pass_bytes

    @property
    def bytes_for_passes(self) -> int:
        return self._budget.limit_bytes

    async def run(self) -> None:
        """Serves until it is cancelled, or raises `FatalError` or `DamagedError` in a group."""
        async with self._tasks:
            await race(
                self._tell_of_lacking_servers(),
                self._network.serve(self._answer),
                self._reader.run(),
                self._beginning.run(),
                self._reader.comparisons.run(),
                self.archive.keep_writing(),
                self._versions.run(renewed=self._admission.look),
                self._admission.run(),
                self._watch.run(),
                self._groups.run(),
                self._differences.run(),
                self._rounds.watch(),
                self._states.stand_by(self._election.is_next, self._versions.weights_bytes),
                self._snapshots.keep_holding(),
                self._repair.run(),
                self._census.run(),
                self._lifecycle.run(),
                self._election.run(),
                self._pulse.run(),
                self._stranding.run(),
                self._detours.run(self._peers, lambda: self._reader.ready),
                self._reserve.run(),
                self._room.run(),
                self._pruning.keep_to_the_disk(self._job, self._room.fitting_rounds),
                self._coordinate_when_elected(),
            )

    async def run_closed(self, closing: Closing) -> None:
        async with self._tasks:
            await race(super().run_closed(closing), self._admission.run(), self._watch.run())

    @property
    def _lacks_zones(self) -> bool:
        """Whether this turn began after zones were named that the log has yet to take."""
        return self._state.roster.machines.zones.named_s < self._ports.zoned_s

    async def _tell_of_lacking_servers(self) -> None:
        words = (
            "a trunk server in a second zone, as every step is kept in two. Start such a server, "
            "and add it to this job with `splitledger add-server` if `status` does not list it"
        )
        with (
            self._ports.waits.on(lambda: words * (self._lacks_zones and self._reader.ready)),
            self._ports.waits.on(lambda: self._repeats.lack() * self._attachment.is_in_touch),
        ):
            await asyncio.Event().wait()

    async def _coordinate_when_elected(self) -> None:
        state = self._state
        while True:
            # Even with a slow disk, or the others would lose touch before they had replaced it.
            if self._reader.is_following and state.coordinator == self._name:
                log.info("is the coordinator, since election %d", state.elections)
                await self._coordinate(state.elections)
                log.info("is no longer the coordinator: %s has been elected", state.coordinator)
            await self.archive.until(lambda: state.coordinator == self._name)
            if not self._reader.is_following:  # its log may be old
                await asyncio.sleep(RETRY_SOON_S)

    async def _coordinate(self, election: int) -> None:
        """All that one server does for the rest, until the log names another."""
        reader, attendance, rounds = self._reader, self._attendance, self._rounds
        weights_bytes = self._versions.weights_bytes
        self._coordinator = coordinator = Coordinator(
            self._name,
            self.archive,
            reader,
            self._attachment,
            attendance,
            self._network,
            lambda: rounds.keeps_up,
            self._peers.plan,
            self._peers.stragglers,
            _has_long_passes=self._job.has_long_passes,
            _busy_share=self._ports.busy_share,
            _in_flight_of=self._in_flight_of,
            _predecessor=self._peers.coordinator,
            _growing_s=self._groups.growing_s * (usual_members(self._job, weights_bytes) > 1),
        )
        await race(
            self.archive.until(lambda: self._state.elections != election),
            coordinator.run(),
            rounds.run(),
            self._snapshots.keep_filing(self._model, self._part_checks.confirmed),
            self._pruning.run(),
            self._census.keep_mending(),
            reader.keep_trimming(),
            attendance.watch_the_absent(
                self._job.retire_after_s,
                is_watching=lambda: (
                    reader.ready and coordinator.hears_others and self._ports.can_be_dialled()
                ),
                retire=lambda hospital: reader.propose(Retire(hospital)),
                waits=self._ports.waits,
            ),
        )

    async def _converse(self, channel: Channel, opening: Message) -> None:
        if role_of(channel.peer) == "hospital" and not isinstance(opening, messages.Probe):
            await self._shares.conversations.take(channel.peer)
            await self._require_admitted(channel.peer)
        match opening:
            case messages.Ask():
                await self._passes.train(channel, opening)
            case messages.Lane():
                await self._admission.lanes.carry(channel, opening)
            case messages.Recompute() if self._peers.is_outvoted(self._name):
                raise DeclinedError("not-ready")
            case messages.Recompute():
                with self._attendance.recomputing(channel):
                    await self._passes.recompute(channel, opening)
            case messages.Follow():
                is_newcomer = not self._attendance.is_here(channel.peer)
                self._attendance.came(channel.peer)
                if self._stranding.words:
                    await channel.send(messages.Stranded(self._stranding.words))
                    opening = replace(opening, stays=False)  # as the next news may take that back
                await self._feeds.answer(channel, opening, is_newcomer)
            case messages.AskSnapshots():
                await channel.send(await self._feeds.snapshots(channel.peer))
            case messages.Propose():
                await self._propose_for(channel, opening)
            case messages.Attach():
                await self._attachment.answer(channel, opening)
            case messages.AskClock():
                await channel.send(self._peers.clock)
            case messages.PreVote():
                await channel.send(self._election.answer())
            case messages.AddUp():
                await self._sums.answer(channel, opening)
            case messages.CheckRound():
                await self._checker.answer(channel, opening)
            case messages.RepeatPass() | messages.RepeatSum():
                await self._witness.answer(channel, opening)
            case messages.RepeatPart():
                await self._part_checks.answer(channel, opening)
            case messages.Version() | messages.FetchVersion():
                await self._versions.answer(channel, opening)
            case messages.CheckIn():
                self._inspection.note(channel.peer, opening)
                if opening.delays and self._coordinator:
                    self._coordinator.note_delays(channel.peer, opening.delays)
                state = self._state
                await channel.send(messages.Addresses(state.roster.addresses, state.coordinator))
            case messages.Probe():
                await self._probes.answer(channel, opening)
            case messages.Examine():
                vitals = self._inspection.vitals(self._attendance.lately_here())
                await channel.send(messages.Examined(vitals))
            case messages.LookAround():
                roles = await self._ports.ledger.raft_roles()
                await channel.send(self._ports.sightings.surroundings(roles, now_s()))
            case _:
                await super()._converse(channel, opening)

    async def _require_admitted(self, hospital: str) -> None:
        """It may have been admitted by an entry that this server has yet to read."""
        accounts = self.archive.state.accounts
        if hospital not in accounts:
            await self._shares.entries.take(hospital)
            has_read_all = await self._reader.read_to_the_end()
            if hospital not in accounts:
                raise DeclinedError("forbidden" if has_read_all else "not-ready")

    async def _propose_for(self, channel: Channel, request: Propose) -> None:
        entry = request.entry
        is_own_serve = self._ports.is_under_serve and channel.peer == self._name
        if not may_propose(channel.peer, entry, is_own_serve):
            raise DeclinedError("forbidden")
        if request.seen:
            await self._require_log_with(*request.seen)
        is_wanted = True
        if role_of(channel.peer) == "hospital" and not isinstance(entry, SaveGroup | SealGroup):
            is_wanted = await self._screen(channel.peer, entry)
        if is_wanted and isinstance(entry, Join):
            objection = await self._room.objection_to(entry, request.does_without)
            if objection:
                await channel.send(objection)
                return
            await self._attest(entry)
        if isinstance(entry, Retire):
            self._beginning.do_without(entry.node)
        if isinstance(entry, Prune | PruneAround) and self._state.doubted_mirrors():
            raise DeclinedError("not-ready")
        if is_wanted and isinstance(entry, Part) and entry.statistics:
            await self._statistics.keep_for_good(entry.party, entry.snapshot, entry.statistics)
        is_able = self._reader.ready or isinstance(entry, Add)  # all the others may have left
        if not is_able or (is_wanted and not await self._reader.propose(entry)):
            raise DeclinedError("not-ready")
        # A hospital's last `Score` or `Waive` counts, and the run may end right after it.
        may_be_last = isinstance(entry, Score | NoScore | Waive)
        if may_be_last and not await self.archive.until_durable(self._state.position, ANSWER_S):
            raise DeclinedError("not-ready")
        await channel.send(Done())

    async def _relay(self, entry: SaveGroup | SealGroup) -> None:
        """Asks the coordinator to propose it. One that cannot write is soon replaced."""
        state = self._state
        if state.coordinator != self._name:
            with contextlib.suppress(LinkError, TimeoutError):
                async with asyncio.timeout(ANSWER_S), self._network.dial(state.coordinator) as to:
                    await to.send(Propose(entry, (state.position, state.chain_hash)))
                    await to.receive(Done)

    async def _attest(self, join: Join) -> None:
        """Its waivers will be this release's, and the log must say so before the `Join` counts."""
        is_due = join.has_mirror and self._state.may_have_old_waivers
        if is_due and not await self._reader.propose(Attest(join.hospital, join.incarnation)):
            raise DeclinedError("not-ready")

    async def _require_log_with(self, position: int, chain_hash: bytes) -> None:
        """After a restore, a hospital may still propose what it concluded in the lost time."""
        if not await self.archive.until(lambda: self._state.position >= position, ANSWER_S):
            raise DeclinedError("not-ready")
        if self.archive.differs_at(position, chain_hash):
            raise DeclinedError("forked")

    async def _screen(self, hospital: str, entry: Proposal | Order) -> bool:
        """Whether the entry could count. Either way, only the feed tells the hospital what has."""
        if not self._reader.ready:
            raise DeclinedError("not-ready")
        await self._shares.entries.take(hospital, max(1, len(encode(entry)) / ENTRY_BYTES))
        if hospital in self._state.retired:  # which no later entry can change
            return False
        if could_count(self._state, hospital, entry):
            return True
        if not await self._reader.read_to_the_end():  # as the hospital may have heard more
            raise DeclinedError("not-ready")
        return could_count(self._state, hospital, entry)

    def _to_be_pruned(self) -> int:
        return self._pruning.due()

    def _may_witness(self) -> bool:
        return self._attachment.is_in_touch and not self._differences.is_outvoted

    def _credits_to_offer(self) -> int:
        state, peers = self._state, self._peers
        if self._lacks_zones or self._differences.is_outvoted or self._repeats.lack():
            return 0
        # A server that has had no coordinator cannot tell, and must not hold up its next one.
        if (self._stranding.is_stranded or peers.lack_room) and self._attachment.is_in_touch:
            return 0
        if self._groups.are_rounds_behind:
            return 0
        own = Means(
            self._credits,
            self._most_passes,
            self._computing.computing_s,
            steps_behind=state.saved - self._versions.newest.steps,
            is_draining=peers.is_draining(self._name),
            coordinates=len(peers.ready) if peers.coordinator == self._name else 0,
            has_long_passes=self._job.has_long_passes,
        )
        return offer(own, self._job.lease_s or LONGEST_LEASE_S, state.staleness_steps)

    def _situation(self) -> Situation:
        plan, name, unlogged_s = self._peers.plan, self._name, self._proposals.unlogged_s()
        # While the ledger is backed up, further steps would only outlive their leases in its queue.
        longest_s = min(ANSWER_S, self._job.usual_lease_s / 4)
        is_held = max(unlogged_s, default=0) > longest_s or self._peers.is_slow(name)
        share = plan.shares.get(name, 1 / max(1, len(self._peers.ready)))
        pass_s = 2 * self._computing.computing_s + plan.lag_s
        offered = 0 if is_held else self._credits_to_offer()
        credits = self._groups.gathering.credits_within(offered, pass_s, share)
        unlogged = len(unlogged_s) + self._groups.gathering.voted
        held_by: Stage = "credits" if credits else "rounds"  # or it is about to send its steps away
        held_by = "ledger" if is_held and not self._peers.is_slow(name) else held_by
        return Situation(self._state, plan, credits, share, unlogged, self._upload_s(), held_by)

    def _upload_s(self) -> float:
        """Returns for how long one step's activations fill this server's inbound link.

        A server measures what it sends, and takes its link to be as fast in both directions.
        """
        return self._payload_bytes / self._ports.network.link_bytes_s

    def _in_flight_of(self, hospital: str) -> int:
        job = self._job
        return job.in_flight_of(hospital) if hospital in job.founding else job.in_flight

    def _redirect(self, hospital: str) -> messages.Redirect:
        plan = self._peers.plan
        return messages.Redirect(plan.homes.get(hospital, []), self._name in plan.shares)

    def _is_misplaced(self, hospital: str) -> bool:
        return self._name not in self._peers.plan.homes.get(hospital, [self._name])

    def _delays(self) -> messages.Delays:
        writing_s = max(self.archive.last_write_s, self.archive.disk_stall_s)
        transfers_s, backward_s = (
            self._peers.transfers.lately_s(),
            self._computing.backward.lately_s(),
        )
        return messages.Delays(self._pulse.waking_s, writing_s, transfers_s, backward_s)

    def _has_room(self) -> bool:
        return self._reserve.has_room()

    def _work(self) -> messages.Work:
        return self._admission.report(self._credits_to_offer() if self._reader.ready else 0)

    def _load(self) -> float:
        steps = self._admission.running + self._admission.asking
        return steps / min(self._credits, self._most_passes + 1)

    async def _compute_state(self, version: int) -> Buffer:
        return await self._states.part(version)
