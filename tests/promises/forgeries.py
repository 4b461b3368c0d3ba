"""Proves that the checks can fail.

Each forgery falsifies a true record in one way, and the promise that it names must then be broken.
"""

import json

import numpy

from tests.promises.judge import agrees, judge

FORGERIES = []


def breaks(promise):
    return lambda forge: FORGERIES.append((promise, forge)) or forge


def tried(record, verdicts):
    """Tries each forgery whose promise this record has checked and kept."""
    text = json.dumps(record)
    for promise, forge in FORGERIES:
        if (
            promise in verdicts
            and not verdicts[promise][1]
            and record["jobs"]["first"].get("is_finished")
        ):
            forged = json.loads(text)
            try:
                forge(forged, forged["jobs"]["first"])
            except (
                IndexError,
                KeyError,
                StopIteration,
                ValueError,
            ):  # this record has nothing to forge in that way
                continue
            yield forge.__name__, promise, bool(judge(forged)[promise][1])
    for each in record["compared"]:
        for forge in an_answer_is_slightly_wrong, an_answer_is_missing:
            yield (
                forge.__name__,
                each["promise"],
                not agrees(forge(each), each["true"], each["within"]),
            )


def an_answer_is_slightly_wrong(compared):
    said = numpy.array(compared["true"], dtype=object)
    said.flat[-1:] += "0" if isinstance(next(said.flat, 0), str) else 0.002
    return said.tolist()


def an_answer_is_missing(compared):
    return compared["true"][:-1] if isinstance(compared["true"], list) else None


def saved(job, hospital="hospital-0"):
    return [
        step for step in job["log"] if step["outcome"] == "saved" and step["hospital"] == hospital
    ]


def entry(job, kind, step):
    return [
        each for each in job["entries"] if each["kind"] == kind and each["step"] == step["step_id"]
    ]


def last_file(job, node):
    return job["files"][node][max(job["files"][node], key=int)]


def staying(record, job):
    """The first trunk server that is still in the run."""
    return next(name for name in job["chains"] if name not in record["dismissed"])


@breaks("S3")
def a_saved_step_vanishes_from_the_log(record, job):
    job["log"].remove(saved(job)[-1])


@breaks("S10")
def a_step_is_decided_twice(record, job):
    job["log"].append(saved(job)[0])


@breaks("S8")
def a_batch_is_saved_twice(record, job):
    saved(job)[1].update(epoch=saved(job)[0]["epoch"], batch=saved(job)[0]["batch"])


@breaks("S2")
def a_step_is_applied_twice(record, job):
    last_file(job, "hospital-0")["updates"] += 1


@breaks("S1")
def a_hospital_has_no_gradients_in_a_blackout(record, job):
    lost = {
        name
        for fault in record["faults"]
        if fault["kind"] in ("wipe", "rollback", "damage", "destroy")
        for name in fault["nodes"]
    }
    record["autopsies"][0]["hospitals"][sorted(job["told"].keys() - lost)[0]] = {
        "applied": [0, 0],
        "gradients": [],
    }


@breaks("S1")
def the_servers_have_no_gradients_in_a_blackout(record, job):
    record["autopsies"][-1]["servers"] = {
        name: of | {"blobs": []} for name, of in record["autopsies"][-1]["servers"].items()
    }


@breaks("S4")
def a_hospital_hears_of_a_step_that_is_on_no_disk(record, job):
    for autopsy in record["autopsies"][0], record["autopsies"][-1]:
        autopsy["servers"] = {name: of | {"seals": []} for name, of in autopsy["servers"].items()}


@breaks("S5")
def a_step_is_on_one_machine(record, job):
    machines = record["machines"]
    for save in entry(job, "Save", saved(job)[0]):
        save["shard"] = [name for name in job["chains"] if machines[name] == machines["trunk-0"]]


def last_of_a_group(job):
    """Returns the saved steps, and the index of one that ends a group."""
    view = [step for step in job["log"] if step["outcome"] == "saved"]
    sealed = {(each["step"], each["at"]) for each in job["entries"] if each.get("prepared_at")}
    return view, max(
        n for n, step in enumerate(view) if (step["step_id"], step["position"]) in sealed
    )


