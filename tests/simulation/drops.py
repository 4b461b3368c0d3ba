"""A hospital drops patients, and deletes their files the moment that it is allowed to.

Meanwhile IDs are corrected, the hospital is killed or loses its state disk, its job is put away,
and the servers go back to a backup. Whatever happens, it must end with every snapshot.

The lists, the fingerprint and what a drop keeps are the real code, in a temporary folder. A study
is only its ID and its file's digest. A pass that reads other studies than the saved one did gives
another result. To restore the servers, the seed is played again as far as their backup, and is then
given the hospital of the first play.
"""

import asyncio
import contextlib
import dataclasses
import functools
import shutil
import tempfile
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import numpy as np

from splitledger.config.job import Data, Disks, Job
from splitledger.config.scans import Scans
from splitledger.config.training import Training
from splitledger.config.versions import NEWEST
from splitledger.data import drops, patient_search, sources
from splitledger.data.cache import Known
from splitledger.data.fingerprint import Fingerprint
from splitledger.data.manifest import Entry as Listed
from splitledger.data.manifest import Manifest
from splitledger.data.own_studies import OwnStudies
from splitledger.data.selection import Selection, mark_of_patient
from splitledger.data.sides import Past
from splitledger.data.sources import Listing
from splitledger.data.study import Study
from splitledger.errors import DroppedError, LostPartError, NewDropError
from splitledger.hospital import dropping, rewinds
from splitledger.hospital.node import Hospital
from splitledger.hospital.starts import checkpoint_in
from splitledger.hospital.store import REWINDS, REWOUND, STARTING_POINTS, OtherResultError
from splitledger.protocol.entries import Entry, Mark, Pause, Resume, Stop, encode
from splitledger.protocol.steps import digest
from tests.signing import secret_of, signing_by_hashes
from tests.simulation import machines
from tests.simulation.machines import Alliance, Machine
from tests.simulation.shape import Shape
from tests.simulation.world import World

SITE = "hospital-0"
_SECRET, _PLACES, _IN_A_BATCH = secret_of(SITE), 12, 2
_SCANS = Scans(folder="scans")
_LEASE_S, _PATIENCE_S = 2, 60


def _places_in(batch: int) -> np.ndarray:
    return (batch * _IN_A_BATCH + np.arange(_IN_A_BATCH)) % _PLACES


class _PutAwayError(Exception):
    """Ends a rebuild. The hospital has not finished, and only a `Join` decides its open steps."""


class _Studies(OwnStudies):
    """What a job makes of the folder, without a table or a scan."""

    is_in_a_pacs = False

    def __init__(self, past: Past, listing: Listing) -> None:
        self.selection, self.origin = Selection(past, NEWEST.arithmetic), "scans"
        files = {each.name: each.digest_file() for each in listing.studies}
        self.known = {name: Known(file, file, None, file, None) for name, file in files.items()}
        listed = {int(each.name): each for each in listing.studies}
        gone = self.selection.gone
        self.by_place = [None if at in gone else listed[at] for at in range(_PLACES)]
        self.training = [*filter(None, self.by_place)]

    def manifest(self, contents, earlier: Manifest | None) -> Manifest:
        def entry(study: Study, content: tuple[bytes, bytes]) -> Listed:
            rows = self.selection.marks_of_rows([study.name])
            patients = self.selection.patients_of(study, self.known)
            return Listed(rows, (study.digest_file(),), patients, *content)

        places = enumerate(self.by_place)
        training = [entry(e, contents[at]) if e else earlier.training[at] for at, e in places]
        return Manifest(training, [], frozenset(), ())

    def order(self) -> None:
        return None

    def delete_dropped_copies(self) -> None:
        pass


