"""Checks of what the taps saw. Times are compared only if they were read from the same clock."""

import bisect
import contextlib
import math
import re
from collections import defaultdict
from pathlib import PurePath
from typing import NamedTuple

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.utils import decode_dss_signature

from tests.independent.evidence import Conversation, Evidence, Life, Note, digest
from tests.independent.reading import Reading, Round, Save, blob_of, step_id
from tests.independent.records import TRUNK_FILE
from tests.independent.retraining import STUDY_VALUES, Retraining

STUDY_BYTES = {"Activations": 4 * STUDY_VALUES, "FeatureGradient": 4 * 128}
_STORING_S = 1.0  # from choosing the servers for a blob until its first replica is durable
RSS_SLACK_MIB = 256  # versions, sums and kernels, none of which grow with the load

# All that a hospital may say, with N for a number, D for a digest, R for a reason, H for itself,
# S for a signature, K for its signing key, C for its certificate and P for that one's signature.
_STEP = r"\[\[H N N\] N\]"
_STEPS = rf"\[({_STEP} ?){{0,64}}\]"
_SAYINGS = re.compile(
    rf"\[(Ask \[N N\] N N N N N N|Recompute N N (True|False) (None|D) (True|False)"
    rf"|Activations N (None|\[{_STEP} N S\]) None"
    rf"|FeatureGradient None|Vote {_STEP} N N D D S"
    r"|Follow N N D (True|False)|AskRevoked \[N N N\] \[\]|AskSnapshots|Failure R"
    r"|Propose \[SettledPart N H N D (None|D) S D\] \[N D\] False"
    rf"|Propose \[(Refuse {_STEP} R|Part N H N D (None|D)|Waive H N (None|N) N"
    rf"|Join H N D {_STEPS} (None|\[K C P D\]) N (True|False)) S\] \[N D\] (True|False))\]"
)
_IPV6_TRIAL = ["::1", 0]  # which urllib3 binds and closes when it is imported, as by pydicom
_SCORE = "[Propose [Score H N N N D S] [N D] False]"  # only if its policy allows
_BYTES = {"D": "[0-9a-f]{32}", "K": "[0-9a-f]{64}", "S": "[0-9a-f]{128}"}
_REASONS = {
    *("lease-expired", "no-room", "not-ready", "server-lost", "hospital-lost", "hospital-silent"),
    *("fenced", "non-finite", "not-durable", "not-found", "forbidden", "forked"),
    *("model-failed", "miscomputed"),
}


class Report(NamedTuple):
    health: list
    entries: list
    hospitals: list[str]
    absences: dict | None
    work: list | None
    delays: list | None
    present: list[str]
    stopped: list[str]
    departures: list | None
    echo: int

    @property
    def durable(self) -> int:
        return self.health[0]


class Heartbeat(NamedTuple):
    is_fit: bool
    servers: dict
    position: int
    chain_hash: str
    addresses: dict
    facts_hash: str
    absences: dict | None
    plan: list
    pruned: int
    stragglers: list
    number: int
    is_doubtful: bool


def _kind_of(der: bytes, hospital: str) -> str:
    """Both readers raise `ValueError` for a byte too many."""
    with contextlib.suppress(ValueError):
        return "P" if max(decode_dss_signature(der)).bit_length() <= 256 else "a long proof"
    subject = x509.load_der_x509_certificate(der).subject
    return "C" if hospital in (each.value for each in subject) else "another's certificate"


def shape_of(value, hospital: str) -> str:
    if isinstance(value, dict):
        value = [each for pair in value.items() for each in pair]
    if isinstance(value, list):
        return f"[{' '.join(shape_of(each, hospital) for each in value)}]"
    if type(value) is int and 0 <= value < 2**31:
        return "N"
    word = str(value)
    for shape, form in _BYTES.items():
        if re.fullmatch(form, word):
            return shape
    with contextlib.suppress(ValueError):
        return _kind_of(bytes.fromhex(word), hospital)
    return "H" if word == hospital else "R" if word in _REASONS else word


