"""Holds a record against the promises. It reads nothing but the record.

Each check yields `(promise, holds, what)` for everything that it has compared.
"""

import base64
import bisect
import collections
import functools
import itertools
import json
import math
import re

import numpy

from tests.promises.rig import LATE, STOPPED, fingerprint

# By the row that a stall is timed for.
GAPS_S = {"L1": 5.0, "L9": 5.0, "L10": 10.0, "L17": 5.0, "U11": 60.0, "Z3": 10.0}
ADDED_S = 2.0  # to the longest gap of the calm before, for L20 and Q16
KEPT_SPEED, KEPT_FROM_S = 0.8, 5.0  # for L18
WRONG_STEPS = 100  # for W1
MORE_FILES, LEVEL_SHARE, MORE_MIB = 8, 1.1, 8.0  # for M12
POOL_TIMES = 2  # as a server also takes the steps of another that has failed
TIMED = {*GAPS_S, "C4", "C6", "C7", "L3", "L5", "L18", "L19", "L20"}  # each asks only how soon
LOSSES = ("wipe", "rollback", "damage", "rewind", "stranded", "scratch", "destroy")
SMALL = {
    "Ask",
    "Lane",
    "Recompute",
    "Vote",
    "Follow",
    "AskRevoked",
    "AskRenewal",
    "AskSnapshots",
    "Propose",
    "AskQueue",
    "FetchCode",
    "SiteNotice",
    "Failure",
}


def recorded_bytes(lines):
    """A line for a part of a step's activations has their size so far, and so has their last."""
    total, so_far = 0, {}
    for _, peer, kind, step, size in lines:
        total += size - (so_far.pop((peer, step), 0) if kind.startswith("Activations") else 0)
        if kind == "ActivationsPart":
            so_far[peer, step] = size
    return total


def judge(record):
    """Returns, by promise, how many things were compared and which of them break it."""
    verdicts = collections.defaultdict(lambda: [0, []])
    findings = [*whole_run(record), *queue(record), *levels(record)]
    for name, job in record["jobs"].items():
        if "run" in job and not job.get("is_removed"):
            view = Job(record, name, job)
            for check in (
                steps,
                groups,
                histories,
                boundary,
                log_copies,
                replicas,
                snapshots,
                settlements,
                zones,
                replay,
                drops,
                wrong_servers,
                autopsies,
                orders,
                gaps,
                liveness,
            ):
                findings += (
                    (promise, holds, f"job {name}: {what}") for promise, holds, what in check(view)
                )
    if any(
        not holds and promise[0] in "SON" for promise, holds, _ in findings
    ):  # then `verify` is right to complain
        findings = [finding for finding in findings if finding[0] != "R4"]
    for promise, holds, what in findings:
        verdicts[promise][0] += 1
        if not holds:
            verdicts[promise][1].append(what)
    return dict(verdicts)


def cause(promise, what):
    """Says how a row broke. Whatever is not known to be an error or a delay counts as a loss."""
    if STOPPED in what or promise in ("C1", "P2", "P10"):
        return "an error"
    return "a limit of time" if LATE in what or promise in TIMED else "a loss or a wrong answer"


