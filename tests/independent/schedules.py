"""The jobs that the audit runs. Most send activations of the full size."""

import asyncio
import random
from dataclasses import dataclass
from pathlib import Path

from splitledger.cluster.random_faults import with_random_faults
from splitledger.config.files import write_toml
from splitledger.config.job import load_job
from tests.clusters import splitledger
from tests.independent import losses, many_jobs, moving, sites, stopped_job
from tests.independent.recording import kill_the_launcher, record, start_a_twin

RANDOM_FAULTS = 30
ON_KITS = {
    "replacing": moving.replace_members,
    "stale-files": moving.outgrow_the_files,
    "forks": moving.compute_in_forks,
    "no-disks-by-hand": moving.lose_every_disk,
    "revoking": sites.revoke_and_renew,
    "own-scans": sites.train_on_files,
    "gone-for-good": losses.go_on_without_two,
    "returning-disks": losses.bring_disks_back,
    "lost-host": losses.lose_a_host,
    "recovering": losses.recover_twice,
    "stopped-job": stopped_job.play,
}


@dataclass(frozen=True)
class Schedule:
    job: str
    events: str = ""  # each is "AT ACTION [TARGET [FOR_S]]", and commas part them
    orders: str = ""  # as orders.py reads them
    is_within_model: bool = True
    measures_leases: bool = False  # which could outlast the pauses of most schedules

    def toml(self) -> str:
        data = "" if "[data]" in self.job else "[data]\nheld_out = 32"
        lease = "" if self.measures_leases or "lease_s" in self.job else "lease_s = 10.0"
        return "\n".join([lease, self.job, data, self.events_toml()])

    def events_toml(self) -> str:
        tables = []
        for event in filter(None, self.events.split(",")):
            fields = zip(("at", "action", "target", "for_s"), event.split(), strict=False)
            lines = (f"{k} = {v if k in ('at', 'for_s') else repr(v)}" for k, v in fields)
            tables.append("\n".join(["[[event]]", *lines]))
        return "\n".join(tables)


_USUAL = "studies = [1600, 1000, 650]\n"  # 103 steps, and two short last batches
# At first trunk-0 coordinates, and 6, 7 and 8 are partial aggregators.
# A coordinator that fails is followed by the next in number.
_WIDE = "studies = [2400, 2000, 1600, 1300, 970]\ntrunk_servers = 9\nlease_s = 3.0\n"
_LONG_ROUNDS = "[training]\nround_steps = 8"
_CHANGING = "studies = [4800, 3200, 1610]\n"
_FAST = 'in_flight = 8\ntrunk_servers = 4\n[network]\ncut = "sparse"'
_CODE = Path(__file__).with_name("network")
_NORMED = f'[network]\nbuild = "normed:build"\npath = "{_CODE}"\ncut = "float32"\n'
_LARGE = _NORMED.replace("normed:", "large:")
_THIN = '[[pace]]\ntarget = "hospital-{}"\nlink_mbit_s = 30\nrtt_ms = 40\n'

