"""What a hospital copies to its mirror and back, and what it then waives, in virtual time."""

import asyncio
from unittest import mock

import pytest

from splitledger.config.job import Disks, Job
from splitledger.config.timing import MIRROR_EVERY_S
from splitledger.errors import FatalError, StartAgainError
from splitledger.hospital.mirror import Mirror, Seals, has_finished_job
from splitledger.hospital.store import Store
from splitledger.system.concurrency import Signal, Waits
from tests.protocol.scripts import A
from tests.simulation.disk import Harm
from tests.trunk.lone import Lone, alone, started

PRUNING = Disks(history_mib=1)


class Share:
    def __init__(self) -> None:
        self.files: dict[str, bytes] = {}
        self.written: list[str] = []
        self.is_down = False
        self.visits = 0
        self.unreadable = set[str]()
        self.write_s = 0.0

    async def names(self) -> list[str]:
        self.visits += 1
        await asyncio.sleep(0.01)
        if self.is_down:
            raise OSError("the share is gone")
        return list(self.files)

    async def read(self, name: str) -> bytes:
        if name in self.unreadable:
            raise OSError("input/output error")
        return self.files[name]

    async def write(self, name: str, data: bytes) -> None:
        await asyncio.sleep(self.write_s)
        self.files[name] = data
        self.written.append(name)

    async def remove(self, name: str) -> None:
        del self.files[name]

    async def shares_the_state_disk(self) -> bool:
        return False


class Site:
    """One process of a hospital, which borrows the disk of a `Lone` server."""

    def __init__(self, machine: Lone, share: Share | None, disks: Disks = PRUNING) -> None:
        job, model = Job(studies=(640,), disks=disks), mock.Mock(initial_state=lambda: b"seed")
        self.store = Store(A, "run", job, model, b"secret", machine.records)
        self.home, self.waits = mock.AsyncMock(), Waits()
        ports = share, machine.records, machine.parts
        self.mirror = Mirror(A, "run", job, *ports, self.store, self.home, Signal(), self.waits)

    async def saves_a_step(self) -> None:
        state = self.store.state
        state.heard += 1
        state.batches.add(state.applied)
        if self.store.is_checkpoint_due:
            await self.store.checkpoint()

    @property
    def waived(self) -> list[int]:
        return [call.args[0].steps for call in self.home.waive.await_args_list]


async def mirrored(machine: Lone) -> tuple[Site, Share]:
    """Of four snapshots the last two have lost their checkpoints, and the last its part too."""
    site = Site(machine, share := Share())
    state = site.store.state
    state.heard, state.scored = 1, True
    state.parts = dict.fromkeys(range(4), site.store.digest(b"part"))
    for snapshot in 0, 1:
        await site.store.checkpoint(snapshot)
    await machine.parts.write(2, b"part")
    await machine.parts.write(3, b"spoilt")
    await site.mirror.finish()
    return site, share


@alone
async def test_each_copy_is_written_once_and_again_if_it_goes(machine: Lone) -> None:
    site, share = await mirrored(machine)
    all_four = ["snapshot-0", "snapshot-1", "part-2", "checkpoint-1"]
    for _ in range(4):
        await site.mirror.finish()
    assert share.written == list(share.files) == all_four
    del share.files["snapshot-1"]
    await site.mirror.finish()
    assert share.written == [*all_four, "snapshot-1"]


@alone
async def test_an_empty_disk_gets_back_its_checkpoint_and_its_snapshots(machine: Lone) -> None:
    _, share = await mirrored(machine)
    share.files["snapshot-1"] = b"rotten"
    with pytest.raises(StartAgainError):
        await Site(new := Lone(machine.process), share).mirror.consult()
    store = Site(new, share).store
    assert (store.state.heard, store.state.scored) == (1, False)
    assert [bool(store.checkpoint_at(snapshot)) for snapshot in range(3)] == [True, False, False]
    assert await new.parts.read(2) == b"part"


@alone
async def test_a_lost_snapshot_comes_back_before_anything_is_mirrored(machine: Lone) -> None:
    _, share = await mirrored(machine)
    machine.disk.records.visible["snapshots", 0] = Harm.GARBLED
    machine.parts.write = mock.AsyncMock()
    del share.files["checkpoint-1"], share.written[:]
    with pytest.raises(StartAgainError):
        await Site(machine, share).mirror.consult()
    assert Site(machine, share).store.checkpoint_at(0)
    assert not (share.written or machine.parts.write.called)


