"""Thieves sign spoilt notices with the keys of a server, a hospital and an operator.

Whatever a node then does with its copy of the queue must not fail. Once the keys are revoked, the
finished job must be as it was, and a new job must run.
"""

import contextlib
import random
import shutil
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec
from msgspec import inspect
from msgspec.structs import replace

from splitledger.config.files import write_toml
from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.config.job import Job
from splitledger.config.node import NodeConfig
from splitledger.console.terminal import jobs as shown
from splitledger.errors import BadInputError
from splitledger.identity.authorities import Authorities
from splitledger.identity.certificates import Certificate
from splitledger.identity.credentials import read_key
from splitledger.jobs import code, consent
from splitledger.jobs.folders import lay_out
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.protocol import notices as said
from splitledger.protocol.alliance import Record
from splitledger.protocol.entries import encode
from splitledger.protocol.notices import Notice, Plan, Statement
from splitledger.protocol.steps import Blob
from tests.fuzzing.mutation import Mutator

_SITE, _SERVERS = "hospital-0", {f"trunk-{n}": f"host-{n}:1" for n in range(2)}
_THIEVES = {"trunk": "trunk-2", "hospital": _SITE, "operator": "operator-two"}
_STATEMENT, _NOTICE, _PLAN = map(inspect.type_info, (Statement, Notice, Plan))
_JOB_FILE = "studies = [64]\ntrunk_servers = 2"
_ODD_LINES = [
    "",
    "studies = [64, 64, 64]\ntrunk_servers = 1000",
    "studies = [64]\n[data]\nnpz = '\\u0000/..'\nfindings = ['x']",
    "studies = [64]\n[network]\nbuild = 'a:b'\npath = '/'\nfiles = ['../x']",
    "studies = [64]\n[network.options]\nday = 2020-01-01\nhour = 07:00:00\nodd = [nan, {}]",
    "studies = [64]\nstart.run = '/'\nwritten_in = '/'\n[scans]\nfolder = '/'",
]
_NOTICES = 40  # in each round, which has a copy of its own


