"""`verify` and `replay` pass a real run, and fail it once anything in it is forged."""

import itertools
import shutil
from unittest import mock

import pytest
import torch
from msgspec.structs import replace

from splitledger.audit.disks import HospitalDisk, find_blob
from splitledger.audit.findings import Findings
from splitledger.audit.log import read_facts
from splitledger.audit.replay.command import Replayed, _starts, replay
from splitledger.audit.replay.progress import Progress
from splitledger.audit.snapshots import load_snapshot
from splitledger.audit.sources.servers import TrunkServers
from splitledger.audit.sources.source import Source
from splitledger.audit.verify.command import verify
from splitledger.config.folder import OPERATOR
from splitledger.errors import BadInputError, FatalError
from splitledger.learning.tensors import decode, encode
from splitledger.protocol.entries import TRUNK, Closed, Refuse, Retire, Saved
from splitledger.protocol.state import State
from splitledger.protocol.steps import digest
from splitledger.storage.blobs import blob_path
from splitledger.storage.files import part_path
from tests.audit.forger import Forger, problems, under_next_id, with_flipped_bit, with_nan

SITE = "hospital-0"


def replayed(forger: Forger) -> Replayed:
    return replay(forger.folder, workers=2, on_step=lambda done, total: None)


def differing(result: Replayed) -> list[str]:
    assert result.differences
    return [party for party, each in result.parties.items() if each["live"] != each["replayed"]]


def refuse_and_retry_last_step(forger: Forger) -> None:
    """A story that could have been true: the last step was refused, and saved on its second try."""
    first = forger.saved(SITE)[-1].save
    second = forger.retried(forger.saved(SITE)[-1])
    forger.substitute(first, Refuse(first.step, "lease-expired"), second)
    told = [(first, "refused"), (second, "submitted"), (second, "saved")]
    forger.write_history(SITE, [*forger.history(SITE)[:-1], *itertools.starmap(forger.line, told)])


def test_the_forger_is_good_enough_to_pass_with_a_possible_story(forger) -> None:
    refuse_and_retry_last_step(forger)
    forger.end_with(SITE, forger.weights_after(SITE, forger.saved(SITE)), filed=True)
    assert not problems(forger)
    assert not replayed(forger).differences


@pytest.mark.parametrize(
    ("applied", "updates"),
    [([0, 1, 2, 2, 3, 4, 5, 6], 8), ([0, 1, 3, 4, 5, 6], 6)],
    ids=["doubled", "missing"],
)
def test_a_miscounted_step_whose_weights_are_even_filed_in_the_log(
    forger, applied, updates
) -> None:
    steps = [forger.saved(SITE)[number] for number in applied]
    forger.end_with(SITE, forger.weights_after(SITE, steps), filed=True)
    assert f"has had {updates} updates, but the log has 7" in problems(forger)
    assert differing(replayed(forger)) == [SITE]


def test_a_step_doubled_under_a_new_id(forger) -> None:
    steps = forger.saved(SITE)
    again = under_next_id(steps[-1].save)
    forger.substitute(steps[-1].save, steps[-1].save, again)
    told = [forger.line(again, "submitted"), forger.line(again, "saved")]
    forger.write_history(SITE, [*forger.history(SITE), *told])
    forger.end_with(SITE, forger.weights_after(SITE, [*steps, steps[-1]]), filed=True)
    assert f"{told[0]['step_id']} is told saved, but the log says refused" in problems(forger)
    assert differing(replayed(forger)) == [SITE]


def test_a_step_saved_after_its_lease_by_servers_that_do_not_heed_the_seal(
    forger, monkeypatch
) -> None:
    seal = State._seal
    monkeypatch.setattr(State, "_seal", lambda self, it: seal(self, replace(it, lease_left_ms=1)))
    forger.lease_left_ms[forger.saved(SITE)[-1].save] = -128_000
    forger.publish()
    assert "was not seen committed while its lease ran" in problems(forger)


def test_a_step_missing_from_the_log(forger) -> None:
    missing = forger.saved(SITE)[-1].save
    forger.substitute(missing)
    forger.publish()
    step = missing.step.id.text(forger.log.run)
    assert f"{step} is told saved, but the log has not decided it" in problems(forger)
    assert SITE in differing(replayed(forger))


