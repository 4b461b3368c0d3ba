"""Who gets a certificate without a person, and what a thief of a key brings about."""

import asyncio
import datetime
import os
import shutil
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from splitledger.config.folder import RunFolder
from splitledger.config.job import Job
from splitledger.console.certificates import certificate_warnings, exposition
from splitledger.identity.authorities import Authorities
from splitledger.identity.certificates import Certificate, utc_now
from splitledger.identity.credentials import Credentials, read_key
from splitledger.identity.renewals import is_well_formed, point_of, request_renewal, take_renewal
from splitledger.identity.revocations import Revocations
from splitledger.jobs.renewing import Renewals, settle, why_it_has_left
from splitledger.protocol.alliance import Alliance
from splitledger.protocol.entries import encode
from splitledger.protocol.messages import AskRenewal, SwapRenewals, SwapRevoked
from splitledger.protocol.notices import Close
from splitledger.protocol.ports import DeclinedError
from splitledger.protocol.queue import Queued
from splitledger.transport.renewals import RenewalRelay
from tests.alliance.kits import days_ago

SITE = "hospital-0"


class Scene:
    """An operator's folder, and one server between it and the nodes."""

    def __init__(self, home: Path) -> None:
        self.home, self.folder = home, RunFolder(home / "alliance")
        self.authorities = Authorities.found(self.folder.authorities)
        self.operator = self.authorities.issue("operator", home / "operator")
        self.queue = Alliance("0" * 8, Job(studies=(8, 8), trunk_servers=2), (b"", b""))
        self.logs: dict[str, set[str]] = {"0" * 8: set()}
        self.restart_the_server()

    def restart_the_server(self) -> None:
        self.revocations = Revocations(self.operator, lambda: None)
        self.relay = RenewalRelay(self.operator, self.revocations)

    def enrol(self, name: str = SITE, age_days: float = 800, hosts: tuple = ()) -> Credentials:
        with days_ago(age_days):
            return self.authorities.issue(name, self.home / name, hosts)

    def copy_of(self, own: Credentials) -> Credentials:
        return Credentials(Path(shutil.copytree(own.folder, self.home / os.urandom(4).hex())))

    def ask(self, own: Credentials) -> Certificate | None:
        asker = Certificate.read(own.certificate)
        self.revocations.shown[asker.serial], request = asker, request_renewal(own, asker)
        return take_renewal(own, request, self.relay.hold(asker, request).certificate)

    def sign(self, revoked: frozenset[int] = frozenset()) -> Renewals:
        held = self.relay.swap(SwapRenewals([]))
        done = settle(self.authorities, self.operator, [held], {*revoked}, self.queue, self.logs)
        self.relay.swap(SwapRenewals([each.der for each in self.authorities.awaited_renewals()]))
        return done

    def renew(self, own: Credentials) -> Certificate | None:
        self.ask(own)
        self.sign()
        return self.ask(own)

    def metric(self, kind: str, name: str = SITE) -> float:
        lines = exposition(self.folder).decode().splitlines()
        [line] = (each for each in lines if f'certificate_{kind}{{node="{name}"}}' in each)
        return float(line.split()[-1])


@pytest.fixture
def scene(tmp_path: Path) -> Scene:
    return Scene(tmp_path)


@pytest.mark.parametrize("name", [SITE, "trunk-0", "ledger-0", "operator-ann"])
def test_each_role_gets_a_like_certificate_for_a_new_key(scene, name) -> None:
    own = scene.enrol(name, hosts=("192.0.2.1",))
    old = Certificate.read(own.certificate)
    new = scene.renew(own)
    assert new == own.require_valid(name) and new.key != old.key and not new.is_due
    assert (new.hosts, new.enrolled) == (old.hosts, old.signed_at)
    assert abs(new.life - old.life) < datetime.timedelta(seconds=3) and len(new.der) <= 1024
    assert not [*own.folder.glob("next-key*")]


def test_a_request_has_only_public_things_and_is_the_same_after_a_restart(scene) -> None:
    own = scene.enrol()
    asker = Certificate.read(own.certificate)
    first, again = request_renewal(own, asker), request_renewal(Credentials(own.folder), asker)
    assert first.key == again.key == point_of(read_key(own.renewal_key(asker)).public_key())
    for path in own.key, own.renewal_key(asker):
        assert read_key(path).private_numbers().private_value.to_bytes(32) not in encode(first)
    assert is_well_formed(first) and not is_well_formed(replace(first, key=b"a name".ljust(65)))


