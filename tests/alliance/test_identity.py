"""Who is let in, and as whom, at the servers and the ledger of an alliance that is training."""

import asyncio
import contextlib
import secrets
import ssl
import subprocess
import time
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

import pytest

from splitledger.config.folder import RunFolder, load_kit
from splitledger.config.node import split_address
from splitledger.identity.authorities import Authorities
from splitledger.identity.credentials import Credentials
from splitledger.ledger.gateway import Gateway, MemberError, open_session
from splitledger.protocol import messages as m
from splitledger.protocol.entries import Join, Mark, Part, Refuse, Retire, Stop
from splitledger.protocol.ports import Channel, DeclinedError, LinkError
from splitledger.protocol.signatures import Signer
from splitledger.protocol.steps import Blob, Step, StepId, first_chain_hash
from splitledger.transport.network import TlsNetwork
from tests.alliance.kits import Kits
from tests.clusters import Run, splitledger, wait_until

DIGEST = bytes(16)
TICKET = m.Ticket(1, 0)
THEIRS = Step(StepId("hospital-0", 1, 0), 0)


@contextlib.contextmanager
def training(home: Path, servers: int, is_bare: bool = False) -> Iterator[Kits]:
    """hospital-0 trains. hospital-1 is the test's to play."""
    job = ("studies = [4, 4]", "epochs = 100000", "in_flight = 1", f"trunk_servers = {servers}")
    with Kits(home, *job, "[data]", "held_out = 2") as kits:
        kits.provision("--trial")
        start = kits.start_bare if is_bare else kits.start
        start(*kits.job.members, *kits.job.servers, "hospital-0")
        kits.until_more_saved("hospital-0")
        yield kits


def issue(kits: Kits, name: str, days: float = 1, is_foreign: bool = False) -> Credentials:
    own, folder = Authorities(kits.root / "authorities"), kits.home / secrets.token_hex(4)
    signer = Authorities.found(kits.home / "foreign") if is_foreign else own
    credentials = signer.issue(name, folder, days=days)
    own.introduce(credentials)  # so that it is the server that objects, and not the caller
    return credentials


@contextlib.asynccontextmanager
async def dial(kits: Kits, who: Credentials, server: str = "trunk-0") -> AsyncIterator[Channel]:
    with contextlib.closing(TlsNetwork(who, load_kit(kits.root).servers)) as network:
        async with network.dial(server) as channel:
            yield channel


def answer(kits: Kits, who: Credentials, opening: m.Message, server: str = "trunk-0") -> str:
    """The type of the server's answer, or why there is none."""

    async def ask() -> str:
        try:
            async with dial(kits, who, server) as channel:
                await channel.send(opening)
                return type(await channel.receive_any()).__name__
        except LinkError as error:
            return str(error)

    return asyncio.run(ask())


def members_that_serve(kits: Kits, tls: ssl.SSLContext) -> tuple[int, int]:
    """How many answer on etcd's port for clients, and how many on its port for peers."""

    async def speaks(address: str) -> bool:
        with contextlib.suppress(OSError):
            reader, writer = await asyncio.open_connection(*split_address(address), ssl=tls)
            with contextlib.closing(writer):
                writer.write(b"GET /version HTTP/1.0\r\n\r\n")
                return b"etcdserver" in await reader.read()
        return False

    members = load_kit(kits.kit("trunk-0")).members.values()
    clients = sum(asyncio.run(speaks(member.client)) for member in members)
    return clients, sum(asyncio.run(speaks(member.peer)) for member in members)


def until_members_serve(kits: Kits, count: int) -> None:
    tls = kits.credentials("ledger-1").client_context()
    wait_until(lambda: members_that_serve(kits, tls) == (count, count))