def _steps(evidence: Evidence, role: str) -> dict[str, list[tuple[Life, Conversation]]]:
    """The conversations in which each step was named."""
    found = defaultdict(list)
    for life in evidence.lives_of(role):
        for talk in life.conversations():
            if talk.step:
                found[step_id(evidence.run, talk.step)].append((life, talk))
    return found


def _size_of(evidence: Evidence, message: list, studies: int) -> int | None:
    """What its payload must weigh. `Activations` names the bytes that a sparse cut has spared."""
    whole = studies * STUDY_BYTES.get(message[0], 0)
    if message[0] != "Activations":
        return whole
    spared = message[1]
    if not evidence.is_sparse:
        return None if spared else whole
    return whole + whole // 32 - spared if spared <= whole and spared % 4 == 0 else None


def boundary(evidence: Evidence, reading: Reading, _):
    for life in evidence.lives_of("hospital"):
        for line in life.of("stray", "socket.listen", "socket.sendto", "socket.sendmsg"):
            yield f"{life.node} went round its connections: {line}"
        for line in life.of("socket.bind"):
            if line["address"] != _IPV6_TRIAL:
                yield f"{life.node} bound {line['address']}"
        for line in life.of("socket.connect") if evidence.addresses else ():
            if (
                "{}:{}".format(*line["address"])
                not in evidence.addresses[life.node] | reading.addresses
            ):
                yield f"{life.node} dialled {line['address']}"
        for talk in life.conversations():
            if talk.peer not in evidence.job.servers:
                yield f"{life.node} spoke to {talk.peer}"
            studies = talk.opening[2] if talk.opening[0] == "Recompute" else 0
            if talk.step:
                *_, studies = evidence.place(life.node, talk.step[1])
            for frame in (frame for frame in talk.frames if frame["what"] == "sent"):
                size = _size_of(evidence, frame["message"], studies)
                shape = shape_of(frame["message"], life.node)
                is_shared = shape == _SCORE and life.node in evidence.sharing
                if is_shared and not evidence.job.training.keeps_best:  # so it names no studies
                    is_shared = frame["message"][1][5] == "00" * 16
                if not (_SAYINGS.fullmatch(shape) or is_shared) or frame["size"] != size:
                    yield f"{life.node} sent {frame['message']} with {frame['size']} bytes"


def numbers(evidence: Evidence, *_):
    """A number that a hospital chooses is what the protocol says, and so carries nothing else."""
    job = evidence.job
    for life in evidence.lives_of("hospital"):
        tickets = sorted(ask["message"][1][1] for ask in life.frames("sent", "Ask"))
        if tickets and tickets[-1] >= len(tickets) + len(life.of("opened")):  # some never left
            yield f"{life.node} did not number its asks one after another"
        proposed = (frame["message"][1] for frame in life.frames("sent", "Propose"))
        incarnations = {entry[2] for entry in proposed if entry[0] == "Join"}
        for ask in life.frames("sent", "Ask"):
            if ask["message"][1][0] not in incarnations:
                yield f"{life.node} has a ticket of no incarnation of its own"
            lease_s = ask["message"][4]
            if not (lease_s == math.ceil(job.lease_s) if job.lease_s else 10 <= lease_s <= 3600):
                yield f"{life.node} asked for a lease of {lease_s} s"
            if ask["message"][6] not in range(0, 101, 10) or ask["message"][7] % 10:
                yield f"{life.node} told how busy it is more exactly than it need"
        for entry in (frame["message"][1] for frame in life.frames("sent", "Propose")):
            if entry[0] == "Join" and entry[6] not in (0, evidence.studies[life.node]):
                yield f"{life.node} said that it has {entry[6]} studies"
            if entry[0] == "Join" and entry[5] and entry[5][3] != digest(evidence.run.encode()):
                yield f"{life.node} vouched for its key in another run than {evidence.run}"