@breaks("S2")
def a_group_is_saved_in_another_order(record, job):
    steps, last = last_of_a_group(job)
    one, other = (job["log"].index(steps[n]) for n in (last - 1, last))
    job["log"][one], job["log"][other] = job["log"][other], job["log"][one]


@breaks("S9")
def a_round_ends_within_a_group(record, job):
    next(each for each in job["entries"] if each["kind"] == "Round")["steps"] = last_of_a_group(
        job
    )[1]


@breaks("S6")
def a_machine_lacks_its_sums(record, job):
    job["blobs"] = {
        name: blobs[:0] if name in ("trunk-0", "trunk-1", staying(record, job)) else blobs
        for name, blobs in job["blobs"].items()
    }


@breaks("S7")
def a_server_has_another_log(record, job):
    job["chains"]["trunk-1"][5] = "0" * 32


@breaks("O1")
def two_steps_change_places(record, job):
    one, other = (job["log"].index(step) for step in saved(job)[:2])
    job["log"][one], job["log"][other] = job["log"][other], job["log"][one]


@breaks("O2")
def a_step_is_sealed_after_its_lease(record, job):
    for seal in entry(job, "Seal", saved(job)[0]):
        seal["left_ms"] = 0


@breaks("O2")
def a_vote_comes_after_the_lease(record, job):
    step = saved(job)[0]["step_id"].partition("/")[2]
    next(line for line in job["egress"]["hospital-0"] if line[2:4] == ["Vote", step])[0] += job[
        "spec"
    ]["lease_s"]


@breaks("O3")
def a_refused_step_is_applied(record, job):
    next(line for line in job["told"]["hospital-0"] if line["event"] == "saved")["event"] = (
        "refused"
    )


@breaks("O4")
def an_outcome_is_told_twice(record, job):
    job["told"]["hospital-0"].append(job["told"]["hospital-0"][-1])


@breaks("O6")
def a_history_is_rewritten(record, job):
    job["kept"]["hospital-0 history"][1] = "0"


@breaks("N1")
def a_part_is_one_step_behind(record, job):
    last_file(job, "hospital-0")["updates"] -= 1


@breaks("N2")
def a_part_is_missing(record, job):
    del job["files"]["hospital-0"]["0"]


@breaks("R1")
def the_weights_are_not_those_of_replay(record, job):
    last_file(job, staying(record, job))["digest"] = "0" * 32


@breaks("B1")
def scans_leave_a_hospital(record, job):
    job["egress"]["hospital-0"].append([0.0, "trunk-0", "Scans", "-", 100])


@breaks("B3")
def a_link_carries_twice_what_is_recorded(record, job):
    record["sent_bytes"]["hospital-0"] += max(record["sent_bytes"]["hospital-0"], 1 << 24)


@breaks("L1")
def a_stalled_hospital_stops_another(record, job):
    stall = record["stalls"][-1]
    other = next(name for name in job["told"] if name not in stall["nodes"])
    for line in job["told"][other]:
        line["time"] += 6 * (line["time"] > stall["began"])


def delay(record, job, promise, by_s):
    stall = next(each for each in record["stalls"] if each.get("promise") == promise)
    for line in job["told"]["hospital-0"]:
        line["time"] += by_s * (line["time"] > stall["began"])


@breaks("L9")
def a_slow_node_stops_a_hospital(record, job):
    delay(record, job, "L9", 5.1)


@breaks("L17")
def a_partial_cut_stops_a_hospital(record, job):
    delay(record, job, "L17", 5.1)


@breaks("L18")
def a_partial_cut_halves_the_speed(record, job):
    began = next(each for each in record["stalls"] if "healed" in each)["began"]
    for line in job["told"]["hospital-0"]:
        line["time"] += max(0, line["time"] - began)


@breaks("L20")
def slow_hospitals_add_to_a_gap(record, job):
    stall = record["stalls"][-1]
    quick = next(name for name in job["told"] if name not in stall["nodes"])
    for line in job["told"][quick]:
        line["time"] += 8.1 * (line["time"] > stall["began"])  # the calm lasts 6 s


@breaks("Q16")
def one_job_stops_another(record, job):
    delay(record, record["jobs"]["a"], "Q16", 8.1)  # the calm lasts 6 s, so no gap in it is longer