class Job:
    def __init__(self, record, name, job):
        self.record, self.name, self.job, self.spec = record, name, job, job["spec"]
        self.log, self.is_finished = job["log"], job.get("is_finished", False)
        self.outcome = {step["step_id"]: step["outcome"] for step in self.log}
        self.saved = [step for step in self.log if step["outcome"] == "saved"]
        self.entries = collections.defaultdict(list)
        for entry in job["entries"]:
            self.entries[entry["kind"]].append(entry)
        self.saves = self._sealed_saves()
        self.gone = {*record["dismissed"], *job.get("absent", ())}
        self.hospitals = [each for each in self.spec["studies"] if each not in self.gone]
        self.servers = [each for each in job["chains"] if each not in self.gone]
        self.times = {
            (line["step_id"], line["event"]): line["time"]
            for told in job["told"].values()
            for line in told
        }
        folder = "alliance" if name == "first" else f"alliance/jobs/{name}"
        backed_up, restored = job.get("undone", (0, 0))
        self.commands = [
            each
            for each in record["commands"]
            if folder in each["words"] and not backed_up < each["began"] < restored
        ]
        self.statuses = [
            (name, of)
            for each in self.succeeded("status")
            if "--json" in each["words"]
            for name, of in json.loads(each["out"]).items()
            if of
        ]
        self.is_stopped = bool(self.entries["Stop"])

    def _sealed_saves(self):
        """Each saved step's `Save`, if a `Seal` with time left follows it where the step is saved.

        A step may also have been in groups that are void.
        """
        prepared, found = {}, {}
        for save in self.entries["Save"]:
            prepared.setdefault((save["step"], save["at"] if save["group"] else None), save)
        positions = {step["step_id"]: step["position"] for step in self.saved}
        for seal in self.entries["Seal"]:
            save = prepared.get((step := seal["step"], seal.get("prepared_at")))
            if save and save["at"] <= seal["at"] == positions.get(step) and seal["left_ms"] > 0:
                found[step] = save
        return found

    def succeeded(self, verb):
        return [each for each in self.commands if verb in each["words"][:2] and each["status"] == 0]

    def machines(self, servers):
        return {self.record["machines"][name] for name in servers}

    def zones(self, servers):
        """Those of the checker's own alliance file, or else the machines."""
        named = self.record["zones"] if self.record.get("zones") else self.record["machines"]
        return {named[name] for name in servers}

    def lost_disk(self, node, before, after=0):
        return any(
            f["kind"] in LOSSES
            and node in f["nodes"]
            and f["began"] <= before
            and f["ended"] >= after
            for f in self.record["faults"]
        )

    def wrong_steps(self):
        """Yields each time that a server erred, with its saved steps that are or may be wrong.

        In a job that checks every pass, none may be.
        """
        is_strict = self.spec.get("training", {}).get("check_every_pass")
        for fault in self.record["faults"]:
            if fault["kind"] == "wrong" and fault["job"] == self.name:
                began, ended, surely, maybe = fault["began"], fault["ended"], [], []
                for step in self.saved:
                    name = step["step_id"]
                    if self.saves.get(name, {}).get("server") in fault["nodes"]:
                        first, last = (self.times.get((name, e), 0) for e in ("submitted", "saved"))
                        surely += [step] * (began < first and last < ended)
                        maybe += [step] * (began < last and first < ended and not is_strict)
                yield fault, surely, maybe

    def between(self, earlier, later):
        """The seconds between two times of day, less any jump of that clock.

        Leases run on the monotonic clock.
        """
        return (
            later
            - earlier
            - sum(
                jump_s
                for before, after, jump_s in self.record.get("jumps", ())
                if before < later and after > earlier
            )
        )

    def pruned(self, position=math.inf, by_hand=False):
        """No version from this one on has been pruned.

        For an operator's `Prune` it is an upper bound.
        """
        versions = [
            each["version"]
            if each["snapshot"] is None
            else max(r["version"] for r in self.entries["Round"] if r["at"] < each["at"])
            for each in self.entries["Prune"]
            if each["at"] <= position and not (by_hand and each["snapshot"] is None)
        ]
        return max(versions, default=0)

    def pruned_sums(self, position=math.inf):
        """The rounds whose sums may be gone. The servers must spare those of unwaived steps."""
        read = {each["step"]: each["version"] for each in reversed(self.entries["Save"])}
        waivers = [each for each in self.entries["Waive"] if each["at"] <= position]
        gone, by_hand = {*range(self.pruned(position) + 1)}, self.pruned(position, by_hand=True)
        for name in {*self.hospitals} - {each["about"] for each in self.entries["Retire"]}:
            waived = max((each["steps"] for each in waivers if each["about"] == name), default=0)
            own = [step["step_id"] for step in self.saved if step["hospital"] == name]
            for version in {read.get(step, 0) for step in own[waived:]}:
                if version >= by_hand:
                    gone -= {*range(version - version % 16 + 1, version + 1)}
        return gone


def number(step_id):
    return [int(part) for part in step_id.split("/")[2:]]


def steps(job):
    yield "S10", len(job.outcome) == len(job.log), "a step is decided twice in the log"
    for name, studies in job.spec["studies"].items():
        own = [step for step in job.saved if step["hospital"] == name]
        batches = [(step["epoch"], step["batch"]) for step in own]
        yield "S8", len(set(batches)) == len(batches), f"{name} has saved a batch twice"
        if job.is_finished and not job.is_stopped and name in job.hospitals:
            wanted = {
                (epoch, batch)
                for epoch in range(job.spec["epochs"])
                for batch in range(math.ceil(studies / job.spec["batch_size"]))
            }
            is_whole = (
                set(batches) == wanted
                and sum(step["studies"] for step in own) == studies * job.spec["epochs"]
            )
            yield (
                "S8",
                is_whole,
                f"{name} has saved {len(own)} of {len(wanted)} batches in a finished run",
            )
    sent = {}
    for lines in job.job["egress"].values():
        for when, _, kind, step, _ in lines:
            sent.setdefault((f"{job.job['run']}/{step}", kind), when)
    for step in job.saved:
        name, save = step["step_id"], job.saves.get(step["step_id"])
        yield "O2", save, f"{name} is saved without a Save and then a Seal with time left"
        if save and len(job.machines(job.job["chains"])) > 1:
            yield (
                "S5",
                len(job.machines(save["shard"])) > 1,
                f"{name} is saved on one machine: {save['shard']}",
            )
        has_lines = all((name, kind) in sent for kind in ("Activations", "FeatureGradient", "Vote"))
        yield "B3", has_lines, f"{name} is saved, but lacks a line in the egress record"
        if (
            has_lines and "lease_s" in job.spec
        ):  # the Grant came before the one, and the Save after the other
            took_s = job.between(sent[name, "Activations"], sent[name, "Vote"])
            yield (
                "O2",
                took_s <= job.spec["lease_s"],
                f"{name} is saved, although it took {took_s:.1f} s",
            )
    if job.is_finished:
        last = max(job.entries["Round"], key=lambda each: (each["version"], each["steps"]))
        versions = {each["version"] for each in job.entries["Round"]}
        is_whole = last["steps"] == len(job.saved) and versions == set(
            range(1, last["version"] + 1)
        )
        yield "S9", is_whole, f"the rounds contain {last['steps']} of {len(job.saved)} saved steps"