def payloads(evidence: Evidence, reading: Reading, retraining: Retraining):
    """Every byte of a saved step's four payloads is what the network gives, and so nothing else."""
    asked = _steps(evidence, "hospital")
    yield from (f"{step} was tried twice" for step, talks in asked.items() if len(talks) > 1)
    for step, due in retraining.payloads.items():
        frames = [frame for _, talk in asked[step] for frame in talk.frames if frame["size"]]
        if {frame["message"][0]: frame["digest"] for frame in frames} != due:
            yield f"{step} carried other payloads than training again gives"


def _proposals(life: Life) -> list[dict]:
    """With a line for each entry in a group commit or a group. To report one is to propose it."""
    found = []
    for line in life.of("proposed", "posted", "read", "sent"):
        kind, *fields = line.get("entry") or line["message"]
        if kind == "GroupCommit":
            found += [line | {"entry": each} for each in fields[0]]
        elif kind == "SaveGroup":
            shared = {"sum": blob_of(Save(*fields[0][0][1:]), fields[1])}
            found += [line | shared | {"entry": each} for each in fields[0]]
        elif kind == "Report":
            handed_in = {"what": "proposed", "at_s": line["began_s"]}
            found += [handed_in | {"entry": each} for each in Report(*fields).entries]
        elif "entry" in line:
            found.append(line)
    return found


def _handed(life: Life) -> set[str]:
    """The Saves that their granters gave to this coordinator."""
    peers = {line["line"]: line["peer"] for line in life.of("opened")}
    given = [(it, Report(*it["message"][1:]).entries) for it in life.frames("got", "Report")]
    proposed = [(it, it["message"][1]) for it in life.frames("got", "Propose")]
    given += [(frame, entry[1]) for frame, entry in proposed if entry[0] == "SaveGroup"]
    return {
        str(entry)
        for frame, entries in given
        for entry in entries
        if entry[0] == "Save" and entry[2] == peers[frame["line"]]
    }


def leases(evidence: Evidence, reading: Reading, _):
    """The ledger had shown a saved step's Save to its granter before the lease ended."""
    asked, read_s, proposed = _steps(evidence, "trunk"), {}, set()
    for life in evidence.lives_of("trunk"):
        handed = _handed(life)
        for line in (line for line in _proposals(life) if line["entry"][0] == "Save"):
            step = step_id(evidence.run, line["entry"][1])
            if line["what"] == "read":
                group_at = line["position"] if "sum" in line else None
                read_s.setdefault((id(life), step, group_at), line["at_s"])
            elif any(own is life and talk.frame("Grant") for own, talk in asked[step]):
                proposed.add(step)
            elif str(line["entry"]) not in handed:
                yield f"{life.node} proposed to save {step}, which it had not granted"
    yield from (f"nobody proposed {s.step_id}" for s in reading.saved if s.step_id not in proposed)
    for step in reading.saved:
        grants = [(life, it) for life, talk in asked[step.step_id] if (it := talk.frame("Grant"))]
        if len(grants) != 1 or grants[0][0].node != step.save.server:
            yield f"{step.step_id} was not granted once, by {step.save.server}"
            continue
        [(life, grant)] = grants
        group_at = step.group and step.group.position
        took_s = read_s.get((id(life), step.step_id, group_at), math.inf) - grant["at_s"]
        if took_s > min(_lease_s(evidence, talk) for _, talk in asked[step.step_id]):
            yield f"{step.step_id} is saved, but was seen committed {took_s:.2f} s after Grant"
    for step in (step for step in reading.decided if not step.save):
        for life, talk in asked[step.step_id]:
            grant, seen_s = (
                talk.frame("Grant"),
                read_s.get((id(life), step.step_id, None), -math.inf),
            )
            if grant and seen_s - grant["at_s"] > _lease_s(evidence, talk):
                yield Note("a Save was seen committed after its lease, and its step was refused")


def _lease_s(evidence: Evidence, talk) -> float:
    """The job's, or else what the `Ask` named before the grant."""
    return evidence.job.lease_s or talk.opening[4]