class DroppingSite(Machine):
    def __init__(self, alliance: Alliance, folder: Path) -> None:
        super().__init__(alliance, SITE, SITE)
        self.credentials = folder
        self.config = SimpleNamespace(credentials=str(folder), state=str(folder / "no state"))
        (folder / "secret").write_text(_SECRET.hex())
        self.ids = {place: f"P{place}" for place in range(_PLACES)}  # of the files that are there
        self.dropped: set[int] = set()  # the places of the patients who have opted out
        self.only_rebuilds = self._has_read_others = False
        self._read: dict[object, set[tuple]] = {}  # by each piece of work, until it was saved

    def listing(self) -> Listing:
        studies = [
            Study(str(place), np.zeros(1, np.float32), None, bytes, None, patient)._replace(
                digest_file=functools.partial(digest, bytes([place]))
            )
            for place, patient in self.ids.items()
        ]
        return Listing("scans", studies, [], None, rows={e.name: [e.name] for e in studies})

    def hospital(self, *given: object) -> SimpleNamespace:
        """Stands for `Hospital`, and does what `process.py` does around one."""
        return SimpleNamespace(run=functools.partial(self._take_part, *given))

    async def _take_part(self, name, run, job, terms, model, secret, voucher, ports, policy):
        fingerprint = self._opened()
        if count := rewinds.noted(self.config):
            await ports.records.write([(REWINDS, count, b"rewound")])
        await dropping.restore(self.config, ports.records)
        taking = dropping.Taking(self.config, ports.records, fingerprint, mock.Mock())
        ports = dataclasses.replace(
            ports,
            accept_studies=fingerprint.accept,
            take_drop=taking.take_all if taking.is_due else None,
            tally=taking.tally,
            drop_at=taking.at,
            unconfirmed=taking.unconfirmed,
            require_unchanged=fingerprint.require_unchanged,
            knows_its_studies=lambda: not self._has_read_others,
        )
        self._make_it_read(model, fingerprint)
        hospital = Hospital(name, run, job, terms, model, secret, voucher, ports, policy)
        if self.only_rebuilds:
            await hospital.rebuild()
            raise _PutAwayError
        await hospital.run()
        if taking.is_due:
            taking.take_all(hospital.state.batches)

    def _opened(self) -> Fingerprint:
        fixed = drops.fixed_in(self.credentials)
        fixed = fixed._replace(keeps_pending=drops.pending_in(fixed) <= self.ids.keys())
        past = Past(secret=_SECRET, fixed=fixed)
        if {*range(_PLACES)} - Selection(past, NEWEST.arithmetic).gone - self.ids.keys():
            raise DroppedError("a study that the job needs has been deleted")
        studies = _Studies(past, self.listing())
        in_turn = SimpleNamespace(places_in=_places_in)
        return Fingerprint(self.credentials / "studies", studies, _SECRET, lambda _: in_turn, fixed)

    def _make_it_read(self, model, fingerprint: Fingerprint) -> None:
        begin, begin_settling, replay = model.begin, model.begin_settling, self._oracle.replay

        def spoilt(work: object, batches: list[int], is_saved: bool) -> bytes:
            stand_ins = fingerprint._stand_ins
            read = tuple(p for b in batches for p in stand_ins.places_read(b, _places_in(b)))
            if not all(at in self.ids and fingerprint.own.by_place[at] for at in read):
                raise DroppedError("it has read a study that is gone")
            if not is_saved:
                is_left_out = self.dropped.isdisjoint(read)
                self._world.require(is_left_out, "drops: new work reads a dropped patient")
                earlier = self._read.get(work, set()) if isinstance(work, bytes) else set()
                self._read[work] = earlier | {read}  # two snapshots may have the same weights
            self._has_read_others |= (is_other := read not in self._read[work])
            return b"other studies" * is_other

        def begin_reading(state: bytes, batch: int):
            is_saved = batch not in replay.sites[SITE].untrained
            return begin(state + spoilt(batch, [batch], is_saved), batch)

        def settle_reading(state: bytes, batches: list[int], fits: bool):
            markers = [each for each in replay.markers if each.states[SITE] == state]
            is_filed = all(SITE in each.parts for each in markers)
            is_again = is_filed or (
                any(SITE in each.parts for each in markers) and not self._has_joined
            )
            return begin_settling(state + spoilt(state, batches, is_again), batches, fits)

        model.begin, model.begin_settling = begin_reading, settle_reading

    @property
    def _has_joined(self) -> bool:
        return self._oracle.replay.sites[SITE].cursor[0] > self._incarnation

    def start(self) -> None:
        self._incarnation = self._oracle.replay.sites[SITE].cursor[0]
        super().start()

    def _stopped_by(self, cause: BaseException) -> None:
        if isinstance(cause, DroppedError | LostPartError | OtherResultError):
            self._world.require(False, f"drops: {SITE} has lost its model: {cause!r}")
        elif isinstance(cause, _PutAwayError):
            self._end_process()
        elif isinstance(cause, NewDropError):
            self.restart()
        else:
            super()._stopped_by(cause)

    def restart(self, disk: list[dict] | None = None) -> None:
        self.go_down(power=self._world.chance.random() < 0.3)
        if disk is not None:
            self.disk.restore(disk)
        self.come_up()

    def become(self, later: "DroppingSite", snapshot: int | None) -> None:
        """Takes the kit of the time that the servers have lost, and does what `rewind` does."""
        shutil.copytree(later.credentials, self.credentials, dirs_exist_ok=True)
        self.ids, self.dropped, self.open_steps = later.ids, later.dropped, b""
        records, settlements, parts = later.disk.image()
        rows = {key: row for key, row in records.items() if key[0] in STARTING_POINTS}
        starts = sorted({*rows.values()}, key=lambda row: (-checkpoint_in(row).heard, row))
        rows = {(REWOUND, number): row for number, row in enumerate(starts)}
        kept = range(snapshot + 1) if ("snapshots", snapshot) in records else ()
        for number in kept:
            rows["checkpoint", 0] = rows["snapshots", number] = records["snapshots", number]
        files = ({n: each[n] for n in kept if n in each} for each in (settlements, parts))
        rewinds.note(self.config, 1)
        self.disk.restore([rows, *files])
        self.mirror.restore([{}, {}, {}])