def groups(job):
    """A sum cannot be taken apart, so a group is saved whole, and enters one round whole."""
    names = [step["step_id"] for step in job.saved]
    ends = {each["steps"] for each in job.entries["Round"]}
    for index, name in enumerate(names):
        if group := job.saves.get(name, {}).get("group"):
            start = index - group.index(name)
            is_whole = names[start : start + len(group)] == group
            yield "S2", is_whole, f"{name} is saved without the rest of {group}"
            yield "S9", index == start or index not in ends, f"a round ends within {group}"


def histories(job):
    for name, told in job.job["told"].items():
        submitted = [line["step_id"] for line in told if line["event"] == "submitted"]
        outcomes = [
            (line["step_id"], line["event"]) for line in told if line["event"] != "submitted"
        ]
        logged = [
            (step["step_id"], step["outcome"]) for step in job.log if step["hospital"] == name
        ]
        yield "S10", len(set(submitted)) == len(submitted), f"{name} has submitted one ID twice"
        for step, event in outcomes:
            if event == "saved":
                yield (
                    "S3",
                    job.outcome.get(step) == "saved",
                    f"{step} was reported saved, and the log has it as {job.outcome.get(step)}",
                )
            else:
                yield (
                    "O3",
                    job.outcome.get(step) != "saved",
                    f"{step} was reported refused, and is saved",
                )
        saved = [step for step, outcome in logged if outcome == "saved"]
        yield (
            "O1",
            saved == [step for step in submitted if job.outcome.get(step) == "saved"],
            f"{name}'s steps are not saved in the order of their submission",
        )
        if name in job.hospitals and job.is_finished:
            is_exact = outcomes == logged and [step for step, _ in outcomes] == submitted
        else:  # the log has no line for the steps that a retired hospital left open
            heard = [each for each in outcomes if each[0] in job.outcome]
            is_exact = (
                heard == logged[: len(heard)]
                and [step for step, _ in outcomes] == submitted[: len(outcomes)]
            )
        yield (
            "O4",
            is_exact,
            f"{name} submitted {len(submitted)} steps and was told {len(outcomes)} outcomes, "
            f"which are not the log's {len(logged)}",
        )
        most = count = 0
        for line in told:
            most = max(most, count := count + (1 if line["event"] == "submitted" else -1))
        yield "O5", most <= job.spec["in_flight"], f"{name} had {most} steps open"
        for promise, kind in ("O6", "history"), ("B4", "egress"):
            copy, file = job.job["kept"][f"{name} {kind}"]
            yield (
                promise,
                copy == file,
                f"{name}'s {kind} no longer begins with the lines that it once had",
            )


def boundary(job):
    for name, lines in job.job["egress"].items():
        for _, peer, kind, _, size in *lines, *job.job.get("egress_of_serve", {}).get(name, ()):
            most = (
                5 << 10
                if kind in SMALL
                else job.job["cut_bytes"]
                if kind in ("Activations", "ActivationsPart", "FeatureGradient")
                else -1
            )
            yield (
                "B1",
                size <= most and peer in job.job["chains"],
                f"{name} has sent {peer} a {kind} of {size} bytes",
            )
        asks = sum(kind == "Ask" for _, _, kind, _, _ in lines)
        saved = sum(step["hospital"] == name for step in job.saved)
        yield "B3", asks >= saved, f"{name} has saved {saved} steps, and recorded {asks} `Ask`s"
        studies = {step["step_id"].partition("/")[2]: step["studies"] for step in job.saved}
        sizes = {
            (studies[s], size)
            for _, _, kind, s, size in lines
            if kind == "Activations" and s in studies
        }
        if sizes:  # every scenario has a dense cut
            yield (
                "A52",
                len(sizes) == len(dict(sizes)),
                f"{name} sent these studies and bytes: {sizes}",
            )
    scores = collections.defaultdict(set)
    for each in job.entries["Score"]:
        scores[each["about"], each.get("epochs")].add(each.get("digits"))
    for (name, epochs), shared in scores.items():
        yield "A49", len(shared) == 1, f"{name} has shared {shared} for epoch {epochs}"
    if not job.spec.get("training", {}).get(
        "keep_best"
    ):  # for which a trial's policy shares scores
        sites = {each["about"] for each in job.entries["Score"] + job.entries["Evaluation"]}
        unasked = sorted(sites - {*job.job.get("sharing", ())})
        yield "B6", not unasked, f"the log has scores of {unasked}, which no policy allows"