def votes(evidence: Evidence, reading: Reading, _):
    """The log saves a step just as its hospital voted for it, and with that vote's signature."""
    asked = _steps(evidence, "trunk")
    for step, save in ((step, step.save) for step in reading.saved):
        versions = save.version, save.private_version
        due = ["Vote", save.step, *versions, save.trunk_digest, save.private_digest, save.signature]
        heard = (talk.frame("Vote") for _, talk in asked[step.step_id])
        if due not in (vote["message"] for vote in heard if vote):
            yield f"{step.step_id} is saved otherwise than it was voted for"


def _is_whole(draft: PurePath, blob: PurePath, held: dict[str, str]) -> bool:
    """Says whether this is a draft of that blob, and held its digest when it was last synced."""
    stem = re.sub(r"\.[0-9a-f]{8}\Z", "", draft.stem)  # which a second draft of one blob adds
    is_its_own = blob == draft.with_name(f"{stem}.safetensors")
    return is_its_own and held.get(draft.name) == stem.rpartition(".")[2]


def _durable_s(life: Life) -> dict[str, float]:
    """When each blob, named LABEL.DIGEST, was first whole on disk under a synced name."""
    held, named, durable = {}, {}, {}
    for line in life.of("synced", "renamed", "wrote"):
        path = PurePath(line["path"])
        if line["what"] == "renamed":
            target = PurePath(line["to"])
            if path.parent.name == "blobs" and _is_whole(path, target, held):
                named.setdefault(target.stem.partition(".")[2], line["at_s"])
        elif path.name != "blobs":
            held[path.name] = line.get("held")  # a write undoes an earlier sync
        else:
            for content in [each for each, at_s in named.items() if at_s < line["began_s"]]:
                durable.setdefault(content, line["at_s"])
                del named[content]
    return durable


def _blobs(kind: str, fields: list) -> list[str]:
    if kind == "Save":
        save = Save(*fields)
        return [blob_of(save, save.trunk_digest)]
    closing = Round(*fields)
    contents = filter(None, (closing.sum_digest, closing.state_digest))
    return [f"{closing.version}.{content}" for content in contents]


def _archived_by(archived: list[dict], at_s: float) -> int:
    count = bisect.bisect(archived, at_s, key=lambda line: line["at_s"])
    return archived[count - 1]["position"] if count else 0


def _read_at_most(archived: list[dict], at_s: float) -> float:
    """The next write of the log may have begun already. The one after it has all that was read."""
    later = archived[bisect.bisect(archived, at_s, key=lambda line: line["at_s"]) :][:2]
    return later[1]["position"] if len(later) == 2 else math.inf


def durable_at_the_trunk(evidence: Evidence, reading: Reading, _):
    for life in evidence.lives_of("trunk"):
        own, holders, votes = _durable_s(life), defaultdict(dict), {}
        for talk in life.conversations():
            if talk.opening[0] == "Store" and (done := talk.frame("Done")):
                content = ".".join(talk.opening[1][1:])
                if done["what"] == "got":
                    holders[content].setdefault(talk.peer, done["at_s"])
                elif own.get(content, math.inf) > done["at_s"]:
                    yield f"{life.node} acknowledged {talk.opening[1]} before it was durable"
            elif vote := talk.frame("Vote"):
                votes[step_id(evidence.run, vote["message"][1]), vote["message"][5]] = vote["at_s"]
        handed = _handed(life)  # which were checked at their granters
        archived = life.of("archived")
        for line in (line for line in _proposals(life) if line["what"] == "proposed"):
            kind, *fields = line["entry"]
            if kind not in ("Save", "Round") or str(line["entry"]) in handed:
                continue
            vote = kind == "Save" and (step_id(evidence.run, fields[0]), fields[7])
            if vote and votes.get(vote, math.inf) > line["at_s"]:
                yield f"{life.node} proposed {fields[0]} without the hospital's vote"
            for content in [line["sum"]] if "sum" in line else _blobs(kind, fields):
                times_s = holders[content] | {life.node: own.get(content, math.inf)}
                disks = {server for server, at_s in times_s.items() if at_s < line["at_s"]}
                known = _archived_by(archived, min(*times_s.values(), line["at_s"]) - _STORING_S)
                lineups = reading.lineups_from(known, _read_at_most(archived, line["at_s"]))
                left, hosts = min(map(len, lineups)), min(map(reading.machines, lineups))
                is_short = len(disks) < min(2, left) or reading.machines(disks) < min(2, hosts)
                if is_short or (kind == "Save" and set(fields[2]) - disks):
                    yield f"{life.node} proposed {kind} {fields[0]} while it was on {sorted(disks)}"
                elif len(disks) < min(3, left):
                    yield Note(f"a {kind} was proposed with two replicas, not three")
                elif reading.machines(disks) < min(3, hosts):
                    yield Note(f"a {kind} was proposed with replicas on two machines, not three")


