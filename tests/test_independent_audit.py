"""The independent audit passes a true record of a run under faults, and fails doctored ones.

Runs differ in which server grants a step, tells of it, coordinates or ends with the longest log. So
a forgery starts only from what every finished run has, and makes up whatever else it needs.
"""

import copy
import json
import re
import subprocess
import sys
import time
from pathlib import Path

import msgspec
import pytest

from splitledger.data.opening import open_hospital
from tests.independent import conduct, queueing
from tests.independent.audit import judge
from tests.independent.evidence import Evidence, Life, Note, digest, gather
from tests.independent.reading import Reading
from tests.independent.retraining import Retraining
from tests.independent.schedules import SCHEDULES, play
from tests.independent.sweep import BRIEF
from tests.independent.tap import fields_of


def lines(evidence: Evidence, role: str, what: str, kind: str | None = None) -> list[dict]:
    found = (line for life in evidence.lives_of(role) for line in life.of(what))
    return [
        line for line in found if kind in (None, line.get("message", line.get("entry", "?"))[0])
    ]


def change(found: list[dict], key: str, how) -> None:
    for line in found:
        line[key] = how(line[key])


def told(evidence: Evidence, event: str) -> list[dict]:
    return [line for line in evidence.histories["hospital-0"] if line["event"] == event]


def swap_two_submissions(evidence: Evidence) -> None:
    first, second, *_ = told(evidence, "submitted")
    first["step_id"], second["step_id"] = second["step_id"], first["step_id"]


def leave_a_fenced_step_open(evidence: Evidence) -> None:
    line = {"step_id": f"{evidence.run}/hospital-0/0/0", "event": "submitted"}
    evidence.histories["hospital-0"].insert(0, line)


def rewrite_saves(evidence: Evidence, how) -> None:
    """At every server, and with a hash chain to match."""
    chain_hash, forged = bytes.fromhex(digest(evidence.run.encode())), []
    for _, entry in max(evidence.logs.values(), key=len):
        if (fields := fields_of(entry))[0] == "GroupCommit":
            for save in (each for each in fields[1] if each[0] == "Save"):
                how(save)
            entry = msgspec.msgpack.encode(fields)
        chain_hash = bytes.fromhex(digest(chain_hash + entry))
        forged.append((chain_hash, entry))
    evidence.logs = dict.fromkeys(evidence.logs, forged)


def take_an_earlier_part(evidence: Evidence) -> None:
    """For the final snapshot: that of the one before, or else the hospital's first weights."""
    name, last = "hospital-0", len(Reading(evidence).snapshots) - 1
    earlier = evidence.part(name, last - 1)
    if earlier in (None, evidence.part(name, last)):
        earlier = open_hospital(evidence.job, name, evidence.secrets[name], None).initial_state()
    forge_a_file(evidence, name, f"snapshots/{last}.safetensors", earlier)


def forge_a_file(evidence: Evidence, node: str, name: str, content: bytes) -> None:
    """It lies outside the state folders, which all copies of the evidence share."""
    path = evidence.files["trunk-0"]["records.sqlite"].parents[2] / "forged"
    path.write_bytes(content)
    evidence.files[node][name] = path


def furthest(evidence: Evidence) -> str:
    """A server whose log is shorter than this one's may truly call itself unfinished."""
    return max(evidence.logs, key=lambda server: len(evidence.logs[server]))


def write_an_end(evidence: Evidence, is_closed: bool = True, more: tuple = (0, 0, 0, 0)) -> None:
    """The true one, with `more` added to its numbers."""
    server = furthest(evidence)
    evidence.lives_of(server)[-1].lines[0]["is_closed"] = is_closed
    true = 0, len(evidence.logs[server]), len(Reading(evidence).saved), 0
    line = b"%d %d %d %d" % tuple(map(sum, zip(true, more, strict=True)))
    forge_a_file(evidence, server, "end", b"%b\n%b\n" % (line, digest(line).encode()))