def log_copies(job):
    longest = max(job.job["chains"].values(), key=len)
    for name, chain in job.job["chains"].items():
        yield (
            "S7",
            chain == longest[: len(chain)],
            f"{name}'s copy of the log differs from the longest",
        )
        if job.is_finished and name in job.servers and job.log:
            yield (
                "C5",
                len(chain) >= job.log[-1]["position"],
                f"{name} ends with {len(chain)} of {len(longest)} entries",
            )
    for command in job.succeeded("log"):
        is_prefix = fingerprint(job.log[: command["steps"]]) == command["fingerprint"]
        yield (
            "S7",
            is_prefix,
            f"`log` once printed {command['steps']} steps with which the final log does not begin",
        )
    for name, status in job.statuses:
        if 0 < status["durable"] <= len(longest):
            yield (
                "S7",
                longest[status["durable"] - 1] == base64.b64decode(status["chain_hash"]).hex(),
                f"{name} once had another log up to {status['durable']}",
            )
        if status["position"] <= len(longest):
            count = sum(step["position"] <= status["position"] for step in job.saved)
            yield (
                "P8",
                status["saved"] == count,
                f"{name} reported {status['saved']} saved steps where the log has {count}",
            )
        yield (
            "L2",
            status["peak_held_bytes"] <= job.spec.get("trunk_memory_mib", 512) << 20,
            f"{name} held {status['peak_held_bytes'] >> 20} MiB",
        )


def replicas(job):
    if job.is_finished:
        yield from _sums(job, "S6", job.machines)
        if job.record.get("zones"):
            yield from _sums(job, "Z1", job.zones)


def _sums(job, promise, places):
    holders, most = collections.defaultdict(list), collections.Counter()
    for server in job.servers:
        for blob in job.job["blobs"][server]:
            holders[blob].append(server)
    for each in job.entries["Round"]:  # of two entries for one version, one has counted
        most[each["version"]] = max(
            most[each["version"]],
            len(places(holders[f"sum.{each['version']}.{each['digest']}"])),
        )
    wanted, pruned = min(3, len(places(job.servers))), job.pruned_sums()
    for version, count in most.items():
        if version not in pruned:
            yield (
                promise,
                count >= wanted,
                f"the sum of round {version} is in {count} of {wanted} {places.__name__}",
            )


def snapshots(job):
    files, filed = job.job["files"], collections.defaultdict(set)
    for part in job.entries["Part"]:
        filed[str(part["snapshot"]), part["party"]].add(part["digest"])
    numbers = sorted({snapshot for snapshot, _ in filed}, key=int)
    sizes = {}  # how many saved steps each snapshot holds
    for snapshot in numbers:
        good = {}
        for node in files:
            digests, file = (
                filed[snapshot, "trunk" if node in job.job["chains"] else node],
                files[node].get(snapshot),
            )
            if file and file["digest"] in digests:
                good[node] = file["updates"]
            if job.is_finished and node not in job.gone:
                yield (
                    "N2",
                    node in good,
                    f"{node}'s file of snapshot {snapshot} "
                    f"{'has not the digest in the log' if file else 'is missing'}",
                )
        versions = {updates for node, updates in good.items() if node in job.job["chains"]}
        yield (
            "R2",
            len(
                {files[node][snapshot]["digest"] for node in job.servers if snapshot in files[node]}
            )
            <= 1
            or not job.is_finished,
            f"the servers differ in snapshot {snapshot}",
        )
        if versions:
            counts = {
                node: updates for node, updates in good.items() if node in job.spec["studies"]
            }
            ends = {
                each["steps"] for each in job.entries["Round"] if {each["version"]} == versions
            } | ({0} if versions == {0} else set())
            fitting = [
                end
                for end in ends
                if all(
                    count == sum(step["hospital"] == node for step in job.saved[:end])
                    for node, count in counts.items()
                )
            ]
            yield (
                "N1",
                fitting,
                f"snapshot {snapshot} has the trunk after step {sorted(ends)}, "
                f"and hospitals after {counts} updates",
            )
            sizes[snapshot] = max(fitting, default=None)
    if job.is_finished:
        yield (
            "N4",
            numbers and sizes.get(numbers[-1]) == len(job.saved),
            f"the last snapshot does not hold all {len(job.saved)} saved steps",
        )
        for name in job.hospitals if numbers else ():
            if file := files[name].get(numbers[-1]):
                count = sum(step["hospital"] == name for step in job.saved)
                yield (
                    "S2",
                    file["updates"] == count,
                    f"{name} has applied {file['updates']} updates for {count} saved steps",
                )
    for noted in job.job["complete"]:
        snapshot = noted["snapshot"]
        yield (
            "N3",
            filed[snapshot, "trunk"],
            f"snapshot {snapshot} was complete, and the log lacks the trunk's part",
        )
        for name, file in noted["files"].items():
            if name in job.hospitals and not job.lost_disk(name, noted["time"]):
                yield (
                    "N3",
                    file and file["digest"] in filed[snapshot, name],
                    f"snapshot {snapshot} was complete while {name} had no such file as the "
                    "log now names",
                )
    for command in job.succeeded("snapshot"):
        snapshot, size = re.match(r"snapshot (\d+), at step ([\d,]+)", command["out"]).groups()
        size = int(size.replace(",", ""))
        lacks = [
            step
            for step in job.saved[size:]
            if job.times.get((step["step_id"], "saved"), math.inf) < command["began"]
        ]
        late = [
            step
            for step in job.saved[:size]
            if job.times.get((step["step_id"], "submitted"), 0) > command["ended"]
        ]
        is_right = not lacks and not late and sizes.get(snapshot, size) == size
        yield (
            "N5",
            is_right,
            f"snapshot {snapshot}, said to be at step {size}, is at {sizes.get(snapshot)}, "
            f"lacks {len(lacks)} earlier steps and has {len(late)} later ones",
        )