def durable_at_the_hospital(evidence: Evidence, reading: Reading, retraining: Retraining):
    asked = _steps(evidence, "hospital")
    recorded_s = {
        (id(life), line["digest"]): line["at_s"]
        for life in evidence.lives_of("hospital")
        for line in reversed(life.of("recorded"))
    }
    for step, content in retraining.gradients.items():
        for life, talk in asked[step]:
            vote = talk.frame("Vote")  # a process may die between sending it and noting that
            if recorded_s.get((id(life), content), math.inf) >= (
                vote["at_s"] if vote else math.inf
            ):
                yield f"{step} was voted for before its gradient was on the hospital's disk"


def _archiving(life: Life, *whats: str):
    """Those lines, each with how much of the log was then on that server's own disk."""
    here = 0
    for line in life.of("archived", *whats):
        if line["what"] == "archived":
            here = max(here, line["position"])
        else:
            yield line, here


def final(evidence: Evidence, reading: Reading, _):
    """A server tells a hospital only what is on its own disk, and all that is told is the log."""
    chain_hashes = {
        position: chain_hash.hex()
        for position, (chain_hash, _) in enumerate(reading.entries, start=1)
    }
    for life in evidence.lives_of("trunk"):
        for line, here in _archiving(life, "sent"):
            kind, *fields = line["message"]
            if kind == "Report" and (claimed := Report(*fields).durable) > here:
                yield f"{life.node} claimed {claimed} entries on its disk, which had {here}"
            elif kind == "Heartbeat":
                beat = Heartbeat(*fields)  # whose entries may not have reached any server's disk
                is_true = chain_hashes.get(beat.position, beat.chain_hash) == beat.chain_hash
                if not (is_true or _may_be_cut_off(evidence, life, beat.position)):
                    yield f"{life.node} had read an entry {beat.position} which the log has lost"
            elif kind == "News" and fields[0] and fields[0][-1][0] > here:
                yield f"{life.node} told of entry {fields[0][-1][0]} before it was on its disk"
    for life in evidence.lives_of("hospital"):
        for news in life.frames("got", "News"):
            for position, chain_hash, _ in news["message"][1]:
                if chain_hashes.get(position) != chain_hash:
                    yield f"{life.node} was told of entry {position}, which the log has lost"


def _recovered_s(evidence: Evidence) -> list[float]:
    return [line["at_s"] for line in evidence.obeyed if line["command"][0] == "recover"]


def _may_be_cut_off(evidence: Evidence, life: Life, position: int) -> bool:
    """`recover` keeps what is on a server's disk, and a process may die before writing an entry."""
    is_earlier = any(life.lines[-1]["at_s"] < at_s for at_s in _recovered_s(evidence))
    return is_earlier and all(line["position"] < position for line in life.of("archived"))


def never_undone(evidence: Evidence, reading: Reading, _):
    """Committed is final: whatever the ledger showed to any server stays at that position."""
    shown = {at: digest(entry) for at, (_, entry) in enumerate(reading.entries, start=1)}
    for life in evidence.lives_of("trunk"):
        for line in life.of("read"):
            if shown.setdefault(line["position"], line["digest"]) == line["digest"]:
                continue
            if _may_be_cut_off(evidence, life, line["position"]):
                yield Note("a recovery left out an entry that its reader had not written")
            else:
                yield f"{life.node} had read an entry {line['position']} which the log has lost"
                break