def spoil_the_ends_checksum(evidence: Evidence) -> None:
    write_an_end(evidence)
    path = evidence.files[furthest(evidence)]["end"]
    path.write_bytes(path.read_bytes()[:-2] + b"x\n")


def lose_sums(evidence: Evidence) -> None:
    files = evidence.files["trunk-1"]
    evidence.files["trunk-1"] = {name: path for name, path in files.items() if "sum." not in name}


def shrink_the_budget(evidence: Evidence) -> None:
    evidence.job = msgspec.structs.replace(evidence.job, trunk_memory_mib=31)


def commit_after_the_lease(evidence: Evidence) -> None:
    for life in evidence.lives_of("trunk"):
        for line in life.of("read"):
            line["at_s"] += evidence.job.lease_s or 3600


def of_gradients(evidence: Evidence, what: str) -> list[dict]:
    return [line for line in lines(evidence, "trunk", what) if "/gradient." in line["path"]]


def give_up_a_gradient_at_once(evidence: Evidence, what: str) -> None:
    early = {"what": what, "at_s": 0, "path": naming_of_a_gradient(evidence)["to"]}
    evidence.lives_of("trunk")[-1].lines.insert(1, early)


def naming_of_a_gradient(evidence: Evidence) -> dict:
    """The step is a saved one, as no other need be kept."""
    saved = Reading(evidence).saved[-1].save.trunk_digest
    return [line for line in of_gradients(evidence, "renamed") if saved in line["to"]][-1]


def replace_what_was_found(evidence: Evidence) -> None:
    """With a draft that was never synced."""
    evidence.lives_of("trunk")[-1].lines.insert(1, naming_of_a_gradient(evidence))


def write_after_the_sync(evidence: Evidence) -> None:
    for life in evidence.lives_of("trunk"):
        for line in life.of("renamed"):
            if "/gradient." in line["path"]:
                life.lines.insert(life.lines.index(line), line | {"what": "wrote"})


def never_sync_the_blobs_folder(evidence: Evidence) -> None:
    change(lines(evidence, "trunk", "synced"), "path", lambda path: path.removesuffix("blobs"))


def bind_every_address(evidence: Evidence) -> None:
    evidence.lives_of("hospital")[0].lines.append({"what": "socket.bind", "address": ["::", 0]})


def leave_out_a_vote(evidence: Evidence) -> None:
    record = evidence.egress["hospital-0.log"]
    evidence.egress["hospital-0.log"] = record.replace(b" Vote ", b" Ask ", 1)


def send_half_a_payload(evidence: Evidence) -> None:
    life = evidence.lives_of("hospital")[0]
    life.lines.append(life.of("began")[0] | {"size": 7})


def insert(evidence: Evidence, *entries: list) -> None:
    """Just after `Begin`. It breaks the hash chain too."""
    for log in evidence.logs.values():
        at = 1 + [fields_of(entry)[0] for _, entry in log].index("Begin")
        log[at:at] = [(b"", msgspec.msgpack.encode(entry)) for entry in entries]


def forget_a_server(evidence: Evidence) -> None:
    """Which holds a replica of every step."""
    rewrite_saves(evidence, lambda save: save.__setitem__(3, [*save[3][:2], "trunk-2"]))
    evidence.job = msgspec.structs.replace(evidence.job, trunk_servers=2)


def drain_unheeded(evidence: Evidence) -> None:
    """At a server that took a replica of the last step."""
    save = Reading(evidence).saved[-1].save
    server = min(set(save.shard) - {save.server})
    insert(evidence, ["Drain", server, 0])
    for log in evidence.logs.values():
        since = 1 + [fields_of(entry)[0] for _, entry in log].index("Drain")
        log.append((b"", msgspec.msgpack.encode(["Leave", server, since])))