def test_signing_twice_and_a_server_that_forgets_make_one_certificate(scene) -> None:
    scene.ask(own := scene.enrol())
    [signed] = scene.sign().signed
    scene.restart_the_server()
    assert not scene.ask(own)
    assert scene.sign() == Renewals()
    assert scene.ask(own) == signed
    assert scene.sign() == Renewals() and not scene.authorities.is_disputed(SITE)


def test_an_installation_that_is_cut_short_is_finished_at_the_next_start(scene) -> None:
    scene.ask(own := scene.enrol())
    [signed] = scene.sign().signed
    real = Path.replace

    def fail_for_the_key(path: Path, target: Path) -> Path:
        if target == own.key:
            raise OSError("power cut")
        return real(path, target)

    with mock.patch.object(Path, "replace", fail_for_the_key), pytest.raises(OSError, match="cut"):
        scene.ask(own)
    assert own.require_valid(SITE) == signed and read_key(own.key).public_key() == signed.key


def test_nothing_is_signed_early_late_or_beyond_the_alliances_limit(scene) -> None:
    assert not scene.renew(scene.enrol("hospital-1", age_days=700))
    assert not scene.renew(scene.enrol("hospital-2", age_days=826))
    scene.authorities.allow_renewals(799)
    scene.ask(scene.enrol())
    assert "renew_for_days" in scene.sign().refused[SITE]


def test_a_line_of_renewals_ends_by_itself(scene) -> None:
    own, renewed = scene.enrol(age_days=3 * 750), []
    for age_days in 2 * 750, 750, 0:
        with days_ago(age_days):
            renewed.append(bool(scene.renew(own)))
    assert renewed == [True, True, False]


@pytest.mark.parametrize("known_to", ["the folder", "only the servers"])
def test_a_revoked_node_is_not_renewed_though_its_request_was_left_before(scene, known_to) -> None:
    scene.ask(scene.enrol())
    [old] = scene.authorities.issued(SITE)
    if known_to == "the folder":
        scene.authorities.revoke(SITE, [old])
    assert not scene.sign(frozenset([old.serial] * (known_to != "the folder"))).signed


def test_a_retired_node_is_not_renewed_nor_one_that_may_be(scene) -> None:
    for name in SITE, "hospital-1", "trunk-0", "trunk-1":
        scene.ask(scene.enrol(name))
    scene.queue.gone.add("trunk-0")
    scene.logs = {"0" * 8: {SITE, "trunk-1"}}
    done = scene.sign()
    assert [each.name for each in done.signed] == ["hospital-1"]
    assert done.refused.keys() == {SITE, "trunk-0", "trunk-1"}
    assert "can say" in why_it_has_left(SITE, scene.queue, {})


@pytest.mark.parametrize("how", ["declined", "left_out"])
def test_a_withdrawal_is_no_retirement_and_undoes_none(scene, how: str) -> None:
    queue, job = scene.queue, scene.queue.first
    setattr(job, how, {SITE: 1} if isinstance(getattr(job, how), dict) else {SITE})
    assert not why_it_has_left(SITE, queue, {job.run: {SITE}})
    job.retired = frozenset([SITE])
    assert "retired" in why_it_has_left(SITE, queue, {job.run: {SITE}})


def test_the_last_job_in_which_a_hospital_took_part_decides(scene) -> None:
    queue, first = scene.queue, scene.queue.first
    first.turns, first.ended = (
        [],
        Close(first.run, 0, "", ("hospital-1",), True, (SITE, "hospital-1")),
    )
    # A job that a hospital has declined retires it too, and says nothing of the alliance.
    later = Queued("1" * 12, first.job, first.plan, place=1, retired=frozenset(["hospital-1"]))
    queue.jobs.append(later)
    assert "retired" in why_it_has_left(SITE, queue, {})
    assert not why_it_has_left("hospital-1", queue, {})
    later.had_a_turn.add(SITE)
    assert not why_it_has_left(SITE, queue, {})


@pytest.mark.parametrize("first", ["the thief", "the node", "both at once"])
def test_a_second_holder_of_a_key_is_noticed_and_ends_all_renewals(scene, first) -> None:
    thief = scene.copy_of(own := scene.enrol())
    winner, loser = (thief, own) if first == "the thief" else (own, thief)
    if first == "both at once":
        scene.ask(winner)
    else:
        assert scene.renew(winner) and not scene.metric("disputed")
    assert not scene.renew(loser) and scene.metric("disputed")
    assert "two holders" in "".join(certificate_warnings(scene.folder))
    scene.restart_the_server()
    with days_ago(-760 * (first != "both at once")):
        assert not scene.renew(winner)
    own.install(scene.authorities.sign(SITE, own.request(SITE)))
    assert scene.metric("disputed")
    scene.authorities.revoke(SITE, scene.authorities.superseded(SITE))
    assert not scene.renew(thief) and not scene.metric("disputed")
    with days_ago(-760):
        assert scene.renew(own)


