"""A hospital that has left a job keeps its sealed model, from which a later job starts."""

import asyncio
import contextlib
import dataclasses
import shutil
import tempfile
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.config.folder import RunFolder
from splitledger.config.policy import Policy
from splitledger.data import sides
from splitledger.errors import BadInputError, FatalError
from splitledger.hospital.state import HospitalState
from splitledger.identity.credentials import Credentials
from splitledger.jobs import commands, consent
from splitledger.jobs.commands import approve
from splitledger.jobs.folders import folder_of, mirror_of
from splitledger.protocol.accounts import Batches
from splitledger.protocol.entries import Saved, encode
from splitledger.protocol.messages import Recompute
from splitledger.protocol.ports import DeclinedError
from splitledger.protocol.queue import Queued
from splitledger.protocol.snapshots import Snapshot
from splitledger.storage.files import make_folder, part_path, settlement_path
from splitledger.storage.mirror import MirrorFolder
from splitledger.trunk.passes.serving import Passes
from tests.clusters import splitledger, wait_until
from tests.installation.lonely import (
    SITE,
    Lonelies,
    Lonely,
    alliance,
    lonely,
    node,
    played,
)
from tests.installation.served import Served
from tests.installation.test_heirs import JOB_RECORDS, heir_of, inherits, site_of

__all__ = ["alliance", "lonely", "node"]  # fixtures


def test_a_retired_hospital_needs_only_its_credentials_for_the_next_job(tmp_path: Path) -> None:
    endless = "studies = { charite = 64000, mercy = 64000 }", "epochs = 100"
    with Served(tmp_path, *endless, "trunk_servers = 2") as kits:
        mercy = RunFolder(kits.kit("mercy"))
        history = mercy.history("mercy")
        kits.serve()
        wait_until(lambda: history.exists() and '"saved"' in history.read_text())
        splitledger("snapshot", kits.root)
        saved = history.read_text().count('"saved"')
        wait_until(lambda: history.read_text().count('"saved"') > saved + 8)
        splitledger("retire", kits.root, "mercy")
        splitledger("stop", kits.root)
        kits.until("first", "finished")
        wait_until(lambda: any(mercy.credentials("mercy").glob("*.model-0")))
        backup = shutil.copytree(mercy.credentials("mercy"), tmp_path / "backup")
        paths = (path_of(mercy.state("mercy"), 0) for path_of in (part_path, settlement_path))
        firsts = {path: path.read_bytes() for path in paths}
        submitted = history.read_text().count('"submitted"')

        start = '[start]\nrun = "first"\nsnapshot = 0'
        two = "studies = { charite = 64, mercy = 64 }"
        kits.submit("heir", two, start, approved_by=("charite", "mercy"))
        kits.until("heir", "finished")
        part = part_path(RunFolder(kits.folder("heir", "mercy")).state("mercy"), 0)
        model = part.read_bytes()

        kits.kill("mercy")
        for folder in mercy.root / "nodes", mercy.root / "jobs", mercy.credentials("mercy"):
            shutil.rmtree(folder)
        shutil.copytree(backup, mercy.credentials("mercy"))
        kits.serve("mercy")
        wait_until(part.exists)
        assert part.read_bytes() == model
        wait_until(lambda: all(map(Path.exists, firsts)))  # which the servers help it to rebuild
        assert firsts == {path: path.read_bytes() for path in firsts}
        assert history.read_text().count('"submitted"') == submitted


async def heir_of_a_job_that_it_left(node: Lonely, has_declined: bool) -> Queued:
    first = await node.hears_it_end(node.first, "", ())
    if has_declined:
        await node.answers(first, "declined")
    return await heir_of(node, node.first)


def trains(node: Lonely) -> Path:
    """Gives the hospital a part and a record of the first job. Returns where its model belongs."""
    make_folder((part := part_path(node.state, 0)).parent)
    part.write_bytes(b"part")
    sides.own_path(node.copy.credentials.folder).write_bytes(JOB_RECORDS["studies.sides"])
    return node.copy.credentials.folder / f"{node.first}.model-0"


def loses_the_first_job(node: Lonely) -> None:
    shutil.rmtree(node.state)
    sides.own_path(node.copy.credentials.folder).unlink()