def without_a_certificate(kits: Kits) -> ssl.SSLContext:
    """Not the default context, which from Python 3.13 on would itself turn the server away."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(kits.credentials("trunk-0").core_authority)
    return context


@pytest.mark.parametrize("is_bare", [False, True])
def test_only_the_alliance_is_let_in_and_each_acts_only_as_itself(tmp_path, is_bare) -> None:
    with training(tmp_path, servers=1, is_bare=is_bare) as kits:
        strangers_are_turned_away(kits)
        each_role_keeps_to_its_own(kits, is_bare)
        a_hospital_cannot_speak_for_another(kits)
        kits.until_more_saved("hospital-0")
        assert kits.status()["trunk-0"]["retired"] == kits.status()["trunk-0"]["snapshots"] == []


def strangers_are_turned_away(kits: Kits) -> None:
    assert answer(kits, issue(kits, "operator"), m.Inspect()) == "Status"
    foreign, expired = issue(kits, "operator", is_foreign=True), issue(kits, "operator", days=-1)
    assert "rejects this node's certificate (unknown ca)" in answer(kits, foreign, m.Inspect())
    assert "certificate (certificate expired)" in answer(kits, expired, m.Inspect())

    async def nameless() -> bytes:
        address, tls = split_address(load_kit(kits.root).servers["trunk-0"]), without_a_certificate
        reader, _ = await asyncio.open_connection(
            *address, ssl=tls(kits), server_hostname="trunk-0"
        )
        return await reader.read()

    with pytest.raises(ssl.SSLError, match="CERTIFICATE_REQUIRED"):
        asyncio.run(nameless())
    until_members_serve(kits, 4)
    assert members_that_serve(kits, without_a_certificate(kits)) == (0, 0)
    for who in (
        issue(kits, "trunk-0", is_foreign=True),
        issue(kits, "trunk-0", days=-1),
        issue(kits, "hospital-1"),
        issue(kits, "operator"),
    ):
        assert members_that_serve(kits, who.client_context()) == (0, 0)


def each_role_keeps_to_its_own(kits: Kits, is_bare: bool) -> None:
    blob, lists = Blob.gradient(THEIRS.id, DIGEST), Authorities(kits.root / "authorities").revoked()
    own_openings = {
        "hospital-1": [
            *(m.Ask(TICKET, 0), m.Lane(0, True), m.Lane(0, False)),
            *(m.Recompute(0, 1, False), m.Follow(0, 0, DIGEST)),
        ],
        "trunk-0": [
            m.Store(blob),
            m.Fetch(blob),
            m.FetchVersion(),
            m.AskHoldings(0),
            m.Attach(0),
            m.PreVote(),
            m.Version(0),
        ],
        "ledger-0": [m.CheckIn(0, "")],
        "operator": [m.Propose(Mark(0)), m.Propose(Retire("trunk-1")), lists],
    }
    # A trunk server's `serve` may do these too, as the server could write them to the ledger.
    for who in (issue(kits, "hospital-1"), issue(kits, "ledger-0")):
        for opening in (
            m.Inspect(),
            m.Examine(),
            m.Propose(Retire("hospital-0")),
            m.Propose(Stop()),
        ):
            assert answer(kits, who, opening) == "forbidden", opening
    for name in own_openings:
        who = issue(kits, name)
        for opening in (each for n, own in own_openings.items() if n != name for each in own):
            # Under `start`, a server takes the queue's orders from itself, but from no other.
            is_own = name == "trunk-0" and isinstance(opening, m.Propose) and not is_bare
            caller = issue(kits, "trunk-1") if is_own else who
            assert answer(kits, caller, opening) == "forbidden", (name, opening)
    for who in (issue(kits, "hospital-1"), issue(kits, "ledger-0")):
        for opening in (m.Fetch(Blob("sum", "1", DIGEST)), m.Inventory()):
            assert answer(kits, who, opening) == "forbidden", opening
    assert answer(kits, issue(kits, "hospital-1"), m.FetchLog(0)) == "forbidden"
    assert answer(kits, issue(kits, "hospital-9"), m.Recompute(0, 1, False)) == "forbidden"


def a_hospital_cannot_speak_for_another(kits: Kits) -> None:
    who, chain_hash = kits.credentials("hospital-1"), first_chain_hash(load_kit(kits.root).run)
    for opening in (
        m.Vote(THEIRS, 0, 0, DIGEST, DIGEST),
        m.Propose(Refuse(THEIRS, "server-lost")),
        m.Propose(Join("hospital-0", 2, DIGEST, ())),
        m.Propose(Part(0, "hospital-0", 1, DIGEST)),
    ):
        assert answer(kits, who, opening) == "forbidden", opening
    run = load_kit(kits.root).run
    signer = Signer(who.secret(), run)
    join = signer.signed(Join("hospital-1", 1, DIGEST, (), who.voucher(run)))
    wait_until(lambda: answer(kits, who, m.Propose(join)) == "Done")

    async def read_and_vote() -> None:
        async with dial(kits, who) as channel:
            await channel.send(m.Follow(0, 0, chain_hash))
            news = repr(await channel.receive(m.News))
            assert "hospital-1" in news and "hospital-0" not in news
            await channel.send(m.Ask(TICKET, 0))
            await channel.receive(m.Grant)
            own = signer.signed(m.Submission(Step(StepId("hospital-1", 1, 0), 0), 0))
            await channel.send(m.Activations(0, own), bytes(4 * 4 * 32 * 64 * 64))
            await channel.receive(m.Features)
            await channel.send(m.FeatureGradient(), bytes(len(await channel.receive_payload())))
            await channel.receive(m.ActivationGradient)
            await channel.receive_payload()
            await channel.send(m.Vote(THEIRS, 0, 0, DIGEST, DIGEST))
            await channel.receive(m.Done)

    async def submit_theirs() -> None:
        async with dial(kits, who) as channel:
            await channel.send(m.Ask(TICKET, 0))
            await channel.receive(m.Grant)
            await channel.send(m.Activations(0, signer.signed(m.Submission(THEIRS, 0))))
            await channel.receive(m.Features)

    for speak_for_another in submit_theirs, read_and_vote:
        with pytest.raises(DeclinedError, match="forbidden"):
            asyncio.run(speak_for_another())


def test_certificates_are_revoked_and_renewed_while_the_run_goes_on(tmp_path: Path) -> None:
    with training(tmp_path, servers=3) as kits:
        run = Run(RunFolder(kits.kit("hospital-0")))
        for stage in (
            a_revoked_hospital_says_so_and_resumes_when_renewed,
            a_revoked_server_is_shut_out_everywhere,
            every_role_renews_without_a_restart,
            a_revoked_member_leaves_the_ledger,
        ):
            began = time.time()
            stage(kits)
            gap_s = run.longest_gap_s("hospital-0", began, ended := time.time())
            print(f"{stage.__name__}: {ended - began:.1f} s, longest gap {gap_s:.1f} s")
        assert all(process.poll() is None for process in kits.processes.values())
        splitledger("verify", kits.gather().root)


def a_revoked_hospital_says_so_and_resumes_when_renewed(kits: Kits) -> None:
    stolen = issue(kits, "hospital-0")

    async def hold_a_connection() -> None:
        async with dial(kits, stolen) as channel:
            await channel.send(m.AskRevoked())
            await channel.receive(m.Revoked)
            await asyncio.to_thread(splitledger, "certificate", "revoke", kits.root, "hospital-0")
            await channel.receive_any()

    with pytest.raises(LinkError, match=r"hung up|reset|EOF"):
        asyncio.run(hold_a_connection())
    for server in kits.job.servers:
        assert "has revoked" in answer(kits, stolen, m.AskRevoked(), server)
    wait_until(lambda: "has revoked this node's certificate" in kits.waiting("hospital-0"))
    assert "hospital-0: its certificate is revoked" in splitledger("status", kits.root).stdout
    kits.enrol("hospital-0", "--days", 10)
    kits.until_more_saved("hospital-0")
    wait_until(lambda: "its certificate expires on" in kits.said_by("hospital-0"))
    assert "so renew it" in splitledger("status", kits.root).stdout


def a_revoked_server_is_shut_out_everywhere(kits: Kits) -> None:
    stolen, members = issue(kits, "trunk-2"), load_kit(kits.kit("trunk-0")).members

    async def until_put_out(address: str, watching: asyncio.Barrier) -> None:
        session = open_session(stolen.client_context())
        async with session, Gateway(session, address).watch(0) as watch:
            await watching.wait()
            with contextlib.suppress(MemberError):
                while True:
                    await watch.read()

    async def watch_the_ledger() -> None:
        watching = asyncio.Barrier(len(members) + 1)
        async with asyncio.timeout(120), asyncio.TaskGroup() as watches:
            for member in members.values():
                watches.create_task(until_put_out(member.client, watching))
            await watching.wait()
            await asyncio.to_thread(splitledger, "certificate", "revoke", kits.root, "trunk-2")

    asyncio.run(watch_the_ledger())
    until_members_serve(kits, 4)
    assert members_that_serve(kits, stolen.client_context()) == (0, 0)
    assert "has revoked" in answer(kits, stolen, m.FetchLog(0))
    assert "shown for trunk-2 is revoked" in answer(
        kits, issue(kits, "operator"), m.Inspect(), "trunk-2"
    )
    newest = Authorities(kits.root / "authorities").revoked().core
    wait_until(lambda: kits.credentials("hospital-0").core_revoked.read_bytes() == newest)
    wait_until(lambda: "has revoked this node's certificate" in kits.waiting("trunk-2"))
    kits.until_more_saved("hospital-0")


def every_role_renews_without_a_restart(kits: Kits) -> None:
    for name in ("trunk-2", "trunk-0", "ledger-0", "hospital-0"):
        kits.enrol(name)
        splitledger("certificate", "revoke", kits.root, name, "--keep-newest")
    wait_until(lambda: all(each and each["ready"] for each in kits.status().values()))
    until_members_serve(kits, 4)
    kits.until_more_saved("hospital-0")


def a_revoked_member_leaves_the_ledger(kits: Kits) -> None:
    splitledger("certificate", "revoke", kits.root, "ledger-2")
    wait_until(lambda: "has revoked this node's certificate" in kits.waiting("ledger-2"))
    until_members_serve(kits, 3)
    kits.until_more_saved("hospital-0", steps=30)


def test_a_list_that_is_forged_or_older_revokes_and_pardons_nobody(tmp_path: Path) -> None:
    own, foreign = Authorities.found(tmp_path / "own"), Authorities.found(tmp_path / "foreign")
    credentials, older = own.issue("trunk-0", tmp_path / "trunk-0"), own.revoked()
    own.issue("trunk-1", tmp_path / "trunk-1")
    own.revoke("trunk-1", own.issued("trunk-1"))
    foreign.revoke("trunk-0", own.issued("trunk-0") + own.issued("trunk-1"))
    for lists in (own.revoked(), older, foreign.revoked(), m.Revoked(b"junk", b"")):
        asyncio.run(TlsNetwork(credentials, {}).trust.revocations.take(lists))
    restarted = TlsNetwork(credentials, {}).trust.revocations
    assert [restarted.include(own.issued(name)[0]) for name in own.holders()] == [False, True]


def test_a_connection_to_a_revoked_member_reads_no_more(tmp_path: Path) -> None:
    authorities = Authorities.found(tmp_path / "authorities")
    server, member = (authorities.issue(name, tmp_path / name) for name in ("trunk-0", "ledger-0"))
    revocations = TlsNetwork(server, {}).trust.revocations

    async def talk() -> None:
        accepted: asyncio.Queue[asyncio.StreamWriter] = asyncio.Queue()
        listening = asyncio.start_server(
            lambda _, writer: accepted.put(writer), "127.0.0.1", ssl=member.server_context()
        )
        async with await listening as listener:
            tls, address = (
                revocations.guard(server.client_context()),
                listener.sockets[0].getsockname(),
            )
            reader, _ = await asyncio.open_connection(*address, ssl=tls, server_hostname="ledger-0")
            (writer := await accepted.get()).write(b"before")
            assert await reader.read(6) == b"before"
            authorities.revoke("ledger-0", authorities.issued("ledger-0"))
            await revocations.take(authorities.revoked())
            writer.write(b"after")
            await reader.read(5)

    with pytest.raises(ssl.SSLError, match="ledger-0 has been revoked"):
        asyncio.run(talk())


@pytest.mark.parametrize(("name", "kind"), [("trunk-0", "core"), ("hospital-0", "edge")])
def test_certificates_pass_strict_checks(tmp_path: Path, name: str, kind: str) -> None:
    credentials = Authorities.found(tmp_path / "authorities").issue(name, tmp_path / name)
    authority = tmp_path / "authorities" / f"{kind}.pem"
    strict = ["openssl", "verify", "-x509_strict", "-CAfile", authority]
    subprocess.run([*strict, authority, credentials.certificate], check=True)