def revoke_unheeded(evidence: Evidence) -> None:
    serials = [line["serial"] for line in lines(evidence, "trunk", "opened")]
    order = {"serials": serials, "at_s": 0, "boot": evidence.lives[0].clock, "unheard": []}
    evidence.revoked.append(order)


def retire_one_that_is_there(evidence: Evidence) -> None:
    """The check allows 5 s for hearsay, and on a quick machine the hospital trains for less."""
    life, entry = evidence.lives_of("trunk")[-1], ["Retire", "hospital-0"]
    heard_s = min(
        frame["at_s"] for frame in evidence.lives_of("hospital-0")[0].frames("got", "News")
    )
    life.lines.append({"what": "proposed", "at_s": heard_s + 5.1, "entry": entry})
    for log in evidence.logs.values():
        log.append((b"", msgspec.msgpack.encode(entry)))


def share_a_score(evidence: Evidence) -> None:
    score = ["Score", "hospital-0", 1, 9, 0, "00" * 16, "00" * 64]
    lines(evidence, "hospital", "sent", "Propose")[0]["message"][1] = score


def vote_before_the_sync(evidence: Evidence) -> None:
    lines(evidence, "hospital", "sent", "Vote")[0]["began_s"] = 0


def read_another_log(evidence: Evidence) -> None:
    for line in lines(evidence, "trunk", "sent", "Heartbeat"):
        line["message"][4] = "00" * 16


def tell_before_writing(evidence: Evidence) -> None:
    """Some server has told each outcome, though others may have had only empty news."""
    life, items = next(
        (life, news["message"][1])
        for life in evidence.lives_of("trunk")
        for news in life.frames("sent", "News")
        if news["message"][1]
    )
    items[-1][0] = max(line["position"] for line in life.of("archived")) + 1


def take_a_second_grant(evidence: Evidence) -> None:
    talks = (
        (life, talk) for life in evidence.lives_of("hospital") for talk in life.conversations()
    )
    life, granted = next((life, talk) for life, talk in talks if talk.step)
    life.lines += [granted.frames[0], granted.frame("Grant"), granted.frame("Activations")]


def report_a_save(evidence: Evidence, **changes: object) -> None:
    """The last one, from its granter. If that server coordinates, it has sent no such report."""
    step = Reading(evidence).saved[-1]
    life = next(
        life
        for life in evidence.lives_of(step.save.server)
        if any(talk.step == step.save.step for talk in life.conversations())
    )
    _, (_, *health), _, *rest = lines(evidence, "trunk", "sent", "Report")[0]["message"]
    report = ["Report", [0, *health], [["Save", *step.save._replace(**changes)]], *rest]
    at_s = life.lines[-1]["at_s"]
    sent = {"what": "sent", "message": report, "size": 0, "began_s": at_s}
    opened = {"what": "opened", "peer": "trunk-0", "serial": 0}
    life.lines += [line | {"line": -1, "at_s": at_s} for line in (opened, sent)]


def pad_a_voucher(evidence: Evidence, field: int) -> None:
    entries = (line["message"][1] for line in lines(evidence, "hospital", "sent", "Propose"))
    next(entry[5] for entry in entries if entry[0] == "Join" and entry[5])[field] += "00" * 100


def name_another_granter(save: list) -> None:
    save[2] = "trunk-1" if save[2] == "trunk-0" else "trunk-0"


def enlist_another_machine(evidence: Evidence) -> None:
    """Which holds nothing, so that all three replicas are on one machine of two."""
    evidence.job, evidence.files["trunk-3"] = evidence.job.grown((), added_servers=1), {}
    insert(evidence, ["Add", "trunk-3", "elsewhere:1"], ["Enlist", "trunk-3"])


def join_with_another_count(evidence: Evidence) -> None:
    entries = (line["message"][1] for line in lines(evidence, "hospital", "sent", "Propose"))
    next(entry for entry in entries if entry[0] == "Join")[6] = 693