def test_a_pair_applied_out_of_order(forger) -> None:
    first, second, *rest = forger.saved(SITE)
    forger.end_with(SITE, forger.weights_after(SITE, [second, first, *rest]), filed=False)
    assert f"snapshot {forger.final} at {SITE}, does not have the digest" in problems(forger)
    assert differing(replayed(forger)) == [SITE]


def test_a_pair_reordered_in_the_log(forger) -> None:
    *_, first, second = forger.saved(SITE)
    forger.swap(first.save, second.save)
    forger.publish()
    step = second.save.step.id.text(forger.log.run)
    assert f"{step} is told saved, but the log has not decided it" in problems(forger)
    assert SITE in differing(replayed(forger))


def test_a_refused_step_that_was_applied(forger) -> None:
    refuse_and_retry_last_step(forger)
    steps = forger.saved(SITE)
    forger.end_with(SITE, forger.weights_after(SITE, [*steps, steps[-1]]), filed=True)
    assert "has had 8 updates, but the log has 7" in problems(forger)
    assert differing(replayed(forger)) == [SITE]


@pytest.mark.parametrize("node", [SITE, "trunk-1"])
def test_a_mixed_snapshot(forger, node) -> None:
    holders = [node] if node == SITE else forger.log.job.servers
    for state in map(forger.folder.state, holders):
        shutil.copy(part_path(state, 0), part_path(state, forger.final))
    assert f"snapshot {forger.final} at {node}, belongs to snapshot 0" in problems(forger)
    assert differing(replayed(forger)) == holders
    with pytest.raises(FatalError, match="from another snapshot"):
        load_snapshot(forger.folder, forger.log, forger.final)


def test_a_mixed_snapshot_that_is_even_filed_in_the_log(forger) -> None:
    forger.end_with(SITE, part_path(forger.folder.state(SITE), 0).read_bytes(), filed=True)
    assert "updates, but the log has 7" in problems(forger)
    assert differing(replayed(forger)) == [SITE]


@pytest.mark.parametrize("node", [SITE, "trunk-1"])
def test_a_flipped_bit_in_a_part(forger, node) -> None:
    path = part_path(forger.folder.state(node), forger.final)
    path.write_bytes(with_flipped_bit(path.read_bytes()))
    assert str(path) in problems(forger)
    assert differing(replayed(forger)) == [node]


def test_a_flipped_bit_in_a_checkpoint_with_a_valid_checksum(forger) -> None:
    *older, newest = forger.hospital_state(SITE).states
    forger.amend_hospital_state(SITE, states=[*older, with_flipped_bit(newest)])
    assert f"does not match its part of snapshot {forger.final}" in problems(forger)
    assert differing(replayed(forger)) == [SITE]


def test_only_replay_sees_wrong_weights_that_every_record_vouches_for(forger) -> None:
    first, second, *rest = forger.saved(SITE)
    forger.end_with(SITE, forger.weights_after(SITE, [second, first, *rest]), filed=True)
    assert not problems(forger)
    assert f"the part of {SITE} differs" in replayed(forger).differences[0]


def test_weights_that_are_not_finite_although_every_record_vouches_for_them(forger) -> None:
    forger.end_with(SITE, with_nan(forger.hospital_state(SITE).states[-1]), filed=True)
    assert f"snapshot {forger.final} at {SITE}, is not finite" in problems(forger)


def test_a_checkpoint_of_the_trunk_that_is_not_finite(forger) -> None:
    last = forger.log.facts(Closed)[-1].round
    state = with_nan(part_path(forger.folder.state("trunk-0"), forger.final).read_bytes())
    forger.substitute(last, kept := replace(last, state_digest=digest(state)))
    forger.publish()
    for server in forger.log.job.servers:
        blob_path(forger.folder.state(server), kept.state_blob).write_bytes(state)
    assert f"the checkpoint of round {last.version} is not finite" in problems(forger)


def test_a_trunk_that_has_skipped_rounds_is_noted(forger) -> None:
    paths = [part_path(forger.folder.state(name), forger.final) for name in forger.log.job.servers]
    state = encode(decode(paths[0].read_bytes()) | {"optimiser.skipped": torch.tensor([2])})
    for path in paths:
        path.write_bytes(state)
    forger.substitute(part := forger.final_part(TRUNK), replace(part, digest=digest(state)))
    forger.publish()
    assert sum("skipped 2 of its rounds" in note for note in verify(forger.folder)[1].notes) == 1


