"""Each of `verify`'s witnesses, spoiled in turn."""

import asyncio
import contextlib
import dataclasses
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from splitledger.audit.findings import Findings
from splitledger.audit.log import read_facts
from splitledger.audit.verify.blobs import check_blobs
from splitledger.audit.verify.command import verify
from splitledger.audit.verify.promises import broken_promises
from splitledger.learning.trunk import Trunk
from splitledger.protocol.entries import Closed, Join, Refused, Retire, Saved, encode
from splitledger.protocol.steps import Step, StepId, digest
from splitledger.storage.blobs import BlobFiles, BlobStore, blob_path
from splitledger.storage.files import exclusive
from splitledger.storage.records import records_path
from tests.audit.forger import problems, under_next_id, with_flipped_bit

SITE = "hospital-0"


def test_any_line_of_a_history_doubled_deleted_or_turned_is_found(forger) -> None:
    lines = forger.history(SITE)
    for at, line in enumerate(lines):
        turned = line | {"event": "refused" if line["event"] == "saved" else "saved"}
        for instead in ([line, line], [], [turned]):
            forger.write_history(SITE, [*lines[:at], *instead, *lines[at + 1 :]])
            assert str(forger.folder.history(SITE)) in problems(forger), (at, instead)


@pytest.mark.parametrize("event", ["submitted", "saved"])
def test_two_lines_of_a_history_swapped(forger, event) -> None:
    lines = forger.history(SITE)
    one, other, *_ = (at for at, line in enumerate(lines) if line["event"] == event)
    lines[one], lines[other] = lines[other], lines[one]
    forger.write_history(SITE, lines)
    assert f"line {one + 1}: step {lines[one]['step_id']}" in problems(forger)


def restart(forger) -> None:
    incarnation = forger.log.state.accounts[SITE].incarnation
    forger.entries.append(Join(SITE, incarnation + 1, bytes(16), ()))
    forger.publish()


def test_an_outcome_is_not_told_again_even_after_a_restart(forger) -> None:
    lines = forger.history(SITE)
    forger.write_history(SITE, [*lines, lines[-1]])
    assert "told twice" in problems(forger)
    restart(forger)
    assert "told twice" in problems(forger)


def test_an_outcome_that_is_left_out_before_a_restart_is_missed_at_once(forger) -> None:
    """And not only when the run has finished, as that of a retired hospital never does."""
    *_, lost, last = (saved.save for saved in forger.saved(SITE))
    later = Step(StepId(SITE, last.step.id.incarnation + 1, 0), last.step.batch)
    join = Join(SITE, later.id.incarnation, bytes(16), ())
    at = forger.entries.index(last)
    forger.entries[at : at + 1] = [join, again := replace(last, step=later), Retire(SITE)]
    forger.publish()
    first_cut = forger.line(lost, "submitted")["step_id"]
    numbered = [(int(line["step_id"].split("/")[3]), line) for line in forger.history(SITE)]
    lines = [line for sequence, line in numbered if sequence < lost.step.id.sequence]
    lines += [forger.line(again, event) for event in ("submitted", "saved")]
    forger.write_history(SITE, lines)
    assert f"is told before {first_cut}" in problems(forger)


def test_a_step_that_the_log_does_not_name_is_refused_once_it_is_fenced(forger) -> None:
    lines, step = forger.history(SITE), under_next_id(forger.saved(SITE)[-1].save)

    def found(*events: str) -> str:
        forger.write_history(SITE, [*lines, *(forger.line(step, event) for event in events)])
        return problems(forger)

    assert "submitted and never decided" in found("submitted")
    assert "the log has not decided it" in found("submitted", "refused")
    restart(forger)
    assert "submitted and never decided" in found("submitted")
    assert "the log says refused" in found("submitted", "saved")
    assert not found("submitted", "refused")


def test_a_server_whose_log_is_well_chained_but_differs(forger) -> None:
    save = forger.saved(SITE)[0].save
    forger.publish()
    forger.substitute(save, replace(save, server="trunk-9"))
    forger.publish(["trunk-2"])
    assert "trunk-2/records.sqlite: record" in problems(forger)


def test_a_feed_and_a_round_index_that_do_not_follow_from_the_log(forger) -> None:
    forger.write_record("trunk-1", f"feed/{SITE}", 3, forger.log.feeds[SITE][4])
    forger.write_record("trunk-2", "rounds", 1, forger.log.facts(Closed)[1])
    found = problems(forger)
    assert f"trunk-1/records.sqlite: record 3 of feed/{SITE} disagrees" in found
    assert "trunk-2/records.sqlite: record 1 of rounds disagrees" in found


def test_the_log_is_read_past_servers_that_are_damaged_or_gone(forger) -> None:
    forger.publish()
    whole, path = read_facts(forger.folder).items, records_path(forger.folder.state("trunk-0"))
    row = encode(read_facts(forger.folder).rows[5])
    path.write_bytes(path.read_bytes().replace(row, with_flipped_bit(row)))
    shutil.rmtree(forger.folder.state("trunk-1"))
    assert read_facts(forger.folder).items == whole
    found = problems(forger)
    assert f"{path}: record 6 of log fails its checksum" in found
    assert "trunk-1/records.sqlite has 0 of the log's" in found