def say_in(evidence: Evidence, kind: str, field: int, value: object) -> None:
    lines(evidence, "hospital", "sent", kind)[0]["message"][field] = value


def name_shorter_leases(evidence: Evidence) -> None:
    evidence.job = msgspec.structs.replace(evidence.job, lease_s=None)
    for line in lines(evidence, "trunk", "got", "Ask"):
        line["message"][4] = 0.001


def trim_too_far(evidence: Evidence) -> None:
    beyond = 1 + max(map(len, evidence.logs.values()))
    evidence.lives_of("trunk")[-1].lines.append({"what": "trimmed", "through": beyond})


def call_the_cut_sparse(evidence: Evidence) -> None:
    network = msgspec.structs.replace(evidence.job.network, cut="sparse")
    evidence.job = msgspec.structs.replace(evidence.job, network=network)


FORGERIES = [
    ("one_log", lambda e: e.logs["trunk-1"].pop(3)),
    ("printed_log", lambda e: e.printed[-1].update(studies=31)),
    ("exactly_once", lambda e: rewrite_saves(e, lambda save: save.__setitem__(10, 1 << 20))),
    ("told_the_truth", lambda e: told(e, "saved")[0].update(event="refused")),
    ("told_everything", lambda e: e.histories["hospital-0"].remove(told(e, "saved")[0])),
    ("told_the_truth", lambda e: e.histories["hospital-0"].append(told(e, "saved")[-1])),
    ("told_everything", leave_a_fenced_step_open),
    ("in_order", swap_two_submissions),
    ("snapshots", take_an_earlier_part),
    ("replicas", lose_sums),
    ("trunk_disks", lambda e: e.files["trunk-1"].update(spool=Path("spool"))),
    ("trunk_disks", lambda e: e.files["trunk-1"].update(end=Path(__file__))),
    ("trunk_disks", lambda e: write_an_end(e, is_closed=False)),
    ("trunk_disks", lambda e: write_an_end(e, more=(1, 0, 0, 0))),
    ("trunk_disks", lambda e: write_an_end(e, more=(0, -1, 0, 0))),
    ("trunk_disks", lambda e: write_an_end(e, more=(0, 0, 1, 0))),
    ("trunk_disks", lambda e: write_an_end(e, more=(0, 0, 0, 1))),
    ("trunk_disks", spoil_the_ends_checksum),
    ("no_tracebacks", lambda e: e.said.update({"trunk-1": "Traceback (most recent call last)"})),
    ("on_time", lambda e: e.fired[0].update(saved=e.job.total_steps)),
    ("boundary", lambda e: lines(e, "hospital", "sent", "Vote")[0]["message"].append(0.693)),
    ("boundary", lambda e: lines(e, "hospital", "sent", "Activations")[0].update(size=1 << 21)),
    ("payloads", lambda e: change(lines(e, "hospital", "sent"), "digest", lambda d: d[::-1])),
    ("votes", lambda e: rewrite_saves(e, lambda save: save.__setitem__(12, b"\0" * 64))),
    ("kept", replace_what_was_found),
    ("boundary", lambda e: e.lives_of("hospital")[0].lines.append({"what": "socket.listen"})),
    ("boundary", bind_every_address),
    ("boundary", lambda e: pad_a_voucher(e, 1)),
    ("boundary", lambda e: pad_a_voucher(e, 2)),
    ("leases", lambda e: report_a_save(e, step=[["hospital-0", 1, 9999], 0])),
    ("leases", commit_after_the_lease),
    ("leases", lambda e: rewrite_saves(e, name_another_granter)),
    ("durable_at_the_trunk", lambda e: change(lines(e, "trunk", "synced"), "path", str.upper)),
    ("durable_at_the_trunk", lambda e: change(of_gradients(e, "synced"), "held", str.upper)),
    ("durable_at_the_trunk", write_after_the_sync),
    ("durable_at_the_trunk", never_sync_the_blobs_folder),
    (
        "durable_at_the_hospital",
        lambda e: change(lines(e, "hospital", "recorded"), "at_s", lambda s: s + 9),
    ),
    ("final", lambda e: change(lines(e, "trunk", "archived"), "position", lambda p: p - 1)),
    ("final", tell_before_writing),
    ("final", read_another_log),
    ("payloads", take_a_second_grant),
    ("durable_at_the_trunk", lambda e: report_a_save(e, trunk_digest="00" * 16)),
    ("durable_at_the_trunk", lambda e: report_a_save(e, private_digest="00" * 16)),  # not its vote
    ("shut_out", revoke_unheeded),
    ("absences", retire_one_that_is_there),
    ("boundary", share_a_score),
    ("recorded", vote_before_the_sync),
    ("kept", lambda e: give_up_a_gradient_at_once(e, "removed")),
    ("kept", lambda e: give_up_a_gradient_at_once(e, "wrote")),
    ("sealed", leave_out_a_vote),
    ("recorded", leave_out_a_vote),
    ("recorded", send_half_a_payload),
    ("recorded", lambda e: change(lines(e, "hospital", "flushed"), "size", lambda s: s - 200)),
    ("obeyed", lambda e: e.obeyed.append({"command": ["admit", "hospital-2"]})),
    ("obeyed", lambda e: e.obeyed.append({"command": ["retire", "hospital-1"]})),
    ("pauses", lambda e: insert(e, ["Pause", 0])),
    ("tapped", lambda e: e.lives.clear()),
    ("tapped", lambda e: [life.lines.clear() for life in e.lives_of("hospital-1")]),
    ("stages", forget_a_server),
    ("waivers", lambda e: say_in(e, "Propose", 1, ["Waive", "hospital-0", 5, 0, 1, "00" * 64])),
    ("counts", lambda e: e.studies.update({"hospital-0": 331})),
    ("exactly_once", lambda e: e.studies.update({"hospital-0": 353})),
    ("machines", lambda e: e.hosts.update({"trunk-1": "elsewhere"})),
    ("replicas", enlist_another_machine),
    ("durable_at_the_trunk", enlist_another_machine),
    ("never_undone", lambda e: lines(e, "trunk", "read")[5].update(digest="00" * 16)),
    ("numbers", join_with_another_count),
    ("numbers", lambda e: pad_a_voucher(e, 3)),
    ("numbers", lambda e: say_in(e, "Ask", 4, 3601)),
    ("numbers", lambda e: say_in(e, "Ask", 1, [1, 693_147])),
    ("numbers", lambda e: say_in(e, "Ask", 1, [693_147, 0])),
    ("numbers", lambda e: say_in(e, "Ask", 6, 9)),
    ("numbers", lambda e: say_in(e, "Ask", 7, 9)),
    ("boundary", lambda e: say_in(e, "Activations", 3, 9)),
    ("boundary", lambda e: say_in(e, "Activations", 1, 4)),
    ("boundary", call_the_cut_sparse),
    ("leases", name_shorter_leases),
    ("trimmed", trim_too_far),
    ("draining", drain_unheeded),
    ("memory", shrink_the_budget),
    ("memory", lambda e: lines(e, "trunk", "wrote")[0].update(path="/var/activations")),
]