def _needed_until(reading: Reading) -> dict[str, float]:
    """For the file of each blob that the log names, the position of the entry that frees it."""
    prunings = [(what[1], at) for what, at in reading.counted.items() if what[0] == "prune"]
    needed, start = {}, 0
    for step in reading.saved:
        needed[f"gradient.{step.blob}"] = math.inf
    for closing in reading.rounds:
        version = closing.version
        for step in reading.saved[start : closing.steps]:
            needed[f"gradient.{step.blob}"] = reading.counted["round", version]
        start = closing.steps
        for name, last in (
            (f"sum.{version}.{closing.sum_digest}", version),
            (f"state.{version}.{closing.state_digest}", version + 1),
        ):
            freed = (at for oldest, at in prunings if oldest - oldest % 16 >= last)
            needed[name] = min(freed, default=math.inf)
    return needed


def _given_up(life: Life):
    """The blobs that a server let go of, each with how much of the log was then on its disk."""
    held = {}
    for line, here in _archiving(life, "removed", "renamed", "wrote", "synced"):
        path, target = PurePath(line["path"]), PurePath(line.get("to", ""))
        if line["what"] != "synced" and path.suffix == ".safetensors":
            yield path.stem, here
        if target.suffix == ".safetensors" and not _is_whole(path, target, held):
            yield target.stem, here  # it was replaced by something else
        held[path.name] = line.get("held")


def kept(evidence: Evidence, reading: Reading, _):
    """A blob is deleted, or written over, only once the entry that frees it is on that disk."""
    needed = _needed_until(reading)
    for life in evidence.lives_of("trunk"):
        for name, here in _given_up(life):
            if needed.get(name, 0) > here:
                is_in_no_round = name.startswith("gradient.") and needed[name] == math.inf
                is_lost = is_in_no_round and not reading.is_finished
                why = "for an entry which the log has lost" if is_lost else f"at entry {here}"
                yield f"{life.node} gave up {name} {why}"


def memory(evidence: Evidence, *_):
    """Counts a pass's activations and their gradient, from its grant until the last has left."""
    budget_mib = evidence.job.trunk_memory_mib
    for life in evidence.lives_of("trunk"):
        changes = []
        for talk in life.conversations():
            if grant := talk.frame("Grant"):
                is_step = talk.opening[0] == "Ask"
                # Half a MiB a study, twice. A step of any size may take a grant.
                held_mib = evidence.job.batch_size if is_step else talk.opening[2]
                last = [frame for frame in talk.frames if frame["size"]] or [grant]
                changes += [(grant["at_s"], held_mib), (last[-1]["at_s"] + 1e-9, -held_mib)]
        held_mib = 0
        for _, change in sorted(changes):
            if (held_mib := held_mib + change) > budget_mib:
                yield f"{life.node} held {held_mib} MiB of activations"
        if sizes := life.of("memory"):
            grown_mib = sizes[-1]["VmHWM"] - sizes[0]["VmRSS"]
            if grown_mib > budget_mib + RSS_SLACK_MIB:
                yield f"{life.node} grew by {grown_mib} MiB"
        for line in life.of("wrote"):
            _, inside, name = line["path"].rpartition(f"/{life.node}")
            draft = re.sub(r"\.[0-9a-f]{8}\.draft\Z", ".draft", name)  # `serve` may write one too
            is_list = evidence.revoked and draft in ("/core.draft", "/edge.draft")  # of the revoked
            is_list = is_list or (_recovered_s(evidence) and draft == "/generation.draft")
            is_list = is_list or re.fullmatch(rf"/stored-{evidence.run}-\d+\.draft", name)
            if line["path"] == "/proc/self/comm":  # a fork names itself
                continue
            if not inside or not (is_list or TRUNK_FILE.fullmatch(name.removeprefix("/"))):
                yield f"{life.node} wrote {line['path']}"