@alone
async def test_a_hospital_that_needs_its_mirror_waits_for_it(machine: Lone) -> None:
    await Site(machine, None).mirror.consult()
    (share := Share()).is_down = True
    consulting = await started(Site(machine, share).mirror.consult(), 2.5 * MIRROR_EVERY_S)
    assert not consulting.done() and share.visits == 3
    share.is_down = False
    await consulting


@alone
async def test_steps_are_waived_soon_but_only_once_the_mirror_has_them(machine: Lone) -> None:
    site = Site(machine, share := Share(), Disks(history_mib=1, prune_unmirrored=True))
    share.is_down = True
    await started(site.mirror.run())
    await started(site.mirror.keep_waiving())
    await site.saves_a_step()
    await site.store.checkpoint()
    await asyncio.sleep(3 * MIRROR_EVERY_S)
    assert not site.waived and "mirror" in site.waits.describe()
    share.is_down = False
    for waived in [1], [1, 2]:
        await asyncio.sleep(3 * MIRROR_EVERY_S)
        assert site.waived == waived and not site.waits.describe()
        await site.saves_a_step()
    assert share.visits <= 10


@alone
async def test_without_a_mirror_steps_are_waived_only_if_the_job_says_so(machine: Lone) -> None:
    for share, disks, waived in [
        (None, PRUNING, []),
        (None, Disks(history_mib=1, prune_unmirrored=True), [1]),
        (None, Disks(prune_unmirrored=True), [0]),  # as its consent to `prune`
        (Share(), PRUNING, [1]),
    ]:
        site = Site(Lone(machine.process), share, disks)
        await started(site.mirror.run())
        await started(site.mirror.keep_waiving(), 2 * MIRROR_EVERY_S)
        await site.saves_a_step()
        await asyncio.sleep(4 * MIRROR_EVERY_S)
        assert site.waived == waived


@alone
async def test_a_snapshot_is_waived_also_in_a_job_that_does_not_bound_its_history(
    machine: Lone,
) -> None:
    site = Site(machine, Share(), Disks())
    site.store.state.parts[2] = b"digest"
    await site.store.checkpoint(2)
    for _ in range(2):
        await site.mirror.finish()
        await site.mirror.waive_the_rest(mock.AsyncMock(return_value=1))
    assert [call.args[0].snapshots for call in site.home.waive.await_args_list] == [3]


@alone
async def test_a_snapshot_that_no_checkpoint_names_is_a_checkpoint_itself(machine: Lone) -> None:
    _, share = await mirrored(machine)
    del share.files["checkpoint-1"]
    with pytest.raises(StartAgainError):
        await Site(new := Lone(machine.process), share).mirror.consult()
    assert Site(new, share).store.state.heard == 1


@alone
async def test_a_file_that_cannot_be_read_holds_up_no_other(machine: Lone) -> None:
    """Nor is it taken for damaged: the hospital does not give up while it cannot read it."""
    _, share = await mirrored(machine)
    share.unreadable = {"snapshot-0"}
    with pytest.raises(StartAgainError):
        await asyncio.wait_for(Site(new := Lone(machine.process), share).mirror.consult(), 60)
    site = Site(new, share)
    assert site.store.state.heard == 1 and site.store.checkpoint_at(1)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(site.mirror.consult(), 60)


@alone
async def test_the_last_copy_to_a_slow_share_is_completed(machine: Lone) -> None:
    site, share = await mirrored(machine)
    share.files.clear()
    share.write_s = 1.5 * MIRROR_EVERY_S
    await site.mirror.finish()
    assert len(share.files) == 4


@alone
async def test_a_hospital_says_so_if_it_ends_without_its_last_copy(machine: Lone) -> None:
    site, share = await mirrored(machine)
    share.is_down = True
    with mock.patch("splitledger.hospital.mirror.log") as log:
        await site.mirror.finish()
    assert "may lack the final snapshot" in log.warning.call_args.args[0]


@alone
async def test_a_mirror_has_a_finished_job_only_once_it_knows_its_parts_are_filed(
    machine: Lone,
) -> None:
    site = Site(machine, share := Share())
    state, seals = site.store.state, Seals("run", A, site.store.digest)
    state.parts, state.versions, state.final_snapshot = {0: b"digest"}, {0: 7}, 0
    for state.heard, state.unfiled in (1, [0]), (2, []):
        await site.store.checkpoint(0)
        await site.mirror.finish()
        assert await has_finished_job(share, seals) == (not state.unfiled)


@alone
async def test_without_a_mirror_the_last_steps_are_waived_however_short_the_job(
    machine: Lone,
) -> None:
    site = Site(machine, None, Disks(history_mib=1, prune_unmirrored=True))
    await site.saves_a_step()
    await site.store.checkpoint()
    await site.mirror.waive_the_rest(mock.AsyncMock(return_value=1))
    assert site.waived == [1]