def settlements(job):
    filed = collections.defaultdict(set)
    for part in job.entries["Part"]:
        if part["party"] in job.hospitals and job.is_finished:
            filed[str(part["snapshot"]), part["party"]].add(part.get("settlement"))
    for (snapshot, name), digests in filed.items():
        file = job.job["settlements"][name].get(snapshot)
        if job.job.get("release") == "0.2.0":
            yield "U1", digests == {None}, f"{name} has settled a run that 0.2.0 began"
        else:
            yield (
                "N6",
                file and file in digests,
                f"{name}'s settlement of snapshot {snapshot} is {file}, and the log has {digests}",
            )


def zones(job):
    if not (named := job.record.get("zones")):
        return
    zoned = [each["at"] for each in job.entries["Zoned"] if each["of"] == named]
    yield "Z5", zoned, "the log lacks the zones of the alliance file"
    since = min(zoned, default=0) if job.record.get("is_zoned_late") else 0
    for step in job.saved:
        if step["position"] > since:
            shard = job.saves.get(step["step_id"], {}).get("shard", ())
            yield "Z1", len(job.zones(shard)) > 1, f"{step['step_id']} is saved on {shard} only"
    for fault in job.record["faults"]:
        if fault["kind"] == "destroy":
            yield "Z2", job.is_finished, f"{LATE}: no end after the loss of {fault['nodes']}"
            for (step, event), when in job.times.items():
                if event == "saved" and when < fault["ended"]:
                    yield (
                        "Z2",
                        job.outcome.get(step) == "saved",
                        f"{step} is not in the log after the loss of {fault['nodes']}",
                    )


def replay(job):
    if not job.is_finished or "replay" not in job.job:
        return
    verify, replayed = job.job["verify"], job.job["replay"]
    yield (
        "R4",
        verify["status"] == 0,
        f"verify exits {verify['status']}: {(verify['out'] + verify['err'])[:400]}",
    )
    said = f"replay exits {replayed['status']}: {replayed['err'][-400:]}"
    wrong = [step["step_id"] for _, _, maybe in job.wrong_steps() for step in maybe]
    if wrong and (replayed["status"] or any(surely for _, surely, _ in job.wrong_steps())):
        is_named = any(f"step {step} " in replayed["err"] for step in wrong)
        yield "W8", replayed["status"] == 1 and is_named, f"{wrong[0]} is wrong, and {said}"
        return
    if dropped := sorted({*job.job.get("dropped", ())}):
        left_out = re.findall(r"not checked: (.*)", replayed["err"])
        pattern = r"the first \d+ steps of (\S+), because it has since dropped patients.*"
        named = sorted(re.sub(pattern, r"\1", each) for each in left_out)
        yield "M5", replayed["status"] == 3 and named == dropped, said
    else:
        yield "R1", replayed["status"] == 0, said
    parties = json.loads(replayed["out"] or "{}")
    for node in job.hospitals + job.servers if parties else ():
        if files := job.job["files"][node]:
            own, said = files[max(files, key=int)]["digest"], parties.get(node, {})
            agreeing = {own, None} if node in dropped else {own}  # None: not from the seed
            yield (
                "R1",
                own == said.get("live") and said.get("replayed") in agreeing,
                f"{node}'s last snapshot has the digest {own}, and replay says {said}",
            )
    if "exported" in job.job and not job.spec.get("training", {}).get("keep_best"):
        wanted = {
            digest for name, digest in job.job["last_trunk"].items() if name.startswith("trunk.")
        }
        yield (
            "V1",
            wanted and wanted <= set(job.job["exported"].values()),
            "the exported trunk is not the last snapshot's",
        )


def drops(job):
    size = job.spec["batch_size"]
    for step in job.saved if job.job.get("dropped") else ():
        planned = min(size, job.spec["studies"][step["hospital"]] - size * step["batch"])
        said = f"{step['step_id']} has {step['studies']} studies, and its batch had {planned}"
        yield "M3", step["studies"] == planned, said


def wrong_servers(job):
    is_strict = job.spec.get("training", {}).get("check_every_pass")
    for fault, surely, _ in job.wrong_steps():
        said = f"{fault['nodes'][0]} has saved {len(surely)} steps while it erred"
        yield ("W4", not surely, said) if is_strict else ("W1", len(surely) <= WRONG_STEPS, said)
        named = fault.get("named", math.inf)
        late = [step for step in surely if job.times[step["step_id"], "submitted"] > named]
        yield "W2", not late, f"{fault['nodes'][0]} has saved {len(late)} steps since it was named"