class Story:
    def __init__(self, world: World, folder: Path) -> None:
        self.world, self._chance = world, (chance := world.chance)
        self.is_restored, self._is_faulty = chance.random() < 0.5, chance.random() < 0.2
        has_mirror = chance.random() < 0.4
        self._prunes = has_mirror and chance.random() < 0.7
        job = Job(
            studies=(3_200_000,),
            data=Data(findings=("mass",)),
            trunk_servers=3,
            in_flight=chance.choice([1, 2, 4]),
            lease_s=_LEASE_S,
            training=Training(round_steps=chance.choice([1, 3]), check_every_pass=self._is_faulty),
            disks=Disks(history_mib=1) if self._prunes else Disks(),
        )
        constants = {"hospital.mirror.MIRROR_EVERY_S": 0.3, "trunk.aggregation.pruning.LOOK_S": 0.3}
        constants["hospital.store.CHECKPOINT_FACTS"] = chance.choice([1, 5, 32])
        for module in "trunk.aggregation.rounds", "protocol.rounds":
            constants[f"{module}.CHECKPOINT_ROUNDS"] = 1 if self._prunes else 3
        mirrors = (SITE,) * has_mirror
        shape = Shape(job, 4, 0.002, 0.004, 0.04, 0, 0, None, constants, mirrors=mirrors)
        self.alliance = alliance = Alliance(world, shape)
        alliance.oracle.disks[SITE].clear()
        alliance.oracle.mirrors.clear()
        alliance.hospitals = [site := DroppingSite(alliance, Path(tempfile.mkdtemp(dir=folder)))]
        self.site, self._replay = site, alliance.oracle.replay
        self._old_disk: list[dict] = [{}, {}, {}]
        self._backed_up: int | None = None  # the snapshot

    def play(self, *acts: Callable[[], Awaitable[None]]) -> "Story":
        async def in_turn() -> None:
            for act in acts:
                await act()

        with self._staged():
            told = self.alliance.spawn("operator").create_task(in_turn())
            self.world.run(is_over=told.done)
            if told.done():
                told.result()
        return self

    @contextlib.contextmanager
    def _staged(self) -> Iterator[None]:
        listed = mock.patch.object(sources, "list_folder", lambda *_: self.site.listing())
        own = mock.patch.object(machines, "Hospital", self.site.hospital)
        with self.alliance.shape.constants_set(), signing_by_hashes(), listed, own:
            try:
                yield
            finally:
                self.alliance.end()

    async def _until(self, holds: Callable[[], object], what: str) -> None:
        """The site deletes what it may at once, and so before any fault that follows."""
        since_s = self.world.now_s
        while not holds():
            self.world.require(self.world.now_s < since_s + _PATIENCE_S, what)
            await asyncio.sleep(0.05)
            site = self.site
            if site.dropped & site.ids.keys() and not dropping.is_due(site.credentials):
                site.ids = {at: each for at, each in site.ids.items() if at not in site.dropped}
                self.world.seen["dropped patient's files deleted"] += 1

    async def _until_deleted(self) -> None:
        site = self.site
        await self._until(lambda: site.dropped.isdisjoint(site.ids), "drops: the files must stay")

    async def _pass(self, seconds: float) -> None:
        until_s = self.world.now_s + seconds
        await self._until(lambda: self.world.now_s > until_s, "")

    async def _order(self, entry: Entry, is_done: Callable[[], object]) -> None:
        while not is_done():
            self.alliance.log.land(encode(entry))
            await self._pass(0.05)

    # The acts.

    async def begin(self) -> None:
        for machine in *self.alliance.servers, self.site:
            machine.start()
        if self._is_faulty:
            self._chance.choice(self.alliance.servers).err_now_and_then()
        await self._until(lambda: self._replay.steps, "progress: no step is saved")

    async def rage(self) -> None:
        faults = [self.drop, self.drop, self.correct_an_id, self.kill, self.lose_the_disk]
        faults += [self.find_an_old_disk, self.snapshot, self.snapshot, self.pause, self.put_away]
        faults += [self.drop_in_a_rebuild, self.merge_in_a_rebuild]
        for fault in self._chance.choices(faults, k=self._chance.randint(1, 5)):
            self.world.note("NEMESIS", fault.__name__)
            self.world.seen[f"beside drops: {fault.__name__}"] += 1
            await fault()
            await self._pass(self._chance.choice([0, 0.1, 0.4, 1]))

    async def back_up(self) -> None:
        """As the runbook says, but steps may still be in flight at the snapshot."""
        await self._hold()
        self._backed_up = await self._whole_snapshot()
        await self._pass(_LEASE_S + 1)

    async def _hold(self) -> None:
        replay = self._replay
        await self._order(Pause(replay.pauses), lambda: replay.saved_in_pause is not None)

    async def _whole_snapshot(self) -> int:
        replay, number = self._replay, await self.snapshot()
        await self._until(lambda: replay.is_complete(replay.markers[-1]), "drops: no snapshot")
        return number

    async def resume(self) -> None:
        replay = self._replay
        await self._order(Resume(replay.pauses - 1), lambda: replay.saved_in_pause is None)

    async def settle_down(self, steps: int = 1) -> None:
        await self.resume()
        saved = len(self._replay.steps) + steps - 1
        await self._until(lambda: len(self._replay.steps) > saved, "drops: it does not train on")

    async def restore(self, later: "Story") -> None:
        self.world.seen["servers restored beside drops"] += 1
        self.site.go_down(power=False)
        names_it = self._prunes or self._chance.random() < 0.6
        self.site.become(later.site, self._backed_up if names_it else None)
        self._old_disk = [{}, {}, {}]
        self.site.come_up()
        if self._prunes:  # as `rewind` itself writes the mirror again
            await self.settle_down()
            await self._pass(1)

    async def end(self) -> None:
        site, replay = self.site, self._replay
        await self._order(Stop(), lambda: replay.is_stopped)
        for fault in self.lose_the_disk, self.drop, self.lose_the_disk, None:
            await self._until(lambda: site.has_finished, "drops: it does not finish")
            await self._until_deleted()
            await (fault() if fault else asyncio.sleep(0))
        for number, marker in enumerate(replay.markers):
            held = site.disk.parts.visible.get(number), site.disk.settlements.visible.get(number)
            is_whole = held == (marker.states[SITE], marker.settlements[SITE])
            self.world.require(is_whole, f"drops: {SITE} has lost snapshot {number}")

    # What may happen meanwhile.

    async def drop(self, place: int | None = None) -> None:
        site = self.site
        if len(site.dropped) > _PLACES // 2:
            return
        given = site.ids[self._chance.choice([*site.ids]) if place is None else place]
        self._last_dropped = given
        site.dropped |= {at for at, each in site.ids.items() if each == given}
        patients, fixed = {mark_of_patient(_SECRET, given): given}, drops.fixed_in(site.credentials)
        found = patient_search.find_scans(_SCANS, SITE, [fixed.manifest], _SECRET, patients)
        drops.add(site.credentials, patients.keys() - fixed.patients, found.scans)
        site.restart()

    async def correct_an_id(self, merges: bool = False) -> None:
        """To a new one, or to that of a patient who has been dropped. That patient opts out."""
        site = self.site
        if len(site.dropped) <= _PLACES // 2:
            place = self._chance.choice(sorted(site.ids.keys() - site.dropped))
            site.ids[place] = self._last_dropped if merges else f"Q{place}"
            await self.drop(place)

    async def drop_in_a_rebuild(self) -> None:
        """The last checkpoint that the rebuild passes has every step, but not the settlement."""
        await self._hold()
        await self._pass(0.5)
        await self._whole_snapshot()
        await self.lose_the_disk()
        await self.drop()
        await self._until_deleted()
        await self.lose_the_disk()

    async def merge_in_a_rebuild(self) -> None:
        """The rebuild passes a `Join` with that patient, and then steps that read the study."""
        await self.drop()
        await self._until_deleted()
        await self.kill()
        await self.settle_down(steps=_PLACES // _IN_A_BATCH)
        await self.correct_an_id(merges=True)
        await self.lose_the_disk()

    async def kill(self) -> None:
        self._old_disk = self.site.disk.image()
        self.site.restart()

    async def lose_the_disk(self) -> None:
        self.site.restart([{}, {}, {}])

    async def find_an_old_disk(self) -> None:
        self.site.restart(self._old_disk)

    async def snapshot(self) -> int:
        number = len(markers := self._replay.markers)
        await self._order(Mark(number), lambda: len(markers) > number)
        return number

    async def pause(self) -> None:
        """Or resume."""
        await (self._hold() if self._replay.saved_in_pause is None else self.resume())

    async def put_away(self) -> None:
        """As if the job had failed: the hospital does not join again until it is retried."""
        site = self.site
        site.go_down(power=False)
        await self._pass(2 * _LEASE_S)
        site.only_rebuilds = True
        site.come_up()
        for fault in self.drop, self.lose_the_disk:
            await fault()
            await self._until(lambda: site.has_finished, "drops: it does not catch up")
            await self._until_deleted()
        site.only_rebuilds = False
        site.restart()


def tell(seed: int, tracing: bool) -> World:
    """Plays one seed, and returns the world in which it has failed or ended."""
    with tempfile.TemporaryDirectory() as folder, mock.patch("os.fsync"):
        first = Story(World(seed, tracing), Path(folder))
        if not first.is_restored:
            return first.play(first.begin, first.rage, first.rage, first.end).world
        lost = (first.resume, first.rage) if seed % 3 else (first.drop, first.rage)
        if first.play(
            first.begin, first.rage, first.back_up, *lost, first.settle_down
        ).world.failure:
            return first.world
        again = Story(World(seed, tracing), Path(folder))
        restore = functools.partial(again.restore, first)
        return again.play(
            again.begin, again.rage, again.back_up, restore, again.rage, again.end
        ).world