def test_it_passes_a_true_record_and_fails_each_forgery(tmp_path: Path) -> None:
    assert play("small", tmp_path) == "finished"
    evidence = gather(tmp_path / "run")
    reading = Reading(evidence)
    retraining = Retraining(evidence, reading)
    verdict = judge(evidence, reading, retraining)
    assert reading.is_finished and not verdict.broken, verdict.describe()

    for make_up in (write_an_end, report_a_save):  # and with no change, they are true
        make_up(true := copy.deepcopy(evidence))
        assert not judge(true, reading, retraining).broken, make_up

    for check, doctor in FORGERIES:
        doctor(forged := copy.deepcopy(evidence))
        assert check in judge(forged, Reading(forged), retraining).broken, doctor

    forged = copy.deepcopy(evidence)
    rewrite_saves(
        forged, lambda save: save.__setitem__(11, 1.01 * save[11])
    )  # which changes no weight
    assert "has norm" in Retraining(forged, Reading(forged)).differences[0]

    other = 0 if any(step.save.version for step in reading.saved) else 1
    rewrite_saves(evidence, lambda save: save.__setitem__(4, other))  # the version that each read
    reading = Reading(evidence)
    assert "replay" in judge(evidence, reading, Retraining(evidence, reading)).broken


def test_the_brief_sweep_plays_a_schedule_for_every_promise() -> None:
    drawn = {"random-N", "wide-N", "sparse-N", "queue-N"}
    for row in (
        Path(__file__).with_name("independent").joinpath("PROMISES.md").read_text().split("\n")
    ):
        named = set(re.findall(r'"([\w-]+)"', row))
        assert named <= {*SCHEDULES, *drawn}, row
        assert not named or named & {*BRIEF, *drawn}, row