def test_replay_names_the_first_step_that_diverges(forger) -> None:
    _, _, one, other, *_ = (saved.save for saved in forger.saved(SITE))
    forger.substitute(one, replace(one, step=replace(one.step, batch=other.step.batch)))
    forger.substitute(other, replace(other, step=replace(other.step, batch=one.step.batch)))
    forger.publish()
    result = replayed(forger)
    assert result.differences[0].startswith(f"step {one.step.id.text(forger.log.run)} ")
    assert {SITE, *forger.log.job.servers} <= set(differing(result))


@pytest.mark.parametrize(
    ("field", "words"),
    [
        ("gradient_norm", "its gradient norm"),
        ("version_steps", "its staleness"),
    ],
)
def test_replay_trusts_no_number_by_which_a_step_is_weighed(forger, field, words) -> None:
    save = forger.saved(SITE)[-1].save
    forger.substitute(save, replace(save, **{field: getattr(save, field) + 1}))
    forger.publish()
    first = replayed(forger).differences[0]
    assert first.startswith(f"step {save.step.id.text(forger.log.run)} ") and words in first


def test_an_operator_finds_a_round_that_is_not_what_its_sum_gives(forger, monkeypatch) -> None:
    """Its servers are played by the forged disks."""
    folder, last = forger.folder, forger.log.facts(Closed)[-1].round
    for path in set(folder.node_files()) - {folder.node_file(OPERATOR)}:
        path.unlink()
    servers = forger.log.job.servers
    monkeypatch.setattr(TrunkServers, "read_log", lambda *_: read_facts(folder))
    monkeypatch.setattr(TrunkServers, "fetch", lambda _, blob: find_blob(folder, servers, blob))
    assert not replayed(forger).differences
    forger.substitute(last, replace(last, served_digest=bytes(len(last.served_digest))))
    forger.publish()
    result = replayed(forger)
    assert result.differences[0].startswith(f"round {last.version} ")
    assert differing(result) == ["trunk"]


def test_a_pending_snapshot_is_named_and_cannot_be_loaded(forger) -> None:
    assert set(load_snapshot(forger.folder, forger.log, 0)) == {TRUNK, *forger.log.job.hospitals}
    forger.substitute(forger.final_part(SITE))
    forger.publish()
    log, findings = verify(forger.folder)
    pending = f"snapshot {forger.final} is pending and cannot be loaded: it waits for {SITE}"
    assert pending in findings.notes
    assert not findings.problems
    with pytest.raises(FatalError, match=pending):
        load_snapshot(forger.folder, log, forger.final)


def test_a_retired_hospital_is_named_and_its_rounds_are_taken_from_their_sums(forger) -> None:
    gone = "hospital-1"
    shutil.rmtree(forger.folder.credentials(gone))
    with pytest.raises(BadInputError, match="Restore the hospital's secret"):
        replayed(forger)
    forger.substitute(forger.final_part(gone), Retire(gone))
    forger.publish()
    shutil.rmtree(forger.folder.state(gone))

    _, findings = verify(forger.folder)
    assert not findings.problems
    assert f"snapshot {forger.final} is without {gone} (retired)" in findings.notes

    result, rounds = replayed(forger), forger.log.facts(Closed)
    assert not result.differences
    assert list(result.parties) == [SITE, *forger.log.job.servers]
    assert result.steps == len(forger.saved(SITE))
    own = sorted({round_of(saved, rounds) for saved in forger.saved(gone)})
    assert result.unchecked[0].endswith(f"stored sums: {', '.join(map(str, own))}")


def test_replay_misses_the_final_snapshot_of_a_run_that_has_no_report(forger) -> None:
    forger.folder.report.unlink()
    for node in (SITE, "trunk-1"):
        part_path(forger.folder.state(node), forger.final).unlink()
    assert differing(replayed(forger)) == [SITE, "trunk-1"]


def test_a_live_replay_starts_from_no_snapshot_that_is_newer_than_what_it_has_read(forger) -> None:
    early = replace(forger.hospital_state(SITE), heard=1)
    disk = {SITE: HospitalDisk(checkpoint=early)}
    source = Source(forger.folder, forger.log, Findings(), disk, [SITE], feed=mock.Mock())
    assert [own for _, own in _starts(source, set(), {}, Progress())] == [None, early]


def round_of(saved: Saved, rounds: list[Closed]) -> int:
    return next(closed.round.version for closed in rounds if saved.index < closed.round.steps)
