"""Checks of what a run leaves behind. Each yields what is broken, and notes."""

import itertools
import re
from collections import Counter

import safetensors.numpy

from tests.independent.evidence import Evidence, Note, digest, keyed
from tests.independent.reading import Reading
from tests.independent.retraining import Retraining

_STATISTIC = re.compile(r"trunk\..*\.running_(mean|var)|optimiser\.studies")
TRUNK_FILE = re.compile(
    r"|lock|waiting(\.spare)?|(owner|end)(\.draft)?|(damaged-\d+/)?records\.sqlite(-shm|-wal)?"
    r"|(blobs/(gradient|sum|state|statistics)\.[^/]+|snapshots/\d+)\.(safetensors|draft)"
)


def one_log(evidence: Evidence, reading: Reading, _):
    chain_hash = digest(evidence.run.encode())
    for position, (stored, entry) in enumerate(reading.entries, start=1):
        chain_hash = digest(bytes.fromhex(chain_hash) + entry)
        if chain_hash != stored.hex():
            yield f"the hash chain breaks at {position}"
            return
    last = reading.decided[-1].position if reading.decided else 0
    for server in evidence.logs.keys() - reading.retired:
        log = evidence.logs[server]
        if log != reading.entries[: len(log)]:
            yield f"{server} holds another log"
        elif reading.is_finished and len(log) < last:
            yield f"{server} lacks decided steps at the end"


def printed_log(evidence: Evidence, reading: Reading, _):
    keys = ("step_id", "hospital", "outcome", "epoch", "batch", "studies")
    printed = [tuple(line[key] for key in keys) for line in evidence.printed]
    for line, step in itertools.zip_longest(printed, reading.decided):
        place = step and evidence.place(step.hospital, step.batch)
        expected = step and (step.step_id, step.hospital, step.outcome, *place)
        if line != expected:
            yield f"`log --json` prints {line} where the raw log has {expected}"
            return