SCHEDULES = {
    "small": Schedule(
        "studies = [330, 200]\nepochs = 2",
        "0.2 kill trunk-0 1, 0.3 snapshot, 0.5 wipe hospital-1 0, 0.5 kill leader 1",
    ),
    "blackouts": Schedule(
        _USUAL,
        "0.2 kill * 1, 0.4 snapshot, 0.4 kill * 0, 0.6 kill ledger-0 6, 0.6 kill ledger-1 3,"
        "0.8 pause * 12, 1 kill * 0",
    ),
    "two-disks": Schedule(
        _USUAL,
        "0.25 wipe trunk-1 1, 0.25 wipe ledger-1 1,"
        "0.5 rollback trunk-1 0, 0.5 rollback ledger-1 0, 0.5 kill * 0,"
        "0.75 wipe trunk-1 0, 0.75 wipe ledger-1 0, 0.75 wipe hospital-* 0, 0.75 kill * 0",
    ),
    "vanishing": Schedule(
        _USUAL + "trunk_servers = 4",
        "0.2 vanish hospital-1 8, 0.2 snapshot, 0.4 vanish trunk-0 5, 0.4 snapshot,"
        "0.5 vanish ledger-2, 0.7 kill * 0, 0.85 wipe hospital-2 0",
    ),
    "hospital-disks": Schedule(
        "studies = [500, 290, 1]\nepochs = 3",
        "0 wipe hospital-0 0, 0.02 wipe hospital-1 0, 0.3 snapshot, 0.5 rollback hospital-0 0,"
        "0.6 damage hospital-1 0, 0.8 wipe hospital-2 0, 0.99 wipe hospital-0 0,"
        "1 wipe hospital-1 0",
    ),
    "zombies": Schedule(
        _USUAL + "lease_s = 2.0\ntrunk_memory_mib = 96",
        "0.1 pause trunk-0 3, 0.2 pause hospital-0 3, 0.3 pause trunk-* 2.5, 0.4 pause ledger-* 4,"
        "0.5 isolate trunk-1 4, 0.6 mute trunk-2 4, 0.7 deafen hospital-0 4, 0.8 pause leader 4",
    ),
    "thin-links": Schedule(
        "studies = [200, 100, 1600]\n" + _THIN.format(0) + _THIN.format(1), "0.5 snapshot"
    ),
    # One step needs 18 s of hospital-0's link. The others' leases are short, and are outlasted.
    "named-leases": Schedule(
        _CHANGING.replace("4800", "100") + _THIN.format(0).replace("30", "15"),
        orders="0.3 stop ledger-* 30, 0.6 stop trunk-0 12 & stop hospital-1 12",
        measures_leases=True,
    ),
    "fast": Schedule(
        _CHANGING + _FAST,
        "0.1 kill trunk-0 1, 0.2 pause hospital-0 4, 0.3 snapshot, 0.3 mute trunk-1 3,"
        "0.45 wipe trunk-2, 0.45 wipe ledger-3, 0.45 wipe hospital-1, 0.45 kill * 0,"
        "0.7 kill leader 2, 0.7 rollback hospital-0, 0.85 deafen hospital-0 3",
    ),
    "native": Schedule(
        _USUAL + '[numerics]\ntrunk = "native"\nthreads_a_pass = 2',
        "0.2 kill trunk-0 1, 0.4 snapshot, 0.5 wipe trunk-1, 0.5 wipe hospital-1, 0.7 kill * 0",
    ),
    # The job plans for other numbers of studies than the sites have, which is 70 each.
    "miscounted": Schedule(
        "",
        "0 wipe hospital-0 0, 0.2 kill * 0, 0.3 snapshot, 0.5 wipe hospital-1, 0.5 wipe trunk-0,"
        "0.7 rollback hospital-2",
    ),
    # Norms grow so fast that they pass the bound, while three of five sites have not begun.
    "wild-norms": Schedule(
        "studies = [640, 640, 64, 64, 64]\n[training]\nhead_learning_rate = 1.0",
        "0.6 kill * 0",
        "0 stop hospital-2+hospital-3+hospital-4 25",
    ),
    "running-statistics": Schedule(
        _USUAL + _NORMED,
        "0.2 kill trunk-0 1, 0.4 snapshot, 0.5 wipe trunk-1, 0.5 wipe hospital-1, 0.7 kill * 0",
    ),
    # The trunk has 7.5 MiB, so busy servers store one sum for several steps.
    "groups": Schedule(
        "studies = [1600, 1300, 1000, 650]\ntrunk_memory_mib = 1024\n"
        f"{_LARGE}{_LONG_ROUNDS}\nstaleness_steps = 96",
        "0.15 kill trunk-1 1, 0.3 pause trunk-2 11, 0.45 snapshot, 0.55 wipe trunk-1,"
        "0.7 pause ledger-* 3, 0.85 kill * 0",
        "0.4 kill coordinator 1, 0.65 stop coordinator 4",
    ),
    "one-server": Schedule(
        _USUAL + "trunk_servers = 1\nin_flight = 1",
        "0.2 kill trunk-0 0, 0.4 wipe ledger-0 0, 0.4 kill * 0, 0.6 snapshot, 0.7 wipe hospital-2",
    ),
    "two-servers": Schedule(
        _USUAL + "trunk_servers = 2\nin_flight = 8",
        "0.2 wipe trunk-0 2, 0.4 snapshot, 0.4 kill trunk-1 4, 0.6 rollback trunk-0 0,"
        "0.6 kill * 0, 0.8 vanish trunk-0 3",
    ),
    "edges": Schedule(
        "studies = [33, 700, 31]\ntrunk_servers = 4",
        "0 snapshot, 0 snapshot, 0 vanish hospital-0 0, 0 wipe trunk-0 0, 0.5 snapshot,"
        "0.5 damage ledger-0 0, 0.5 damage trunk-0 0, 0.5 kill * 0, 1 snapshot,"
        "1 vanish hospital-2 0, 1 wipe trunk-0 0, 1 rollback hospital-1 0",
    ),
    "nobody-left": Schedule(_USUAL, "0.3 snapshot, 0.3 vanish hospital-* 1"),
    "absent-ledger": Schedule(
        _USUAL + "lease_s = 2.0",
        "0.15 isolate ledger-* 3, 0.35 pause ledger-* 3, 0.55 kill ledger-*, 0.8 pause ledger-* 3",
    ),
    # The ledger sleeps for just over a lease, again and again, with `Save`s on their way to it.
    "late-saves": Schedule(
        _CHANGING + "lease_s = 1.5",
        orders=", ".join(f"{at / 10} stop ledger-* {1.2 + at / 10}" for at in range(1, 9)),
    ),
    "gone-in-a-blackout": Schedule(
        _USUAL + "trunk_servers = 4", "0.4 vanish trunk-0, 0.4 vanish ledger-0, 0.4 kill * 0"
    ),
    "sleeper": Schedule(
        "studies = [4000, 1000, 650]\nretire_after_s = 8.0\n[privacy]\nlabel_epsilon = 2.0",
        "0.1 kill * 10, 0.2 snapshot, 0.2 pause hospital-1 14, 0.8 isolate trunk-* 10",
    ),
    "crowded": Schedule(
        "studies = [900, 900, 900, 900, 900]\nin_flight = 16\n"
        "trunk_servers = 2\ntrunk_memory_mib = 48",
        "0.1 pause hospital-0 6, 0.2 mute hospital-1 6, 0.3 deafen hospital-2 6,"
        "0.5 pause hospital-* 3",
    ),
    # Steps of one study, so that etcd is trimmed before the faults strike.
    "long-log": Schedule(
        "studies = [1, 1, 1, 1]\nepochs = 1400\ntrunk_servers = 4\n[data]\nheld_out = 1",
        "0.8 wipe trunk-1, 0.8 wipe ledger-1, 0.8 kill *, 0.85 snapshot, 0.9 rollback trunk-1,"
        "0.9 kill ledger-*, 0.95 wipe trunk-1",
    ),
    # The ledger is trimmed while one of three servers sleeps, and that server must then catch up.
    "lagging-server": Schedule(
        "studies = [1, 1, 1, 1]\nepochs = 1800\ntrunk_servers = 3\n[data]\nheld_out = 1",
        orders="0.02 kill_until trunk-2 0.9; wipe ledger-1; kill * 0, 0.97 wipe trunk-1",
    ),
    "coordinators": Schedule(
        _WIDE + _LONG_ROUNDS,
        "0.1 kill trunk-0 1, 0.25 pause trunk-1 5, 0.4 mute trunk-2 4, 0.5 deafen trunk-3 4,"
        "0.6 pause trunk-4 5, 0.6 pause trunk-5 5, 0.75 kill ledger-* 4",
        "0.75 stop coordinator 7, 0.9 wipe coordinator",
    ),
    "sleeping-coordinator": Schedule(
        _USUAL + "trunk_servers = 6\nlease_s = 2.0",
        orders=", ".join(
            f"{at} stop coordinator 4 & wait 0.2; stop trunk-* 4" for at in (0.1, 0.3, 0.5, 0.7)
        ),
    ),
    "partial-aggregators": Schedule(
        _WIDE + _LONG_ROUNDS,
        "0.1 kill trunk-6 2, 0.2 pause trunk-7 5, 0.3 mute trunk-6 4, 0.3 deafen trunk-7 4,"
        "0.45 kill trunk-6 3, 0.45 kill trunk-7 3, 0.45 kill trunk-8 3, 0.45 snapshot,"
        "0.65 wipe trunk-6 0, 0.65 kill trunk-0 0, 0.65 wipe ledger-0 0,"
        "0.8 kill trunk-1 5, 0.8 kill trunk-2 5, 0.8 kill trunk-7 5, 0.9 wipe hospital-4 0",
    ),
    "aggregators": Schedule(
        _WIDE + _LONG_ROUNDS,
        "0.1 pause trunk-0 6, 0.25 mute trunk-1 5, 0.4 deafen trunk-2 5, 0.4 snapshot",
        "0.5 kill coordinator 1, 0.6 stop coordinator 5, 0.7 snapshot & kill coordinator 0,"
        "0.8 stop coordinator 6 & wait 1.8; stop coordinator 4, 0.95 kill coordinator 0",
    ),
    "twelve-servers": Schedule(
        _WIDE.replace("= 9", "= 12") + _LONG_ROUNDS,
        "0.1 kill trunk-1 3, 0.1 kill trunk-2 3, 0.3 pause trunk-1 5, 0.3 pause trunk-2 5,"
        "0.5 mute trunk-1 4, 0.5 deafen trunk-2 4, 0.65 isolate trunk-9 4, 0.65 snapshot,"
        "0.8 vanish trunk-2 3, 0.8 kill * 0",
    ),
    "growing": Schedule(
        _CHANGING + "trunk_servers = 1",
        orders="0.05 add-server trunk-1 & until added trunk-1; kill * 0,"
        "0.1 until serving trunk-1; add-server trunk-2; until serving trunk-2;"
        "drain trunk-0 & until draining trunk-0; kill trunk-0 1,"
        "0.3 until drained trunk-0; wipe trunk-1+ledger-1+hospital-2",
    ),
    "draining": Schedule(
        _CHANGING + "trunk_servers = 5\nlease_s = 3.0",
        "0.3 mute trunk-2 3",
        "0.1 drain trunk-0 & drain trunk-4 & until draining trunk-0; kill * 0,"
        "0.3 until drained trunk-0; until drained trunk-4; drain trunk-1 &"
        "until drained trunk-0; until draining trunk-1; stop trunk-1 4; kill ledger-* 0,"
        "0.5 until drained trunk-1; wipe trunk-2+hospital-1",
    ),
    "admitting": Schedule(
        _CHANGING,
        "0.1 snapshot, 0.12 pause ledger-* 3, 0.2 kill trunk-* 0, 0.6 snapshot, 0.6 kill * 0",
        "0.1 admit hospital-3 --studies 700; wipe trunk-1; pause; admit hospital-4 --studies 33;"
        "kill * 0; wipe hospital-0; wait 5; resume, 0.8 wipe hospital-3",
    ),
    "pausing": Schedule(
        _CHANGING + "retire_after_s = 20.0",
        orders="0.1 wait 0.5; kill * 0 & pause; wait 3; resume;"
        "pause; keep hospital-0; kill hospital-1 30; snapshot; resume;"
        "wait 1; pause; restore hospital-0; wipe trunk-0; wait 4; resume",
    ),
    "pruning": Schedule(
        _CHANGING + "trunk_servers = 4\nepochs = 2\ndisks.prune_unmirrored = true",
        orders="0.1 keep trunk-1, 0.2 snapshot; until complete 0; keep hospital-*; wait 1;"
        "prune --snapshot 0 --yes; restore trunk-1+hospital-0; wait 2; kill * 0;"
        "add-server trunk-4; restore hospital-1; drain trunk-0; restore hospital-2",
    ),
    # Each hospital loses its disk once the servers have pruned what a full rebuild would need.
    "mirrors": Schedule(
        "studies = [3200, 3200, 1610]\nepochs = 3\nbatch_size = 16\ntrunk_servers = 4\n"
        "[disks]\nmirror = true\nhistory_mib = 80",
        "0.05 snapshot, 0.1 kill trunk-0 1",
        "0.1 until pruned 0; wipe hospital-1+trunk-1+ledger-1; snapshot; kill * 0;"
        "empty_the_mirror hospital-2; wipe hospital-2,"
        "0.6 unmount_the_mirrors 12 & wait 1; wipe hospital-0, 0.9 kill coordinator 1",
    ),
    "stopping": Schedule(
        _CHANGING + "epochs = 4",
        orders="0.02 kill hospital-2 20 & say stop & wait 2; kill trunk-* 0; wipe hospital-1",
    ),
    # Two of many hospitals sleep until they are retired, while one coordinator follows another.
    "many-sites": Schedule(
        f"studies = {[1] * 4 + [65] * 40}\nepochs = 5\nin_flight = 1\ntrunk_servers = 6\n"
        "retire_after_s = 45.0\n[data]\nheld_out = 1",
        "0.2 kill trunk-0 2, 0.2 wipe hospital-42, 0.3 pause trunk-1 5, 0.3 wipe hospital-0,"
        "0.4 snapshot, 0.4 mute trunk-2 4, 0.5 wipe trunk-3, 0.5 wipe ledger-0,"
        "0.6 rollback hospital-41, 0.7 kill trunk-*",
        "0.1 oversleep hospital-4+hospital-43",
    ),
    # Each is struck again while it is still recovering.
    "relapses": Schedule(
        _CHANGING + "trunk_servers = 4",
        orders="0.1 wipe trunk-1+ledger-1+hospital-1;"
        + "".join(f"wait {s}; kill trunk-1+ledger-1+hospital-1 0;" for s in (2, 3, 4, 5, 6))
        + "snapshot, 0.45 kill * 0;"
        + "".join(f"wait {1 + n / 2}; kill ledger-{n % 3}+ledger-{n % 2} 0;" for n in range(9))
        + "wait 2; kill trunk-* 0; wait 3; kill ledger-* 0; wait 2.5; wipe ledger-1",
    ),
    "wrong-disks": Schedule(
        _CHANGING,
        orders="0.2 pause; wait 2; mix_up hospital-1 hospital-0; resume;"
        "snapshot; mix_up trunk-1 trunk-2; mix_up ledger-1 ledger-2,"
        "0.6 mix_up ledger-1 ledger-0; kill * 0; mix_up hospital-2 hospital-0",
    ),
    # The rebuild takes longer than a hospital may be absent.
    "slow-rebuild": Schedule(
        "studies = [960, 3200]\nretire_after_s = 20.0\nin_flight = 1\n"
        '[[pace]]\ntarget = "hospital-0"\nlink_mbit_s = 200\n',
        "0.98 wipe hospital-0",
    ),
    **dict.fromkeys(ON_KITS, Schedule("")),  # which write their own jobs
    "twins": Schedule("studies = [3200, 1000]"),
    "killed-launcher": Schedule(_USUAL, "0.25 snapshot, 0.28 wipe trunk-0 20, 0.6 pause trunk-1 9"),
    "no-ledger-disks": Schedule(_USUAL, "0.4 wipe ledger-* 0"),
    "old-ledger-disks": Schedule(_USUAL, "0.4 rollback ledger-* 0"),
    "no-trunk-disks": Schedule(_USUAL, "0.4 wipe trunk-* 0", is_within_model=False),
    "old-trunk-disks": Schedule(_USUAL, "0.4 rollback trunk-* 0", is_within_model=False),
    "no-core-disks": Schedule(_USUAL, "0.4 wipe trunk-*, 0.4 wipe ledger-*", is_within_model=False),
    "no-disks": Schedule(_USUAL, "0.4 wipe * 0", is_within_model=False),
    "no-disks-by-hand": Schedule("", is_within_model=False),
    "no-disks-late": Schedule(
        "studies = [330, 200]", "0.3 kill hospital-* 20, 0.9 wipe *", is_within_model=False
    ),
    "old-disks": Schedule(_USUAL, "0.4 rollback * 0", is_within_model=False),
}
_RANDOM = Schedule("studies = [2400, 1500, 1000, 330]\nepochs = 2\ntrunk_servers = 4")