def test_a_disk_that_is_behind_is_no_problem_until_the_run_has_finished(forger) -> None:
    forger.substitute(forger.final_part(SITE))
    forger.publish()
    for node in ("trunk-1", SITE):
        shutil.rmtree(forger.folder.state(node))
    assert not problems(forger)


def test_what_a_hospital_has_lost_of_an_unfinished_run_is_not_called_checked(forger) -> None:
    forger.substitute(forger.final_part("hospital-1"))
    forger.publish()
    assert not verify(forger.folder)[1].unchecked
    shutil.rmtree(forger.folder.state(SITE))
    forger.folder.history(SITE).unlink()
    _, findings = verify(forger.folder)
    assert not findings.problems
    for words in (f"snapshot 0 at {SITE}, is missing", "steps that the log has decided"):
        assert words in "".join(findings.unchecked)


@pytest.mark.parametrize("node", ["trunk-1", SITE])
def test_the_log_says_whether_a_run_has_finished_and_no_other_file_does(forger, node) -> None:
    shutil.rmtree(forger.folder.state(node))
    assert node in problems(forger)
    forger.folder.report.unlink()
    assert f"snapshot {forger.final} at {node}, is missing" in problems(forger)


def test_a_finished_runs_model_is_unchecked_while_its_hospital_may_be_rebuilding_it(forger) -> None:
    shutil.rmtree(state := forger.folder.state(SITE))
    with exclusive(state):
        _, findings = verify(forger.folder)
    assert not findings.problems
    assert f"snapshot {forger.final} at {SITE}, is missing" in "".join(findings.unchecked)


def test_a_sum_that_is_damaged_scarce_or_lost(forger) -> None:
    blob = forger.log.facts(Closed)[0].round.sum_blob
    first, *others = (blob_path(forger.folder.state(name), blob) for name in forger.log.job.servers)
    first.write_bytes(with_flipped_bit(first.read_bytes()))
    found = problems(forger)
    assert f"{first} does not have the digest" in found
    assert "the sum of round 1 is on fewer than 3 disks" in found
    for path in others:
        path.unlink()
    assert "the sum of round 1 is on no trunk server's disk" in problems(forger)


def test_a_gradient_in_no_round_that_is_damaged_or_lost(forger) -> None:
    step, data = forger.saved(SITE)[-1], b"a gradient"
    step = replace(step, save=replace(step.save, trunk_digest=digest(data)))
    forger.log.state.unapplied = [replace(step, index=forger.log.state.applied)]
    states = [forger.folder.state(name) for name in step.save.shard]
    for state in states:
        with contextlib.closing(BlobFiles(state)) as files:
            asyncio.run(BlobStore(files).write(step.save.blob, data))

    def found_after_damage(*states: Path) -> str:
        for path in (blob_path(state, step.save.blob) for state in states):
            path.write_bytes(path.read_bytes().replace(data, b"a grodient"))
        check_blobs(forger.folder, forger.log, findings := Findings())
        return "\n".join(findings.problems)

    assert not found_after_damage()
    first = blob_path(states[0], step.save.blob)
    assert found_after_damage(states[0]) == f"{first} does not have the digest in its name"
    assert "is on no trunk server's disk" in found_after_damage(*states)


def test_a_step_that_sent_less_than_its_activations(forger) -> None:
    save = forger.saved(SITE)[0].save
    forger.substitute(save, replace(save, activation_bytes=save.activation_bytes // 2))
    forger.publish()
    assert f"{save.step.id.text(forger.log.run)} sent {8 << 20} bytes" in problems(forger)


@pytest.mark.parametrize(
    ("decided", "complaint"),
    [
        (lambda one, other: [one, other, other], "is decided twice"),
        (lambda one, other: [one, Refused(one.save.step, "fenced"), other], "is decided twice"),
        (lambda one, other: [one, other, replace(other, save=under_next_id(other.save))], "often"),
        (lambda one, other: [one], "was never saved"),
        (lambda one, other: [other, one], "out of turn"),
    ],
    ids=["doubled", "refused too", "doubled batch", "missing", "reordered"],
)
def test_the_facts_are_checked_without_trusting_the_rules_that_made_them(
    forger, decided, complaint
) -> None:
    log, (*_, one, other) = forger.log, forger.saved(SITE)
    items = []
    for item in log.items:
        is_replaced = isinstance(item.fact, Saved) and item.fact in (one, other)
        instead = decided(one, other) if item.fact == other else []
        items += [replace(item, fact=fact) for fact in instead] if is_replaced else [item]
    faulty = dataclasses.replace(log, items=items)
    assert complaint in "\n".join(broken_promises(faulty, Trunk(log.job).cut))
