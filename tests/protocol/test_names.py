"""Hospitals have names of their own, and a list of studies is one way of naming them."""

import json
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest

from splitledger.config.alliance import load_alliance
from splitledger.config.job import Data, Job, load_job
from splitledger.config.names import MOST_NAME_CHARACTERS
from splitledger.config.node import role_of
from splitledger.data.medmnist import check_turn, sides_of
from splitledger.data.opening import open_studies
from splitledger.data.sides import Past
from splitledger.errors import BadInputError, FatalError
from splitledger.hospital.node import Hospital
from splitledger.protocol.entries import Admit, Begin, Join, Stop, Voucher, encode
from splitledger.protocol.messages import AskSnapshots, Probe, Propose
from splitledger.protocol.rights import may_open, may_propose
from splitledger.protocol.state import State
from splitledger.protocol.steps import MOST_NUMBER, Blob, Step, StepId
from splitledger.transport.limits import SITE_MESSAGE_BYTES
from tests.clusters import write_job
from tests.protocol.scripts import DIGEST, kinds, land

LONGEST = "x" * MOST_NAME_CHARACTERS
BAD_NAMES = {
    **dict.fromkeys(["", "St-Marys", "charité", "7th", "a_b", "a/b", "a.b", "a-", "a\n"], "a to z"),
    **dict.fromkeys(["trunk", "trunk-a", "trunk-01", "ledgers", "operators"], "those roles"),
    **dict.fromkeys(["leader", "alliance", "relays", "someone"], "Choose another"),
    "hospital-*": "a to z",
    f"{LONGEST}x": "Shorten it to 32",
}


def scans_file(home: Path, count: int) -> Path:
    """Image n is a flat grey of n."""
    images = np.arange(count, dtype=np.uint8)[:, None, None] * np.ones((28, 28), np.uint8)
    labels = np.arange(count)[:, None] % 2
    held_out = {"test_images": images[:8], "test_labels": labels[:8]}
    np.savez(home / "scans.npz", train_images=images, train_labels=labels, **held_out)
    return home / "scans.npz"


@pytest.mark.parametrize(("name", "fix"), BAD_NAMES.items())
def test_a_bad_name_is_refused_and_has_no_rights(
    tmp_path: Path, state: State, name: str, fix: str
) -> None:
    with pytest.raises(BadInputError, match=rf"job\.toml: `studies`: .*{fix}"):
        load_job(write_job(tmp_path, f"studies = {{ {json.dumps(name)} = 64 }}"))
    assert not (may_open(name, Probe(0)) or may_open(name, AskSnapshots()))
    assert not may_propose(name, Stop())
    assert not Blob.gradient(StepId(name, 1, 0), DIGEST).is_well_named
    assert kinds(state, Admit(name, 64)) == []


def test_every_other_name_has_a_role(state: State) -> None:
    names = ["st-marys", "hospital-7", LONGEST, "trunk-10", "ledger-0", "operator", "operator-ann"]
    roles = [*["hospital"] * 3, "trunk", "ledger", "operator", "operator"]
    assert [*map(role_of, names)] == roles
    assert kinds(state, Admit("st-marys", 1), Admit("hospital-7", 1)) == ["Admitted"] * 2


def test_a_server_takes_the_longest_join_under_the_longest_name() -> None:
    steps = (Step(StepId(LONGEST, MOST_NUMBER, MOST_NUMBER), MOST_NUMBER),) * 64
    voucher = Voucher(bytes(32), bytes(1024), bytes(139))
    join = Join(LONGEST, MOST_NUMBER, DIGEST, steps, voucher=voucher, studies=MOST_NUMBER)
    assert len(encode(Propose(join))) <= SITE_MESSAGE_BYTES


def test_the_order_of_a_table_changes_nothing(tmp_path: Path) -> None:
    data, listed = Data(npz=str(scans_file(tmp_path, 66))), tuple(range(1, 12))
    table = {f"hospital-{number}": listed[number] for number in reversed(range(11))}
    for one, other in [(listed, table), ({"b": 3, "a": 5}, {"a": 5, "b": 3})]:
        jobs = Job(studies=one, data=data), Job(studies=other, data=data)
        assert jobs[0].identity() == jobs[1].identity() and jobs[0].hospitals == jobs[1].hospitals
        for name in jobs[0].hospitals:
            first = [open_studies(job, name).training(np.arange(1)).scans for job in jobs]
            assert np.array_equal(*first)
    assert Job(studies={"a": 1}).identity() != Job(studies={"b": 1}).identity()
    assert json.loads(Job(studies=(3, 5)).identity())["studies"] == "[3,5]"  # as older logs have it


def test_an_alliance_admits_new_names_only(tmp_path: Path) -> None:
    write_job(tmp_path, "studies = { st-marys = 64 }", "trunk_servers = 1")
    hosts = [f'hosts.{name} = "here"' for name in ("trunk-0", *Job(studies=(1,)).members)]
    for name, fix in [("st-marys", "a new name"), ("trunk-1", "another word")]:
        lines = ['job = "job.toml"', f"admitted.{name} = 64", *hosts]
        (tmp_path / "alliance.toml").write_text("\n".join(lines))
        with pytest.raises(BadInputError, match=f"`admitted`.*{fix}"):
            load_alliance(tmp_path / "alliance.toml")


def test_shares_of_one_file_are_admitted_in_the_order_in_which_they_were_dealt() -> None:
    job = Job(studies={"m": 1}).grown({"z": 1, "a": 1})
    check_turn(job, ["m"], "z")
    check_turn(job, ["m", "z"], "a")
    with pytest.raises(BadInputError, match="order of admission"):
        check_turn(job, ["m"], "a")


def test_a_hospital_refuses_another_share_of_the_same_file(tmp_path: Path) -> None:
    job = Job(studies={"m": 8}, data=Data(npz=str(scans_file(tmp_path, 66))))
    past = Past(sides_of(job.grown({"z": 8, "a": 8}), "a", Past()))
    open_studies(job.grown({"z": 8, "a": 8, "b": 8}), "a", past)
    with pytest.raises(BadInputError, match="Put `admitted` in its node file back"):
        open_studies(job.grown({"a": 8}), "a", past)


def test_a_hospital_refuses_a_share_that_the_log_did_not_give_it(tmp_path: Path) -> None:
    """`admitted` was reordered before its first start, so it has no record of its studies yet."""
    job = Job(studies={"m": 8}, data=Data(npz=str(scans_file(tmp_path, 66))))
    state = State.initial(job, "run")
    *_, admitted = land(state, Begin("job", ""), Admit("z", 8), Admit("a", 8))

    def starts_with(job: Job) -> None:
        Hospital._note_admitted(Mock(_job=job, _name="a"), admitted)

    starts_with(job.grown({"z": 8, "a": 8, "b": 8}))
    starts_with(Job(studies={"m": 8}).grown({"a": 8, "z": 8}))  # which deals nothing out
    for lines in {"a": 8, "z": 8}, {"z": 9, "a": 8}, {"z": 8, "b": 8, "a": 8}:
        with pytest.raises(FatalError, match="order of their admission"):
            starts_with(job.grown(lines))