def schedule_of(name: str) -> Schedule:
    """Besides those above, `random-N`, `wide-N`, `sparse-N` and `queue-N` draw from the seed N."""
    kind, _, seed = name.partition("-")
    if kind == "wide":
        at = sorted(random.Random(seed).sample(range(5, 60), 3))
        admit, add, pause = (share / 100 for share in at)
        orders = f"{admit} admit hospital-5 --studies 500, {add} add-server trunk-9"
        return Schedule(_WIDE + _LONG_ROUNDS, orders=f"{orders}, {pause} pause; wait 2; resume")
    if kind == "sparse":
        job = f"studies = [2400, 1500, 330]\nepochs = 2\nbatch_size = 24\n{_FAST}"
        return Schedule(job, measures_leases=True)
    return _RANDOM if kind in ("random", "queue") else SCHEDULES[name]


def play(name: str, home: Path) -> str:
    """Runs a schedule in `home / "run"`, and returns how it ended."""
    home.mkdir(parents=True, exist_ok=True)
    job_file, root = home / "job.toml", home.absolute() / "run"
    job_file.write_text(schedule_of(name).toml())
    if name.startswith(("random-", "wide-", "sparse-")):
        seed = int(name.partition("-")[2])
        write_toml(job_file, with_random_faults(load_job(job_file), seed, RANDOM_FAULTS))
    elif name.startswith("queue-"):
        return many_jobs.play(home.absolute(), root, int(name.partition("-")[2]))
    elif name in ON_KITS:
        return ON_KITS[name](home.absolute(), root)
    elif name == "miscounted":
        job_file.write_text(sites.with_estimates(home) + SCHEDULES[name].events_toml())
    elif name == "twins":
        ending = asyncio.run(record(job_file, root, start_a_twin))
        assert "Another process has joined" in ending, ending
    elif name in ("no-ledger-disks", "old-ledger-disks"):
        ending = asyncio.run(record(job_file, root))
        assert "splitledger recover" in ending, ending
        splitledger("recover", root)
    elif name == "killed-launcher":
        for told in (1, 32, 66, 103):
            asyncio.run(kill_the_launcher(job_file, root, told))
    return asyncio.run(record(job_file, root, orders=schedule_of(name).orders))