@breaks("L10")
def a_lost_coordinator_stops_a_hospital(record, job):
    delay(record, job, "L10", 10.1)


@breaks("Z3")
def a_lost_zone_stops_a_hospital(record, job):
    delay(record, job, "Z3", 10.1)


def in_first_zone(record, names):
    zone = record["zones"][staying(record, record["jobs"]["first"])]
    return [name for name in names if record["zones"][name] == zone]


@breaks("Z1")
def a_step_is_in_one_zone(record, job):
    for save in entry(job, "Save", saved(job)[-1]):
        save["shard"] = in_first_zone(record, job["chains"])


@breaks("Z1")
def a_zone_lacks_its_sums(record, job):
    job["blobs"] |= {name: [] for name in in_first_zone(record, job["blobs"])}


@breaks("Z2")
def a_step_is_lost_with_a_zone(record, job):
    job["log"].remove(saved(job)[0])


@breaks("Z4")
def a_whole_job_is_in_one_zone(record, job):
    servers = next(each for each in record["autopsies"] if each["whole_at"])["servers"]
    everything = [blob for of in servers.values() for blob in of["blobs"]]
    for name, of in servers.items():
        of["blobs"] = everything if name in in_first_zone(record, servers) else []


@breaks("N6")
def a_settlement_is_not_the_one_that_was_filed(record, job):
    job["settlements"]["hospital-0"]["0"] = "0" * 32


@breaks("C13")
def a_job_is_pruned_unasked(record, job):
    job["spec"].pop("disks", None)
    job["entries"].append({"at": 1, "kind": "Prune", "snapshot": None, "version": 8})


@breaks("L13")
def an_absent_hospital_is_retired_unasked(record, job):
    job["entries"].append({"at": 1, "kind": "Retire", "about": "hospital-0"})


@breaks("Q1")
def two_jobs_train_at_once(record, job):
    record["jobs"]["a"]["told"]["hospital-0"][0]["time"] = job["told"]["hospital-0"][8]["time"]
    record["jobs"]["a"]["log"].append(
        {
            **saved(record["jobs"]["a"])[0],
            "step_id": record["jobs"]["a"]["told"]["hospital-0"][0]["step_id"],
        }
    )


@breaks("Q3")
def code_runs_before_its_approval(record, job):
    record["marks"].append([0.0, "hospital-0", "kit/jobs/a/network/tiny.py"])


@breaks("A49")
def an_epoch_gets_a_second_score(record, job):
    score = next(each for each in job["entries"] if each["kind"] == "Score")
    job["entries"].append(score | {"digits": score["digits"] + 1})


@breaks("A52")
def a_size_depends_on_the_scans(record, job):
    step = saved(job)[0]["step_id"].partition("/")[2]
    next(line for line in job["egress"]["hospital-0"] if line[2:4] == ["Activations", step])[4] -= 4


@breaks("M3")
def a_drop_shortens_a_batch(record, job):
    saved(job, job["dropped"][0])[-1]["studies"] -= 1


@breaks("M5")
def replay_hides_what_a_drop_leaves_out(record, job):
    job["replay"]["err"] = job["replay"]["err"].replace("not checked: ", "", 1)


def erring(record):
    return next(each for each in record["faults"] if each["kind"] == "wrong")


@breaks("W4")
def a_wrong_step_is_saved(record, job):
    erring(record)["began"] = 0


@breaks("W2")
def an_outvoted_server_saves_steps(record, job):
    erring(record).update(began=0, named=0)


@breaks("U11")
def the_switch_takes_over_a_minute(record, job):
    delay(record, job, "U11", 60.1)
    record["stalls"][-1]["ended"] += 60.1


def weighed_twice(record):
    early, late = record["levels"]
    return early[process := min(early.keys() & late.keys())], late[process]


@breaks("M12")
def a_process_leaks_files(record, job):
    early, late = weighed_twice(record)
    late[0] = early[0] + 9


@breaks("M12")
def a_process_leaks_memory(record, job):
    early, late = weighed_twice(record)
    late[2] = 1.1 * early[2] + 9


@breaks("M12")
def a_pool_keeps_growing(record, job):
    most = max(weighed[1] for weighed in record["levels"][0].values())
    weighed_twice(record)[1][1] = 2 * most + 9