def autopsies(job):
    for autopsy in job.record["autopsies"]:
        when, servers = autopsy["time"], autopsy["servers"]
        lost = job.zones(
            name for name in servers if job.lost_disk(name, when, autopsy["whole_at"])
        )  # which may have had a copy
        seals = {step for server in servers.values() for step in server["seals"]}
        length = max(server["length"] for server in servers.values())
        holders = collections.defaultdict(list)
        for name, server in servers.items():
            for blob in server["blobs"]:
                holders[blob].append(name)
        pruned = job.pruned_sums(length + 50)

        def is_safe(blob, holders=holders, lost=lost):
            places = job.zones(holders[blob])
            return places and len(places | lost) >= 2

        summed = 0  # the steps before this one are in sums that are safe, or pruned
        for version in sorted({each["version"] for each in job.entries["Round"]}):
            rounds = [each for each in job.entries["Round"] if each["version"] == version]
            if not (
                safe := [
                    each
                    for each in rounds
                    if version in pruned or is_safe(f"sum.{version}.{each['digest']}")
                ]
            ):
                break
            summed = max(each["steps"] for each in safe)
        for index, step in enumerate(job.saved):
            name, hospital = step["step_id"], step["hospital"]
            if job.times.get((name, "saved"), math.inf) > when:
                continue
            if not any(
                job.lost_disk(server, when, job.times[name, "submitted"]) for server in servers
            ):
                yield (
                    "S4",
                    name in seals and length >= step["position"],
                    f"{name} was reported saved, and no server's disk had its Seal",
                )
            save = job.saves.get(name, {})
            first, *_ = save.get("group") or [name]
            gradient = f"gradient.{'_'.join(first.split('/')[1:])}.{save.get('digest')}"
            for promise in ("S1", "Z4") if autopsy["whole_at"] else ("S1",):
                yield (
                    promise,
                    index < summed or is_safe(gradient),
                    f"{name} was reported saved, and its gradient was at {holders[gradient]} only",
                )
            if not job.lost_disk(hospital, when, job.times[name, "submitted"]):
                disk = autopsy["hospitals"][hospital]
                yield (
                    "S1",
                    number(name) < disk["applied"] or number(name) in disk["gradients"],
                    f"{name} was reported saved, and was not on {hospital}'s disk",
                )


def orders(job):
    in_flight = job.spec["in_flight"]

    def most_saved_after(position):
        return max(
            collections.Counter(
                step["hospital"] for step in job.saved if step["position"] > position
            ).values(),
            default=0,
        )

    for verb, kind in (
        ("pause", "Pause"),
        ("stop", "Stop"),
        ("retire", "Retire"),
        ("drain", "Leave"),
    ):
        for command in job.succeeded(verb):
            node = command["words"][2:3]
            if verb != "stop" or not job.is_finished or job.is_stopped:
                yield (
                    "P1",
                    any(not node or [each["about"]] == node for each in job.entries[kind]),
                    f"`{' '.join(command['words'])}` succeeded, and the log has no {kind}",
                )
    for command in job.succeeded("retire"):
        late = [
            step
            for step in job.saved
            if step["hospital"] == command["words"][2]
            and job.times.get((step["step_id"], "submitted"), 0) > command["ended"]
        ]
        yield "P5", not late, f"{command['words'][2]} has saved {len(late)} steps since `retire`"
        yield "P5", job.is_finished, f"{LATE}: the run has not finished after `retire`"
    for command in job.succeeded("revoke"):
        late = [
            step
            for step in job.saved
            if step["hospital"] == command["words"][3]
            and job.times.get((step["step_id"], "submitted"), 0) > command["ended"]
        ]
        yield (
            "X3",
            not late,
            f"{command['words'][3]} has saved {len(late)} steps since it was revoked",
        )
    for entry in job.entries["Stop"][:1]:
        most = most_saved_after(entry["at"])
        yield "P4", most <= in_flight, f"a hospital has saved {most} steps after `stop`"
        yield "P4", job.is_finished, f"{LATE}: the run has not finished after `stop`"
    if prunes := [each["words"] for each in job.commands if each["words"][0] == "prune"]:
        allowed = {int(words[3]) for words in prunes if "--yes" in words}
        yield (
            "P7",
            all(each["snapshot"] in allowed for each in job.entries["Prune"]),
            "the log has a Prune that no `--yes` asked for",
        )
    if "history_mib" not in job.spec.get("disks", {}):
        unasked = [each for each in job.entries["Prune"] if each["snapshot"] is None]
        yield "C13", not unasked, f"a job has been pruned unasked: {unasked}"
    if "retire_after_s" not in job.spec:
        retired = {each["about"] for each in job.entries["Retire"]} & {*job.hospitals}
        yield "L13", not retired, f"{sorted(retired)} were retired without an order"
    for outage in job.record["outages"]:
        inside = [
            step
            for step in job.saved
            if outage["began"] < job.times.get((step["step_id"], "submitted"), 0)
            and job.times.get((step["step_id"], "saved"), math.inf) < outage["ended"]
        ]
        most = max(collections.Counter(step["hospital"] for step in inside).values(), default=0)
        promise, allowed = {"pause": ("P3", in_flight), "lost ledger": ("C8", 0)}.get(
            outage["kind"], ("L6", 0)
        )
        yield promise, most <= allowed, f"a hospital saved {most} steps during: {outage['kind']}"


