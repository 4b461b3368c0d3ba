"""The console follows the log through a restore, and the queue through jobs side by side."""

import asyncio
import functools
from unittest import mock

import pytest

from splitledger.config.job import Job
from splitledger.console.web import watch
from splitledger.console.web.following import queue_notices
from splitledger.protocol.entries import Begin, Join, encode
from splitledger.protocol.messages import Log, Vitals
from splitledger.protocol.queue import Queued
from splitledger.protocol.state import State
from splitledger.protocol.steps import next_chain_hash
from tests.signing import honest

JOB = Job(studies=(32, 32, 32), trunk_servers=3)
START = State.initial(JOB, "run").chain_hash


def log_with(*sites):
    joins = (Join(f"hospital-{site}", 1, bytes(16), ()) for site in sites)
    return [encode(honest(each)) for each in (Begin("job", "numerics", metric="AUROC"), *joins)]


def hash_of(entries):
    return functools.reduce(next_chain_hash, entries, START)


@pytest.fixture
def read(tmp_path, monkeypatch):
    """Gives a function that shows one console these servers' logs, and returns what it holds."""
    monkeypatch.setattr(watch, "is_at_rest", lambda _: False)
    monkeypatch.setattr(watch, "Credentials", mock.Mock())
    folder = mock.Mock(console=tmp_path, is_on_one_machine=False, run_id=lambda: "run")
    folder.job.return_value, folder.node().credentials = JOB, str(tmp_path)
    console = watch.Watch(folder, mock.Mock(), operator := mock.Mock())
    operator.network.servers = JOB.servers

    def read(*logs, ready=True):
        async def ask(server, question, _):
            entries = logs[JOB.servers.index(server)]
            return Log(entries[question.after :], hash_of(entries))

        operator.ask = ask
        vitals = (Vitals(len(each), len(each), ready, 0, 0, 0, "") for each in logs)
        console._vitals = dict(zip(JOB.servers, vitals, strict=False))
        asyncio.run(console._read_log())
        return console._chronicle.state.chain_hash

    assert read(log_with(0, 1)) == hash_of(log_with(0, 1))
    return read


@pytest.mark.parametrize("sites", [(0,), (0, 2), (0, 2, 1)], ids=["shorter", "as long", "longer"])
def test_a_restored_log_is_read_again(read, sites):
    assert read(log_with(*sites), log_with(*sites)) == hash_of(log_with(*sites))


def test_servers_that_are_few_or_are_catching_up_make_it_forget_nothing(read):
    whole, short = log_with(0, 1), log_with(0)
    assert read(short) == read(short, short, ready=False) == hash_of(whole)
    assert read(short, short, whole) == hash_of(whole)


@pytest.mark.parametrize(("site", "is_told"), [("beside", True), ("same", False)])
def test_a_failure_is_told_of_until_its_hospitals_have_gone_on(site, is_told):
    def begun(place, name, **keys):
        job = Job(studies={name: 32})
        return Queued(str(place), job, mock.Mock(), opened_attempt=0, place=place, **keys)

    jobs = [begun(1, "same", ended=mock.Mock(failure="it broke")), begun(2, site)]
    notices = queue_notices(mock.Mock(jobs=jobs), mock.Mock(run="2", is_over=False), True)
    assert [each.is_urgent and "it broke" in each.words for each in notices] == [True] * is_told