@pytest.mark.drill
@pytest.mark.parametrize(
    "name", [*SCHEDULES, "random-1", "random-2", "random-3", "wide-1", "sparse-1"]
)
def test_every_promise_holds(name: str, tmp_path: Path) -> None:
    command = [sys.executable, "-m", "tests.independent", "drill", str(tmp_path), name]
    done = subprocess.run(command, capture_output=True, text=True, cwd=Path(__file__).parents[1])
    assert done.returncode == 0, done.stdout + done.stderr


def last_view(record: queueing.Record, who: str, old: str, new: str) -> None:
    change(record.obeyed("jobs", "--json", who)[-1:], "out", lambda out: out.replace(old, new))


def start_at(record: queueing.Record, job: str, site: str, at_s: float) -> None:
    record.began_s.setdefault((job, site), []).append(at_s)


def delay(record: queueing.Record, job: str, by_s: float) -> None:
    change(record.jobs[job][0].histories["mercy"], "time", lambda at_s: at_s + by_s)


QUEUE_FORGERIES = [
    ("commands_last", lambda r: change(r.obeyed("decline"), "held", lambda _: {})),
    (
        "refusals",
        lambda r: change(r.commands("approve", "second", "charite"), "status", lambda _: 0),
    ),
    ("refusals", lambda r: r.lines.append({"what": "exit", "node": "mercy", "status": 1})),
    ("consent", lambda r: start_at(r, "second", "charite", time.time())),
    ("consent", lambda r: start_at(r, "second", "st-marys", 0)),
    ("consent", lambda r: change(r.of("import"), "kind", lambda _: "spoilt")),
    ("withdrawals", lambda r: start_at(r, "endless", "st-marys", time.time())),
    ("outcomes", lambda r: last_view(r, "mercy", '"finished"', '"running"')),
    ("outcomes", lambda r: r.jobs["second"][1].saved.pop()),
    ("shown_truly", lambda r: last_view(r, "watcher", '"finished"', '"waiting"')),
    ("shown_truly", lambda r: delay(r, "first", 3600)),
    ("one_at_a_time", lambda r: delay(r, "second", 3600)),
    ("kept_apart", lambda r: r.jobs["heir"][1].saved.append(r.jobs["first"][1].saved[0])),
    ("privacy", lambda r: r.epsilons.update(second=2.0)),
    ("removal", lambda r: r.left.append(Path("nodes/trunk-0/records.sqlite"))),
    ("one_enrolment", lambda r: r.ports.pop()),
    ("queue_boundary", lambda r: r.sites[0].of("sent")[0]["message"].append("study-7")),
    ("queue_boundary", lambda r: r.jobs["first"][0].egress.pop("mercy.queue.log")),
]