async def assert_starts(node: Lonely, heir: Queued) -> None:
    assert await inherits(site := site_of(node), heir) == "" and not site._lacking
    own = Credentials(folder_of(node.copy, heir).credentials(SITE))
    record = sides.decoded(Path(), JOB_RECORDS["studies.sides"]).keyed(own.secret())
    assert own.starting_weights() == b"part"
    assert sides.past_in(own.folder).inherited.keyed(own.secret()) == record


@pytest.mark.parametrize("has_declined", [False, True])
@pytest.mark.parametrize("damaged", [0, 1])
def test_either_copy_of_a_model_is_enough_and_mends_the_other(
    node: Lonely, has_declined: bool, damaged: int
) -> None:
    @played
    async def _() -> None:
        heir = await heir_of_a_job_that_it_left(node, has_declined)
        copies = trains(node), Path(node.copy.config.mirror, f"{node.first}.{SITE}", "model-0")
        await site_of(node)._seal_models()
        sealed = copies[0].read_bytes()
        assert sealed == copies[1].read_bytes()
        loses_the_first_job(node)
        copies[damaged].write_bytes(sealed.replace(b"part", b"pert"))
        await assert_starts(node, heir)
        await site_of(node)._seal_models()
        assert copies[damaged].read_bytes() == sealed


def test_a_model_is_sealed_while_the_mirror_is_away(node: Lonely) -> None:
    @played
    async def _() -> None:
        heir = await heir_of_a_job_that_it_left(node, has_declined=False)
        shutil.rmtree(node.copy.config.mirror)
        trains(node)
        await site_of(node)._seal_models()
        loses_the_first_job(node)
        await assert_starts(node, heir)


def test_a_model_that_was_never_sealed_is_made_from_the_mirror(node: Lonely) -> None:
    @played
    async def _() -> None:
        heir = await heir_of_a_job_that_it_left(node, has_declined=True)
        files, seals = mirror_of(node.copy, node.copy.config)
        await files.names()
        checkpoint = encode(HospitalState(Batches(2), [b"part"], b""))
        for name, data in (
            ("snapshot-0", checkpoint),
            ("studies.sides", JOB_RECORDS["studies.sides"]),
        ):
            await files.write(name, seals.on(name, data) + data)
        await assert_starts(node, heir)


def test_the_copies_of_an_earlier_release_are_sealed_even_after_a_kill(lonely: Lonelies) -> None:
    @played
    async def _() -> None:
        heir = await heir_of_a_job_that_it_left(node := lonely(SITE), has_declined=False)
        folder = node.copy.credentials.folder
        spares = {"start.safetensors": b"part", "start.sides": JOB_RECORDS["studies.sides"]}
        for name, content in spares.items():
            (folder / f"{heir.run}.{name}").write_bytes(content)
        rename = Path.replace

        def die_at_the_model(draft: Path, path: Path) -> Path:
            if path.suffix == ".model-0":
                raise EOFError
            return rename(draft, path)

        with mock.patch.object(Path, "replace", die_at_the_model), pytest.raises(EOFError):
            await site_of(node)._seal_models()
        await site_of(node)._seal_models()
        for name in spares:
            (folder / f"{heir.run}.{name}").unlink()
        await assert_starts(node, heir)


