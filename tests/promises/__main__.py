"""Checks splitledger against PROMISES.md from outside. From the project's root:

    .venv/bin/python -m tests.promises SEED [SCENARIO...]

Exits 0 if every promise that it checked holds, 1 if any is broken, and 2 if it could not do its
work. See README.md.
"""

import argparse
import collections
import compileall
import contextlib
import functools
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.promises import (
    consent,
    forgeries,
    guides,
    long_links,
    membership,
    mistakes,
    months,
    one_ledger,
    one_model,
    own_limits,
    partitions,
    peaks,
    refusals,
    repairs,
    restores,
    results,
    room,
    scenarios,
    slowness,
    turns,
    upgrades,
    zones,
)
from tests.promises.enrolment import Enrolled
from tests.promises.judge import cause, judge
from tests.promises.lasting import Lasting
from tests.promises.rig import Launcher, Rig, Stuck, enclosed
from tests.stored.releases import EARLIER

LONGEST_S = 1800  # of one scenario. It only ends a checker that hangs, and judges no promise.
LONGER = {"months": 3}  # times that, as it is many scenarios in one
CORES = 2  # for each of the scenarios that are played at once

# Longest first. Those that measure time are played one at a time, after the others.
SCENARIOS = {
    play.__name__.replace("_", "-"): play
    for play in (
        months.months,
        partitions.partitions,
        refusals.refusals,
        restores.restore,
        guides.guides,
        months.restored_drop,
        partitions.cancels,
        consent.revoked_keys,
        scenarios.queue,
        repairs.new_servers,
        membership.newcomers,
        turns.giving_way,
        long_links.long_link,
        peaks.torn,
        peaks.torn_tiles,
        peaks.groups,
        own_limits.own_limits,
        scenarios.faults,
        scenarios.prune,
        room.prune_to_fit,
        scenarios.shared,
        zones.two_members,
        zones.late_zones,
        one_ledger.no_ledger,
        one_ledger.recover_jobs,
        one_model.one_model,
        membership.absences,
        repairs.flipped_bit,
        repairs.checkpoints,
        peaks.short_epochs,
        scenarios.recover,
        repairs.full_disks,
        membership.replaced_member,
        results.scores,
        mistakes.mistakes,
        consent.old_consent,
        scenarios.old_queue,
        scenarios.old_queues,
        scenarios.launcher,
        repairs.stale_job,
        scenarios.prune_by_hand,
        scenarios.lost_part,
        consent.no_consent,
        zones.lost_zone,
        one_ledger.side_by_side,
        slowness.slow_nodes,
        slowness.partial_cuts,
        slowness.standby,
        scenarios.stall_one_step,
        scenarios.stall_two_steps,
        scenarios.stall_several,
    )
}
SCENARIOS |= {
    f"{name}-{release}": functools.partial(play, release=release)
    for name, play in (("upgrade", upgrades.upgrade), ("upgrade-queue", upgrades.upgrade_queue))
    for release in EARLIER
}
RIGS = dict.fromkeys(["launcher", "scores"], Launcher)
RIGS |= dict.fromkeys(["refusals", "restore", "mistakes", "guides"], Enrolled)
RIGS |= dict.fromkeys(["months", "restored-drop"], Lasting)
# With the row for which each must have timed a gap.
ALONE = {
    "lost-zone": "Z3",
    "side-by-side": "Q16",
    "slow-nodes": "L9",
    "partial-cuts": "L17",
    "standby": "L10",
    "stall-one-step": "L1",
    "stall-two-steps": "L1",
    "stall-several": "L1",
}


def play_inside(seed, scenario, home):
    os.environ["PATH"] += ":/usr/sbin:/sbin"  # Debian has `tc` there, on root's path alone
    rig = RIGS.get(scenario, Rig)(home, scenario, seed)
    try:
        with contextlib.suppress(Stuck):
            SCENARIOS[scenario](rig)
        rig.close()
    finally:  # a part of the record is evidence too
        (home / "record.json").write_text(json.dumps(rig.record))


def play(seed, scenario, keep):
    """Plays one scenario in namespaces of its own. Returns its record, or why there is none."""
    with tempfile.TemporaryDirectory(prefix="promises-") as place:
        home = Path(place).resolve()
        try:
            done = subprocess.run(
                enclosed(sys.executable, "-m", "tests.promises", seed, scenario, "--inside", home),
                capture_output=True,
                text=True,
                timeout=(longest_s := LONGEST_S * LONGER.get(scenario, 1)),
            )
            record = (
                json.loads((home / "record.json").read_text())
                if done.returncode == 0
                else done.stderr[-1500:] or "it was killed"
            )
        except subprocess.TimeoutExpired:
            record = f"it had not ended after {longest_s} s"
        evidence = keep / f"{scenario}-{seed}-{time.strftime('%Y%m%d-%H%M%S')}"
        if isinstance(record, str) or any(broken for _, broken in judge(record).values()):
            shutil.rmtree(home / "gathered", ignore_errors=True)
            subprocess.run(["cp", "-a", "--sparse=always", home, evidence])
            print(f"{scenario}: the evidence is in {evidence}", flush=True)
        else:
            shutil.copy(home / "record.json", f"{evidence}.json")
    return record