def test_a_thief_cannot_crowd_the_nodes_request_out(scene) -> None:
    thieves = [scene.copy_of(own) for own in [scene.enrol()] * 5]
    assert scene.renew(thieves[0])
    for thief in thieves[1:]:
        scene.ask(thief)
    assert len(scene.relay.swap(SwapRenewals([])).requests) == 2
    assert not scene.sign().signed and scene.metric("disputed")


def test_a_persons_signature_ends_a_thiefs_line_and_an_old_request_is_no_dispute(scene) -> None:
    thief = scene.copy_of(own := scene.enrol())
    assert scene.renew(thief)
    own.install(scene.authorities.sign(SITE, own.request(SITE)))
    with days_ago(-760):
        assert not scene.renew(thief) and scene.renew(own)
    scene.ask(other := scene.enrol("hospital-1"))
    other.install(scene.authorities.sign("hospital-1", other.request("hospital-1")))
    assert scene.sign() == Renewals() and not scene.metric("disputed", "hospital-1")


def test_a_server_can_neither_ask_for_a_node_nor_give_it_another_certificate(scene) -> None:
    own, other = scene.enrol(), scene.enrol("trunk-0")
    asker, server = map(Certificate.read, (own.certificate, other.certificate))
    true, its = request_renewal(own, asker), request_renewal(other, server)
    forged = AskRenewal(true.serial, its.key, true.proof, its.next_proof)
    with pytest.raises(DeclinedError):
        scene.relay.hold(asker, forged)
    scene.revocations.shown[asker.serial] = asker
    held = replace(scene.relay.swap(SwapRenewals([])), requests=[forged, its])
    assert not settle(scene.authorities, own, [held], set(), scene.queue, scene.logs).signed
    stranger = Authorities.found(scene.home / "stranger")
    stranger.issue(SITE, scene.home / "strange")
    foreign = stranger.renew(asker, read_key(own.renewal_key(asker)).public_key())
    for answer in b"", b"junk", asker.der, server.der, foreign.der:
        assert not take_renewal(own, true, answer)
    assert own.require_valid(SITE) == asker


def test_an_old_copy_of_the_folder_learns_of_a_renewal_and_signs_no_second(scene) -> None:
    thief = scene.copy_of(own := scene.enrol())
    shutil.copytree(scene.folder.authorities, backup := scene.home / "backup")
    new = scene.renew(own)
    scene.revocations.shown[new.serial] = new
    shutil.rmtree(scene.folder.authorities)
    backup.rename(scene.folder.authorities)
    assert not scene.renew(thief) and scene.metric("disputed")
    assert scene.authorities.issued(SITE)[-1] == new


def test_an_expiry_is_told_until_a_server_has_been_shown_the_new_certificate(scene) -> None:
    scene.ask(own := scene.enrol(age_days=820))
    old, [new] = Certificate.read(own.certificate), scene.sign().signed
    assert scene.metric("expiry_timestamp_seconds") == old.expires.timestamp()
    assert old.expiry in "".join(certificate_warnings(scene.folder))
    scene.revocations.shown[new.serial] = new
    scene.sign()
    assert scene.metric("expiry_timestamp_seconds") == new.expires.timestamp()
    assert not [*certificate_warnings(scene.folder)]
    assert scene.metric("expiry_timestamp_seconds", "authorities") > utc_now().timestamp()
    (scene.folder.authorities / "issued" / f"{SITE}.0.pem").write_text("damaged")
    assert scene.metric("expiry_timestamp_seconds", "authorities") == 0


@pytest.mark.parametrize("how", ["relayed", "shown"])
def test_a_server_that_has_restarted_tells_revoke_of_a_renewal(scene, how: str) -> None:
    """It has passed the certificate on, or else has only met one that 0.5.0 passed on."""
    new, channel = scene.renew(scene.enrol("trunk-1")), mock.AsyncMock(peer="operator")
    if how == "relayed":
        asyncio.run(scene.relay.answer(channel, SwapRenewals([new.der])))
    else:
        scene.revocations.shown[new.serial] = new
        asyncio.run(scene.revocations.answer(mock.AsyncMock(peer=new.name), SwapRevoked(b"", b"")))
    scene.restart_the_server()
    asyncio.run(scene.revocations.answer(channel, scene.revocations.lists))
    assert channel.send.call_args.args[0].certificates == [new.der]