@alone
async def test_a_file_that_can_never_be_read_is_named_and_holds_up_no_copy(machine: Lone) -> None:
    """The state disk has lost its checkpoint at that snapshot, and has the only sound part."""
    _, share = await mirrored(machine)
    share.unreadable = {"snapshot-0"}
    machine.disk.records.visible["snapshots", 0] = Harm.GARBLED
    await machine.parts.write(0, b"part")
    site = Site(machine, share)
    consulting = await started(site.mirror.consult(), MIRROR_EVERY_S)
    assert "part-0" in share.files
    assert not consulting.done() and "delete the file snapshot-0" in site.waits.describe()
    del share.files["snapshot-0"]
    await consulting


@alone
async def test_an_old_snapshot_that_never_reads_does_not_keep_it_from_training(machine) -> None:
    _, share = await mirrored(machine)
    share.unreadable = {"snapshot-0"}
    machine.disk.records.visible["snapshots", 0] = Harm.GARBLED
    with (site := Site(machine, share)).store.rewound(0):  # as it tries to make that part again
        await asyncio.wait_for(site.mirror.consult(), 60)
    share.unreadable.clear()
    with pytest.raises(StartAgainError):
        await Site(machine, share).mirror.consult()
    assert Site(machine, share).store.checkpoint_at(0)


@alone
async def test_a_mirror_on_the_state_disk_does_not_make_it_wait_for_a_server(machine) -> None:
    site = Site(machine, share := Share())
    share.shares_the_state_disk = mock.AsyncMock(return_value=True)
    site.store.state.parts[0] = b"digest"
    await site.store.checkpoint(0)
    await site.mirror.finish()
    await asyncio.wait_for(site.mirror.waive_the_rest(asyncio.Event().wait), 60)


@alone
async def test_a_wrong_secret_leaves_no_mark_before_the_log_shows_it_up(machine: Lone) -> None:
    """The state folder was lost, and the feed has a snapshot before the hospital's first `Join`."""
    site = Site(machine, share := Share())
    share.files = dict.fromkeys(["snapshot-0", "checkpoint-9"], b"sealed with the right secret")
    site.store.state.heard, site.store.state.parts = 1, {0: site.store.digest(b"seed")}
    await site.store.checkpoint(0)
    await site.mirror.finish()
    assert not share.written
    restored = Store(A, "run", Job(studies=(640,)), mock.Mock(), b"right", machine.records)
    with pytest.raises(FatalError, match="delete that folder"):
        restored.require_own_state()


@alone
async def test_it_tells_of_a_mirror_that_it_gave_up_although_it_has_lost_its_disk(machine) -> None:
    site, share = await mirrored(machine)
    site.mirror.lost_parts = [3]
    await site.mirror.finish()
    await site.mirror.waive_the_rest(mock.AsyncMock(return_value=1))
    assert site.waived
    with pytest.raises(StartAgainError):
        await Site(new := Lone(machine.process), share).mirror.mend()
    telling = await started(Site(new, None).mirror.waive_the_rest(asyncio.Event().wait), 600)
    assert not telling.done()


@alone
async def test_steps_are_waived_in_any_job_as_the_hospital_may_be_away_at_a_prune(machine) -> None:
    site = Site(machine, Share(), Disks())
    await started(site.mirror.run())
    await started(site.mirror.keep_waiving())
    await site.saves_a_step()
    await site.store.checkpoint()
    await asyncio.sleep(8 * MIRROR_EVERY_S)
    assert site.waived == [1]


@alone
async def test_a_checkpoint_that_never_reads_is_kept_while_it_trains_on(machine: Lone) -> None:
    """That checkpoint, and the history since, are the only way to a part that it has lost."""
    before = Site(machine, share := Share())
    await before.saves_a_step()
    await before.store.checkpoint()
    await before.mirror.finish()
    share.unreadable = {"checkpoint-1"}
    (site := Site(machine, share)).store.state.parts[0] = b"digest"
    assert await asyncio.wait_for(site.mirror.checkpoint_before(0), 60) is None
    site.mirror.lost_parts, site.mirror.has_joined = [0], True
    for _ in range(2):
        await site.saves_a_step()
        await site.store.checkpoint()
        await site.mirror.finish()
    await site.mirror.waive_the_rest(mock.AsyncMock())
    assert [*share.files] == ["checkpoint-1", "checkpoint-3"] and not site.waived
    share.unreadable.clear()
    assert (await Site(machine, share).mirror.checkpoint_before(0)).heard == 1