def by_cause(broken):
    """Names the broken rows, as in `S3 by a loss or a wrong answer; L4 Z2 by a limit of time`."""
    rows = collections.defaultdict(set)
    for promise, whats in broken.items():
        for what in whats:
            rows[cause(promise, what)].add(promise)
    return "; ".join(f"{' '.join(sorted(rows[why]))} by {why}" for why in sorted(rows))


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("seed", type=int)
    parser.add_argument("scenarios", nargs="*", metavar="SCENARIO", help=", ".join(SCENARIOS))
    parser.add_argument(
        "--keep",
        type=Path,
        default=Path("runs/promises"),
        help="the folder for every record, and for all files of each scenario that fails\n"
        "(default: %(default)s)",
    )
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    given = parser.parse_args()
    if unknown := set(given.scenarios) - SCENARIOS.keys():
        parser.error(f"no scenario {min(unknown)}")
    if given.inside:
        return play_inside(given.seed, given.scenarios[0], given.inside)
    given.keep.mkdir(parents=True, exist_ok=True)
    compileall.compile_dir(
        "src", quiet=1
    )  # or every node and command would, as none keeps bytecode
    chosen = given.scenarios or list(SCENARIOS)
    counts, broken, troubles, caught = (
        collections.Counter(),
        collections.defaultdict(list),
        [],
        set(),
    )

    def one(scenario):
        try:
            play_and_judge(scenario)
        except Exception:  # which must not cost the other scenarios their verdicts
            troubles.append(f"{scenario} could not be judged: {traceback.format_exc()}")
            print(troubles[-1], flush=True)

    def play_and_judge(scenario):
        began = time.monotonic()
        if isinstance(record := play(given.seed, scenario, given.keep), str):
            troubles.append(f"{scenario} could not be played: {record}")
            print(troubles[-1], flush=True)
            return
        verdicts = judge(record)
        for promise, (count, whats) in verdicts.items():
            counts[promise] += count
            broken[promise] += [f"{scenario}: {what}" for what in whats]
        for forgery, promise, is_caught in forgeries.tried(record, verdicts):
            caught.add(forgery) if is_caught else troubles.append(
                f"{scenario}: {promise} misses the forgery `{forgery}`"
            )
        saved = sum(
            step["outcome"] == "saved"
            for job in record["jobs"].values()
            for step in job.get("log", ())
        )
        bad = by_cause({promise: whats for promise, (_, whats) in verdicts.items()})
        outcome = f"BREAKS {bad}" if bad else "nothing broken"
        if not saved or (scenario in ALONE and ALONE[scenario] not in verdicts):
            troubles.append(f"{scenario} has measured nothing")
            outcome = outcome if bad else "MEASURED NOTHING"
        print(
            f"{scenario}: {time.monotonic() - began:.0f} s, {saved} steps saved, "
            f"{len(record['faults']) + len(record['stalls'])} faults, "
            f"{len(record['commands'])} commands: {outcome}",
            flush=True,
        )

    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // CORES)) as pool:
        list(pool.map(one, [each for each in chosen if each not in ALONE]))
    for scenario in (each for each in chosen if each in ALONE):
        one(scenario)
    print()
    for promise, text in re.findall(
        r"^\| ([A-Z]+\d+) \| (.*?) \|", Path(__file__).with_name("PROMISES.md").read_text(), re.M
    ):
        verdict = "BROKEN" if broken[promise] else "holds" if counts[promise] else "not checked"
        print(f"{promise:5}{verdict:12}{counts[promise] or '':>8}  {text.partition(' **')[0][:90]}")
        for why in sorted({cause(promise, what) for what in broken[promise]}):
            for what in [each for each in broken[promise] if cause(promise, each) == why][:3]:
                print(f"{'':26}by {why}, in {what[:700]}")
    bad = by_cause(broken)
    print(*troubles, sep="\n")
    print(
        f"Seed {given.seed}: {len(counts)} promises checked, {len(caught)} kinds of forged "
        f"record caught. Broken: {bad or 'none'}."
    )
    return 1 if bad else 2 if troubles else 0


if __name__ == "__main__":
    sys.exit(main())