def exactly_once(evidence: Evidence, reading: Reading, retraining: Retraining):
    trained = Counter()
    for step in reading.saved:
        epoch, _, studies = evidence.place(step.hospital, step.batch)
        trained[step.hospital, epoch] += studies
        sent = step.save.activation_bytes, step.save.gradient_bytes
        if evidence.is_sparse:
            if sent != retraining.sizes.get(step.step_id):
                yield f"{step.step_id} did not send just its bitmaps and what is not zero"
        elif sent != (studies << 19, studies << 19):
            yield f"{step.step_id} did not send 512 KiB a study each way"
    job = evidence.job
    for name, epoch in itertools.product(job.hospitals, range(job.epochs + 1)):
        due = evidence.studies[name] if epoch < job.epochs else 0
        if name in reading.left_with:
            batches = -(-evidence.studies[name] // job.batch_size)
            due = min(due, max(0, reading.left_with[name] - epoch * batches) * job.batch_size)
        is_due = reading.is_finished and name not in reading.retired
        if trained[name, epoch] > due or (is_due and trained[name, epoch] < due):
            yield f"{name} trained {trained[name, epoch]} of {due} studies in epoch {epoch}"


def counts(evidence: Evidence, reading: Reading, _):
    """The log has each hospital's own count of its studies, whatever the job had planned."""
    for name, (incarnation, _) in reading.cursors.items():
        if incarnation and reading.studies[name] != evidence.studies[name]:
            yield f"the log gives {name} {reading.studies[name]} of its {evidence.studies[name]}"


def machines(evidence: Evidence, reading: Reading, _):
    """The log knows which servers share a host. Outside a trial they never all share one."""
    for one, other in itertools.combinations(sorted(reading.hosts.keys() & evidence.hosts), 2):
        is_shared = evidence.hosts[one] == evidence.hosts[other]
        if is_shared != (reading.hosts[one] == reading.hosts[other]):
            yield f"the log and the node files differ on whether {one} and {other} share a host"
    if not reading.is_trial and min(map(reading.machines, reading.lineups_from(0))) < 2:
        yield "the run was left on one machine"


def told_the_truth(evidence: Evidence, reading: Reading, _):
    outcomes = {step.step_id: step.outcome for step in reading.decided}
    for name, history in evidence.histories.items():
        seen = set()
        for line in history:
            step, event = line["step_id"], line["event"]
            if name in reading.retired or int(step.split("/")[2]) < reading.cursors[name][0]:
                outcomes.setdefault(step, "refused")  # fenced, whether or not the log names it
            if event == "submitted" and (step, event) in seen:
                yield f"{step} was submitted twice"
            elif event != "submitted" and outcomes.get(step) != event:
                yield f"{step} was reported {event}, but in the log it is {outcomes.get(step)}"
            elif event != "submitted" and (step, "submitted") not in seen:
                yield f"{step} was reported {event} before it was submitted"
            elif (step, event) in seen:
                yield f"{step} was reported twice"
            seen.add((step, event))


def told_everything(evidence: Evidence, reading: Reading, _):
    for name, history in evidence.histories.items():
        submitted = {line["step_id"] for line in history if line["event"] == "submitted"}
        told = {line["step_id"] for line in history if line["event"] != "submitted"}
        decided = {step.step_id for step in reading.decided if step.hospital == name}
        yield from (
            f"{step} is in the log, but was never submitted" for step in decided - submitted
        )
        if reading.is_finished and name not in reading.retired:
            told |= evidence.abandoned
            yield from (f"{step} was decided, but never reported" for step in decided - told)
            yield from (f"{step} has no outcome" for step in submitted - decided - told)


def in_order(evidence: Evidence, reading: Reading, _):
    most = 0
    for name, history in evidence.histories.items():
        decided = [step.step_id for step in reading.decided if step.hospital == name]
        for verb, events in (("submitted", {"submitted"}), ("reported", {"saved", "refused"})):
            steps = dict.fromkeys(line["step_id"] for line in history if line["event"] in events)
            known = steps.keys() & decided
            if [step for step in steps if step in known] != [s for s in decided if s in known]:
                yield f"{name}'s steps were decided in another order than they were {verb}"
        in_flight: dict[str, set[str]] = {}
        for line in history:
            steps = in_flight.setdefault(line["step_id"].rpartition("/")[0], set())
            (steps.add if line["event"] == "submitted" else steps.discard)(line["step_id"])
            most = max(most, len(steps))
            if len(steps) > evidence.job.in_flight:
                yield f"{name} had {len(steps)} steps in flight at {line['step_id']}"
    if most < evidence.job.in_flight:  # as a hospital may choose
        yield Note(f"no hospital had more than {most} steps in flight")


def replay(evidence: Evidence, reading: Reading, retraining: Retraining):
    yield from retraining.differences
    yield from [Note("a step was weighed down for its norm")] * reading.beyond_the_bound
    yield from (Note("a step was saved in a group") for step in reading.saved if step.group)


def snapshots(evidence: Evidence, reading: Reading, retraining: Retraining):
    servers = [server for server in evidence.job.servers if server not in reading.retired]
    for number, snapshot in enumerate(reading.snapshots):
        if reading.is_finished and (awaited := reading.awaited(snapshot)):
            yield f"snapshot {number} still awaits {sorted(awaited)}"
        for party, filed in snapshot.parts.items():
            due = retraining.parts[snapshot.steps].get(party, b"")
            if filed != (digest(due) if party == "trunk" else keyed(evidence.secrets[party], due)):
                yield f"{party} filed other weights for snapshot {number}"
            for node in servers if party == "trunk" else {party} - reading.retired:
                held = evidence.part(node, number)
                if held != due and (held or reading.is_finished):
                    yield f"{node} does not hold snapshot {number} as of step {snapshot.steps}"
        for name in snapshot.settlements.keys() - reading.retired if reading.is_finished else ():
            path = evidence.files[name].get(f"snapshots/settlement-{number}")
            held = path.read_bytes() if path else b""
            if keyed(evidence.secrets[name], held) != snapshot.settlements[name]:
                yield f"{name} does not hold its settlement of snapshot {number}"


def replicas(evidence: Evidence, reading: Reading, _):
    """At the end every version can be made again without the hospitals, on any of three hosts."""
    servers = [server for server in evidence.job.servers if server not in reading.retired]
    checkpoints = (each.version for each in reading.rounds[: reading.pruned] if each.state_digest)
    first = max(checkpoints, default=0)  # from which the oldest version that is not pruned is made
    spared = reading.spared()
    for closing in reading.rounds if reading.is_finished else ():
        for kind, content in (("sum", closing.sum_digest), ("state", closing.state_digest)):
            if closing.version < first + (kind == "sum") and (kind, closing.version) not in spared:
                continue
            name = f"blobs/{kind}.{closing.version}.{content}.safetensors"
            paths = {server: evidence.files[server].get(name) for server in servers}
            whole = [
                at for at, path in paths.items() if path and digest(path.read_bytes()) == content
            ]
            if content and any(n(whole) < min(3, n(servers)) for n in (len, reading.machines)):
                yield f"the {kind} of round {closing.version} is only on {whole}"


def trunk_disks(evidence: Evidence, reading: Reading, _):
    """They hold nothing but the log and tensors of the trunk."""
    for server in set(evidence.job.servers) - reading.retired if reading.is_finished else ():
        for name, path in evidence.files[server].items():
            if not TRUNK_FILE.fullmatch(name):
                yield f"{server} holds {name}"
            elif name.startswith("end"):
                if not _is_true_end(evidence, reading, server, name, path.read_bytes()):
                    yield f"{server} holds {name}, which is not the end of its log of a closed job"
            elif name.endswith(".safetensors"):
                for tensor in safetensors.numpy.load_file(path):
                    if name.startswith("blobs/statistics."):
                        is_allowed = bool(_STATISTIC.fullmatch(tensor))
                    else:
                        is_allowed = "trunk." in tensor or tensor == "optimiser.updates"
                    if not is_allowed:
                        yield f"{server} holds {tensor} in {name}"


def _is_true_end(evidence: Evidence, reading: Reading, server: str, name: str, held: bytes) -> bool:
    """A generation, its log's length and saved steps, whether it is unfinished, and a checksum."""
    if not any(life.lines[0].get("is_closed") for life in evidence.lives_of(server)):
        return False
    length = len(evidence.logs[server])
    saved = sum(step.position <= length for step in reading.saved)
    recoveries = sum("recover" in order["command"] for order in evidence.obeyed)
    is_short = length < max(map(len, evidence.logs.values()))
    ends = {(length, saved, each or not reading.is_finished) for each in (False, is_short)}
    lines = (b"%d %d %d %d" % (number, *end) for number in range(recoveries + 1) for end in ends)
    files = [b"%b\n%b\n" % (line, digest(line).encode()) for line in lines]
    return held in files or (name == "end.draft" and any(each.startswith(held) for each in files))


def no_tracebacks(evidence: Evidence, *_):
    for node, said in evidence.said.items():
        if "Traceback" in said:
            yield f"{node} printed a traceback"


def on_time(evidence: Evidence, reading: Reading, _):
    """A fault that strikes when all is trained shows little, however many of them are counted."""
    for fired in evidence.fired if reading.is_finished else ():
        event = fired["event"]
        if event["at"] <= 0.5 and fired["saved"] >= evidence.job.total_steps:
            yield f"{event['action']} {event['target']} at {event['at']} fired at the very end"