def gaps(job):
    stalls = [each for each in job.record["stalls"] if each.get("job", job.name) == job.name]
    for name in job.hospitals:
        told = [line["time"] for line in job.job["told"][name] if line["event"] == "saved"]

        def speed(began, ended, told=told):
            return sum(began < when < ended for when in told) / job.between(began, ended)

        for stall in stalls:
            began, ended = stall["began"], stall["ended"]
            times = [began, *(when for when in told if began < when < ended), ended]
            gap_s = max(map(job.between, times, times[1:]))
            if stall["kind"] == "nothing":
                calm_gap_s, calm_speed = gap_s, speed(began, ended)
            if stall["kind"] == "nothing" or name in stall["nodes"]:
                continue
            during = (
                f"at a load of {stall.get('load')}, during: {stall['kind']} of "
                f"{', '.join(stall['nodes'])}"
            )
            waited = f"{LATE}: {name} waited {gap_s:.1f} s between saved steps, {during}"
            if (promise := stall.get("promise", "L1")) != "Q16":
                yield promise, gap_s <= GAPS_S[promise], waited
            if promise == "Q16" or stall["kind"] == "slow links":
                yield (
                    "Q16" if promise == "Q16" else "L20",
                    calm_speed and gap_s <= calm_gap_s + ADDED_S,
                    f"{waited}, and {calm_gap_s:.1f} s before",
                )
            if "healed" in stall:
                kept = speed(began + KEPT_FROM_S, stall["healed"])
                yield (
                    "L18",
                    kept >= KEPT_SPEED * calm_speed > 0,
                    f"{name} went from {calm_speed:.1f} to {kept:.1f} steps a second, {during}",
                )


def liveness(job):
    for name, mib in job.record["memory"].items():
        yield (
            "L2",
            max(mib) - mib[0] <= 1.25 * job.spec["trunk_memory_mib"] + 150,
            f"{name} grew from {mib[0]} to {max(mib)} MiB",
        )
    if job.record["scenario"] != "launcher" and job.name == "first":
        for name in job.hospitals:
            if job.lost_disk(name, math.inf):
                errors = [each["said"] for each in job.record["exits"] if each["node"] == name]
                yield (
                    "C3" if job.entries["Prune"] else "C2",
                    not errors,
                    f"{name} lost its state folder, and stopped: {errors}",
                )


def is_incomplete_check(command):
    """Whether it is a check that exited with 3, and said what it could not check."""
    is_check = command["words"][0] in ("verify", "replay", "egress")
    has_said = "not checked" in (command["out"] + command["err"]).lower()
    return is_check and command["status"] == 3 and has_said


def agrees(said, true, within):
    """An answer must have the truth's shape, and an empty truth confirms nothing."""
    said, true = numpy.array(said), numpy.array(true)
    if not true.size or said.shape != true.shape:
        return False
    if {said.dtype.kind, true.dtype.kind} <= {"i", "f"}:
        return numpy.allclose(said, true, rtol=0, atol=within)
    return said.tolist() == true.tolist()


def whole_run(record):
    for each in record.get("compared", ()):
        said, true = each["said"], each["true"]
        what = f"{each['what']} is given as {said!s:.300}, and is {true!s:.300}"
        yield each["promise"], agrees(said, true, each["within"]), what
    for seen in record["seen"]:
        yield seen["promise"], seen["holds"], seen["what"]
    yield "C1", not record["exits"], f"{STOPPED}: {record['exits']}"
    yield "C1", not record["tracebacks"], f"tracebacks: {record['tracebacks']}"
    yield "B2", not record["leaked"], f"found on the operator's machines: {record['leaked']}"
    for command in record["commands"]:
        is_fine = command["status"] in (0, 1, 2, "killed") or is_incomplete_check(command)
        yield (
            "P10",
            is_fine and "Traceback" not in command["err"],
            f"`{' '.join(command['words'])}` ended with {command['status']}: "
            f"{command['err'][-300:]}",
        )
    for name, sockets in record["sockets"].items():
        strange = set(sockets) - set(record.get("addresses", {}).values())
        yield (
            "B5",
            not strange,
            f"{name} has other sockets than those to trunk servers: {sorted(strange)}",
        )
    for name, sent in record["sent_bytes"].items():
        lines = [
            line
            for job in record["jobs"].values()
            for key in ("egress", "egress_of_commands")  # if they were given on that machine
            for line in job.get(key, {}).get(name, ())
        ]
        explained = (
            1.2 * recorded_bytes(lines)
            + 1500 * len(lines)
            + 20_000 * (record["ended"] - record["began"])
        )  # headers, acknowledgements and keepalives
        yield (
            "B3",
            sent <= explained,
            f"{name}'s link carried {sent:,} bytes, and its record explains {explained:,.0f}",
        )


def levels(record):
    """Compares the processes that have lived through two pauses, and all the faults between."""
    for early, late in itertools.pairwise(record.get("levels", ())):
        for process in early.keys() & late.keys():
            (files, _, mib), (now_files, pooled, now_mib) = early[process], late[process]
            said = f"{process} went from {files} to {now_files} open files"
            yield "M12", now_files <= files + MORE_FILES, said
            node = process.split()[0]  # whose workers map its pool only bit by bit
            pool = max(weighed[1] for each, weighed in early.items() if each.split()[0] == node)
            said = f"{process} has pooled {pooled} files, where its node had {pool}"
            yield "M12", pooled <= POOL_TIMES * pool + MORE_FILES, said
            is_level = now_mib <= LEVEL_SHARE * mib + MORE_MIB
            yield "M12", is_level, f"{process} went from {mib:.0f} to {now_mib:.0f} MiB"
        roles = {process.split()[0].partition("-")[0] for process in early.keys() & late.keys()}
        yield "M12", len(roles) == 4, f"only processes of {sorted(roles)} have been weighed"