class Thefts:
    def __init__(self, folder: Path, chance: random.Random) -> None:
        self._folder, self._chance, self._mutator = folder, chance, Mutator(chance)
        authorities = Authorities.found(folder / "authorities")
        self._first = authorities.run
        self._stolen = {
            name: authorities.issue(name, folder / "stolen" / name) for name in _THIEVES.values()
        }
        self._own = {}
        for name in OPERATOR, "trunk-0", _SITE:
            kit = RunFolder(folder / name)
            self._own[name] = authorities.issue(name, kit.credentials(name))
            kit.node_file(name).parent.mkdir(exist_ok=True)
            places = map(str, (kit.job_file, kit.credentials(name), kit.state(name)))
            paths = dict(zip(("job", "credentials", "state"), places, strict=True))
            node = NodeConfig(name=name, run=self._first, servers=_SERVERS, **paths)
            write_toml(kit.node_file(name), node)
            write_toml(kit.job_file, Job(studies=(64,), trunk_servers=2))
        for name in self._stolen:
            authorities.revoke(name, authorities.issued(name)[:1])
        self._lists = authorities.revoked()

    async def play(self, count: int) -> None:
        for _ in range(count // _NOTICES):
            kit = RunFolder(self._folder / (name := self._chance.choice([*self._own])))
            copy = QueueReplica(kit.node_file(name))
            end = said.Close(self._first, 0, "", (_SITE,), has_final_snapshot=True)
            self._say(copy, said.Imported(self._first), end)
            _read(copy, self._offer(copy, waiting := self._plan("waiting")))
            _read(copy, self._forgeries(waiting))
            _use(copy)
            self._say(copy, said.Revoke(self._first, self._lists.core, self._lists.edge))
            await copy.save()
            _use(copy := QueueReplica(kit.node_file(name)))
            assert [job.ended for job in copy.queue.closed if job.is_first] == [end]
            assert set(copy.servers) <= {*_SERVERS, _THIEVES["trunk"]}
            self._run_another(copy)
            shutil.rmtree(kit.root / "jobs")

    def _say(self, copy: QueueReplica, *statements: Statement) -> None:
        _read(copy, (encode(self._signed(each, "trunk-0")) for each in statements))

    def _run_another(self, copy: QueueReplica) -> None:
        self._say(copy, *(said.Close(job.run, job.turn, "broken") for job in copy.queue.open))
        _read(copy, self._offer(copy, plan := self._plan("another")))
        self._say(copy, said.Open(plan.run, copy.job(plan.run).attempt, 1))
        assert (job := copy.queue.open[0]) and job.plan == plan and job.hospitals == [_SITE]

    def _plan(self, name: str) -> Plan:
        return Plan(self._first, name, _JOB_FILE, "stand-in", {}, _SERVERS)

    def _offer(self, copy: QueueReplica, plan: Plan) -> Iterator[bytes]:
        is_site = copy.config.name == _SITE
        seal = copy.answers.seal(plan.run, plan, "approved") if is_site else bytes(16)
        offer = self._signed(said.Offer(plan.run, copy.queue.next_attempt, plan), OPERATOR)
        answer = self._signed(said.Answer(plan.run, "approved", seal), _SITE)
        return map(encode, (offer, answer))

    def _signed(self, statement: Statement, name: str, is_stolen: bool = False) -> Notice:
        who = (self._stolen if is_stolen else self._own)[name]
        return said.signed(statement, Certificate.read(who.certificate).der, read_key(who.key))

    def _forgeries(self, waiting: Plan) -> Iterator[bytes]:
        chance, runs = self._chance, [self._first, waiting.run]
        for _ in range(_NOTICES):
            run, count = chance.choice(runs), chance.choice([0, 1, 1, 2, 2**31 - 1, 2**62])
            role, statement = chance.choice([*_examples(run, count)])
            with contextlib.suppress(msgspec.DecodeError, ValueError, RecursionError):
                if chance.random() < 0.25:
                    runs.append((plan := self._odd_plan(run)).run)
                    role, statement = "operator", said.Offer(plan.run, count, plan)
                elif chance.random() < 0.6:
                    spoilt = self._mutator.packed(encode(statement), _STATEMENT)
                    statement = msgspec.msgpack.decode(spoilt, type=Statement)
            content = encode(self._signed(statement, _THIEVES[role], is_stolen=True))
            yield self._mutator.packed(content, _NOTICE) if chance.random() < 0.1 else content

    def _odd_plan(self, earlier: str) -> Plan:
        chance, start = (
            self._chance,
            said.Inheritance(earlier, 0, Blob("state", "1", bytes(16)), {}),
        )
        plan = replace(
            self._plan(chance.choice(["waiting", "next", "first", "odd"])),
            job_file=chance.choice([_JOB_FILE, *_ODD_LINES]),
            files=chance.choice([{}, {"a.py": said.CodeFile(1, bytes(32))}]),
            start=chance.choice([None, start]),
        )
        if chance.random() < 0.5:
            return replace(plan, code="0" * 32)
        return msgspec.msgpack.decode(self._mutator.packed(encode(plan), _PLAN), type=Plan)


def _examples(run: str, count: int) -> Iterator[tuple[str, Statement]]:
    number = min(count, 2**31 - 1)
    yield "operator", said.Offer(run, count, None)
    yield "operator", said.LeftOut(run, _SITE)
    yield "operator", said.Invited(run, "newcomer", 64)
    yield "hospital", said.Asks(run, count, True)
    yield "hospital", said.Welcomed(run, count)
    yield "operator", said.Cancelled(run, count)
    yield "operator", said.StopAt(run, count)
    yield "operator", said.Removed(run, count)
    yield "operator", said.Dismissed(run, "trunk-0", has_left=True)
    yield "hospital", said.Answer(run, "declined", bytes(16))
    yield "hospital", said.SiteReport(run, 1, count, "done")
    yield "hospital", said.Serving(run, number, bytes(16), (bytes(16),), True, bytes(16))
    yield "trunk", said.Enrolled(run, "host-0:1")
    yield "trunk", said.Removed(run, count, is_final=True)
    yield "trunk", said.Revoke(run, b"junk", b"junk")
    yield "trunk", said.RevokeOnly(run, b"junk", b"junk")
    yield "trunk", said.Finished(run, count, number, said.Close(run, count, "", (_SITE,), True))
    yield "trunk", said.Grown(run, 1000)
    yield "trunk", said.Retirements(run, (0, 1), (_SITE,))
    yield "trunk", said.Open(run, count, count)
    yield "trunk", said.ServerReport(run, 1, count, "broken")
    yield "trunk", said.Kept(run, count, number)
    yield "trunk", said.Imported(run, (b"junk",), (said.Adopted(run, count, 1, None, number),))
    yield "trunk", said.Close(run, count, "", (_SITE,), True, (_SITE,), number)


def _read(copy: QueueReplica, notices: Iterable[bytes]) -> None:
    for content in filter(None, notices):
        copy.take(copy.count, [Record(1 + copy.count, content)])


def _use(copy: QueueReplica) -> None:
    """As `serve` and `splitledger jobs` do."""
    queue = copy.queue
    copy.survive_a_loss(copy.servers)
    list(shown.listed(copy, {}))
    for job in queue.jobs:
        lay_out(copy, job)
        msgspec.json.encode(shown.as_json(copy, job, {}))
        list(shown.in_full(copy, job, {}))
        copy.runs_on(job, "trunk-2")
        with contextlib.suppress(BadInputError):
            code.require_well_formed(job.plan)
    consent.spent(copy, consent.approved_jobs(copy))