@pytest.mark.parametrize("has", ["a mirror", "a backup"])
def test_a_site_needs_a_second_copy_to_approve_a_job_that_starts_from_its_model(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch, has: str
) -> None:
    monkeypatch.setattr(commands, "_catch_up", mock.AsyncMock())
    monkeypatch.setattr(commands, "say", mock.AsyncMock())
    monkeypatch.setattr(Credentials, "is_of_a_trial", lambda _: False)

    @played
    async def _() -> None:
        approved = await heir_of_a_job_that_it_left(node := lonely(SITE), has_declined=True)
        plan, copy = replace(approved.plan, name="another"), node.copy
        heir = await node.hears_of(plan)
        policy = Policy(answer_automatically=True, allow_unprotected_labels=True)
        monkeypatch.setattr(commands, "policy_of", lambda _: policy)
        assert not consent.may_approve(copy, heir, policy)
        with pytest.raises(BadInputError, match="set `mirror`"):
            await commands.approve(copy, "another", None)
        if has == "a mirror":
            for mirror in copy.node_file.parent, "/mnt/not-mounted":
                copy.config = replace(copy.config, mirror=str(mirror))
                with pytest.raises(BadInputError, match="on the state folder's disk, or cannot"):
                    await commands.approve(copy, "another", None)
                assert not consent.may_approve(copy, heir, policy)
            with tempfile.TemporaryDirectory(dir="/dev/shm") as apart:
                copy.config = replace(copy.config, mirror=apart)
                await commands.look_for_mirror(copy)
                shutil.rmtree(apart)
                with pytest.raises(BadInputError, match="or cannot be reached"):
                    await commands.approve(copy, "another", None)
                assert not consent.may_approve(copy, heir, policy)
                await asyncio.to_thread(Path(apart).mkdir)
                await commands.approve(copy, "another", None)
        else:
            policy = replace(policy, has_backup=True)
            with pytest.raises(FatalError, match="a backup would lack that model"):
                await commands.approve(copy, "another", None)
            assert not copy.job(heir.run).is_approved_by(SITE)
            trains(node)
        assert consent.may_approve(copy, heir, policy)
        assert (await commands.approve(copy, "another", None)).is_approved_by(SITE)
        if has == "a backup":  # which is all that is left, although `serve` has never run
            loses_the_first_job(node)
            await assert_starts(node, copy.job(heir.run))


@pytest.mark.parametrize("is_automatic", [False, True])
def test_a_new_mirror_has_the_model_before_an_approval_counts(
    lonely: Lonelies, monkeypatch: pytest.MonkeyPatch, is_automatic: bool
) -> None:
    """The hospital has just named it, and its `serve` has yet to write anything there."""
    monkeypatch.setattr(commands, "_catch_up", mock.AsyncMock())
    monkeypatch.setattr(commands, "say", mock.AsyncMock())
    monkeypatch.setattr(Credentials, "is_of_a_trial", lambda _: False)
    policy = Policy(answer_automatically=True, allow_unprotected_labels=True)
    for module in "commands", "site":
        monkeypatch.setattr(f"splitledger.jobs.{module}.policy_of", lambda _: policy)

    @played
    async def _() -> None:
        approved = await heir_of_a_job_that_it_left(node := lonely(SITE), has_declined=True)
        heir, copy = await node.hears_of(replace(approved.plan, name="another")), node.copy
        sealed = trains(node)

        async def approves() -> bool:
            with contextlib.suppress(BadInputError):
                await (site_of(node)._answer() if is_automatic else approve(copy, "another", None))
            return copy.job(heir.run).is_approved_by(SITE)

        with tempfile.TemporaryDirectory(dir="/dev/shm") as apart:
            copy.config = replace(copy.config, mirror=apart)
            await commands.look_for_mirror(copy)
            with mock.patch.object(MirrorFolder, "write", side_effect=OSError("it is full")):
                assert not await approves()
            assert await approves()
            loses_the_first_job(node)
            sealed.unlink()
            await assert_starts(node, copy.job(heir.run))


@pytest.mark.parametrize("backward", [False, True])
@pytest.mark.parametrize("version", [3, 5, 9])
def test_a_retired_hospital_gets_only_the_passes_that_it_has_had(version, backward) -> None:
    own, later = Snapshot(1, False, 5, [], settlements={"mercy": b"s"}), Snapshot(2, True, 9, [])
    state = mock.Mock(retired=["mercy"], batch_size=32, snapshots=[own, later])
    feed = [mock.Mock(fact=mock.Mock(Saved, save=mock.Mock(version=3)))]
    log = mock.Mock(state=state, feed=lambda _, start, most: feed[start : start + most])
    parts = {field.name: mock.Mock() for field in dataclasses.fields(Passes)}
    passes = Passes(**parts | {"_log": log})
    passes._require_caught_up = mock.AsyncMock(side_effect=DeclinedError("not-ready"))
    has_had = (version, backward) in [(3, True), (5, False)]
    with pytest.raises(DeclinedError, match="not-ready" if has_had else "fenced"):
        asyncio.run(passes.recompute(mock.Mock(peer="mercy"), Recompute(version, 32, backward)))