def exclude_each_other(record, name, other):
    ours, theirs = (record["jobs"][each]["spec"]["studies"].keys() for each in (name, other))
    return name != other and ("first" in (name, other) or bool(ours & theirs))


def queue(record):
    listings = [
        {job["name"]: job for job in json.loads(each["out"])}
        for each in record["commands"]
        if each["words"][::2] == ["jobs", "--json"] and each["status"] == 0
    ]
    if not listings:
        return
    spans, last = {}, listings[-1]
    for name, job in record["jobs"].items():
        saved = {step["step_id"] for step in job.get("log", ()) if step["outcome"] == "saved"}
        if times := sorted(
            line["time"]
            for told in job["told"].values()
            for line in told
            if line["event"] == "submitted" and line["step_id"] in saved
        ):
            spans[name] = times
        for listing in () if job.get("is_removed") else listings:
            if listing.get(name, {}).get("state") == "finished":
                is_kept = last.get(name, {}).get("state") == "finished" and last[name][
                    "saved_steps"
                ] == len(saved)
                yield (
                    "Q6",
                    is_kept,
                    f"job {name} was finished, has {len(saved)} saved steps, "
                    f"and is now shown as {last.get(name)}",
                )
        if any(job.get("is_finished") for job in record["jobs"].values()):
            yield "Q7", job.get("is_finished"), f"job {name} has not finished: {last.get(name)}"
    for name, times in spans.items():
        # Only a job that its scenario has made to give way may have a second turn.
        count = bisect.bisect(times, record["jobs"][name].get("gave_way_at", math.inf))
        turns = [turn for turn in (times[:count], times[count:]) if turn]
        for other in filter(functools.partial(exclude_each_other, record, name), spans):
            inside = [when for when in spans[other] for turn in turns if turn[0] < when < turn[-1]]
            yield (
                "Q1",
                not inside,
                f"job {other} saved {len(inside)} steps after job {name} had begun and before "
                "it had finished",
            )
    asked, done = {}, {}  # when each was first given, and when it first succeeded
    for command in record["commands"]:
        verb, words = command["words"][0], command["words"]
        is_of_a_job = not {"changed.toml", "--newcomer"} & {*words}
        if verb in ("submit", "retry", "approve", "decline") and is_of_a_job:
            key = verb, words[-1], command["by"]
            asked.setdefault(key, command["began"])
            if command["status"] == 0:
                done.setdefault(key, command["ended"])
    for (verb, name, by), when in done.items():
        shown = last.get(name)
        if verb == "approve":
            is_left_out = any(
                each["words"] == ["leave-out", "alliance", name, by] for each in record["commands"]
            )
            listed = shown and shown["left_out" if is_left_out else "hospitals"]
            is_kept = shown and (by in listed or ("decline", name, by) in asked)
        else:
            is_cancelled = record["jobs"][name].get("is_cancelled")  # as it trained: see Q21
            is_kept = (
                shown
                and (verb != "decline" or by in shown["declined"])
                and (verb != "retry" or shown["state"] != "failed" or is_cancelled)
            )
        yield "Q5", is_kept, f"`{verb}` of {name} by {by} succeeded, and `jobs` now shows {shown}"
        if verb == "decline":
            late = [
                line
                for line in record["jobs"][name]["told"][by]
                if line["event"] == "submitted" and line["time"] > when + 10
            ]
            yield (
                "Q4",
                not late,
                f"{by} submitted {len(late)} steps of job {name} after declining it",
            )
    ready = {}
    for name in record["jobs"].keys() - {"first"}:
        hospitals = record["jobs"][name]["spec"]["studies"]
        first, sure = (
            [
                min(times.get((verb, name, by), math.inf) for verb in ("approve", "decline"))
                for by in hospitals
            ]
            for times in (asked, done)
        )
        offered = done.get(("retry", name, "operator")) or done.get(
            ("submit", name, "operator"), math.inf
        )
        ready[name] = offered, max(offered, *sure)
        if name in spans:
            yield (
                "Q2",
                spans[name][0] > max(first),
                f"job {name} began before every hospital had answered",
            )
        for by in hospitals:
            early = [
                when
                for when, node, file in record["marks"]
                if node == by
                and f"/jobs/{name}/" in file
                and when < asked.get(("approve", name, by), math.inf)
            ]
            yield "Q3", not early, f"{by} ran the code of job {name} before it had approved"
    for name in ready.keys() & spans.keys():
        free = max(
            (times[-1] for times in spans.values() if times[-1] < spans[name][0]), default=0
        )  # it cannot have begun before this
        for other in ready.keys() & spans.keys():
            is_ahead = ready[other][0] < ready[name][0] and ready[other][1] < free
            if is_ahead and exclude_each_other(record, name, other):
                yield (
                    "Q2",
                    spans[other][0] < spans[name][0],
                    f"job {name} began before job {other}, which was offered earlier and was ready",
                )