@pytest.mark.drill
def test_many_jobs_keep_every_promise_and_each_forgery_fails(tmp_path: Path) -> None:
    test_every_promise_holds("queue-1", tmp_path)
    record = queueing.read_record(tmp_path / "queue-1/run")
    for check, doctor in QUEUE_FORGERIES:
        doctor(forged := copy.deepcopy(record))
        assert [each for each in getattr(queueing, check)(forged) if not isinstance(each, Note)]


def record_of(*commands: dict) -> queueing.Record:
    usual = {"what": "command", "status": 0, "time": 0, "out": ""}
    return queueing.Record([usual | each for each in commands], {}, {}, {}, [], set(), [])


def listing(**hospitals: list[str]) -> dict:
    usual = {"state": "running", "unanswered": [], "declined": [], "saved_steps": 0}
    jobs = [usual | {"name": name, "run": name, "hospitals": of} for name, of in hospitals.items()]
    return {"who": "watcher", "words": ["jobs", "--json"], "out": json.dumps(jobs)}


@pytest.mark.parametrize(
    ("name", "site", "is_sound"),
    [("b", "ost", True), ("b", "mercy", False), ("first", "ost", False)],
)
def test_only_later_jobs_of_different_hospitals_may_run_together(name, site, is_sound) -> None:
    shown = listing(a=["mercy"], **{name: [site]})
    assert any(queueing.shown_truly(record_of(shown, shown))) != is_sound


@pytest.mark.parametrize(
    ("at_first", "at_last", "is_sound"),
    [("r-", "rr", True), ("ww", "rr", True), ("w-", "rr", False), ("rr", "r-", False)],
)
def test_a_command_must_be_stored_as_it_returns_and_in_the_end(at_first, at_last, is_sound) -> None:
    disks = {"r": [["Answer", "a", "declined", "ost"]], "w": [["Withdrawal", "a", "ost"]], "-": []}
    commands = (
        {"who": "ost", "words": [verb, "a"], "held": dict(enumerate(map(disks.get, letters)))}
        for verb, letters in (("decline", at_first), ("jobs", at_last))
    )
    assert any(queueing.commands_last(record_of(*commands, listing(a=[])))) != is_sound


@pytest.mark.parametrize("ending", ["draft", "0123abcd.draft"])
@pytest.mark.parametrize("flaw", ["", "other bytes", "another blob"])
def test_only_its_own_whole_draft_may_replace_a_blob(ending: str, flaw: str) -> None:
    blob = f"blobs/sum.1.{digest(b'sum')}"
    draft = f"{blob.replace('.1.', '.2.') if flaw == 'another blob' else blob}.{ending}"
    held = digest(b"other" if flaw == "other bytes" else b"sum")
    life = Life("trunk-0", [{"what": "synced", "path": draft, "held": held}])
    life.lines.append({"what": "renamed", "path": draft, "to": f"{blob}.safetensors", "at_s": 1})
    life.lines.append({"what": "synced", "path": "blobs", "began_s": 2, "at_s": 3})
    assert any(conduct._given_up(life)) == bool(flaw)
    assert bool(conduct._durable_s(life)) != bool(flaw)


@pytest.mark.parametrize(("renamed_s", "is_durable"), [((1, 3), True), ((2.5, 3), False)])
def test_a_second_whole_draft_does_not_undo_the_sync_of_the_first(renamed_s, is_durable) -> None:
    blob, life = f"blobs/sum.1.{digest(b'sum')}", Life("trunk-0", [])
    for ending, at_s in zip(("draft", "0123abcd.draft"), renamed_s, strict=True):
        draft = {"path": f"{blob}.{ending}", "held": digest(b"sum"), "to": f"{blob}.safetensors"}
        life.lines.extend(draft | {"what": what, "at_s": at_s} for what in ("synced", "renamed"))
    life.lines.append({"what": "synced", "path": "blobs", "began_s": 2, "at_s": 4})
    assert bool(conduct._durable_s(life)) == is_durable
