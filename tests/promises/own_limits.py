"""A scenario in which a hospital limits its speed and its hours, and changes both during a job."""

import contextlib
import datetime
import threading
import time

from tests.promises.faults import Faults
from tests.promises.scenarios import BESIDE, answer, finish_queue, offer, states

SITE, OTHER = "hospital-1", "hospital-0"
RETIRE_AFTER_S = 10
HOLDS_OVER_S, TAKEN_UP_S = 5, 2


def set_limits(rig, name, *lines):
    path = rig.node_file(name)
    path.write_text("\n".join([path.read_text().partition("\n[limits]")[0], "[limits]", *lines]))
    time.sleep(TAKEN_UP_S)


@contextlib.contextmanager
def metered(rig, promise, mbit_s, when):
    """Holds the hospital's network card to this speed. It must come near that too."""
    machine, looks, is_over = rig.machines[SITE], [], threading.Event()

    def look():
        while not is_over.wait(0.1):
            began = time.monotonic()
            looks.append((began, machine.sent_bytes(), machine.received_bytes(), time.monotonic()))

    (thread := threading.Thread(target=look)).start()
    try:
        yield
        time.sleep(HOLDS_OVER_S + 1)
    finally:
        is_over.set()
        thread.join()
    for way, verb in (1, "sends"), (2, "receives"):
        most = max(
            8e-6 * (end[way] - start[way]) / (end[3] - start[0])
            for start in looks
            for end in looks
            if end[0] - start[3] >= HOLDS_OVER_S
        )
        said = f"{SITE} {verb} up to {most:.2f} Mbit/s {when}, with a limit of {mbit_s}"
        rig.see(promise, mbit_s / 2 < most <= mbit_s, said)


def activations(rig):
    rig.read()
    return sum(copy.count(b" Activations ") for key, copy in rig.copies.items() if key[1] == SITE)


def own_limits(rig):
    rig.write_job("first", [160, 1600], 2)
    rig.launch(BESIDE[:2], verb="serve")
    rig.wait_for("L4", "the first job to finish", lambda: states(rig).get("first") == "finished")
    set_limits(rig, OTHER, "mbit_s = 1")
    set_limits(rig, SITE, "mbit_s = 2")
    job = rig.write_job("a", [4800, 9600], 2, f"retire_after_s = {RETIRE_AFTER_S}")
    rig.insist("submit", rig.dir, job, "--name", "a")
    answer(rig, "approve", "a", 0, 1)
    strikes, chance = Faults(rig), rig.chance

    def until_it_trains(promise, when):
        since = time.time()
        rig.wait_for(promise, f"{SITE} to train {when}", lambda: rig.saved(SITE, "a", since), "a")

    until_it_trains("L4", "in job a")
    with metered(rig, "H1", 2, "beside `replay`"):
        done = rig.call("replay", rig.kit(SITE), by=SITE)
        rig.see("H1", done["status"] == 0, f"`replay` exits {done['status']}: {done['err']}")
    set_limits(rig, SITE, "mbit_s = 4")
    with metered(rig, "H2", 4, "after an edit, as a server is killed"):
        strikes.strike("kill", ["trunk-0"], 1, chance)
        until_it_trains("L4", "once the server is back")
    set_limits(rig, SITE, "mbit_s = -40")
    rig.see("H2", "`limits.mbit_s`" in rig.log_of(SITE), "the log does not name the bad key")
    with metered(rig, "H2", 4, "after a bad edit and a restart"):
        strikes.strike("kill", [SITE], 1, chance)
        until_it_trains("H2", "with a bad node file")

    back = datetime.datetime.now(datetime.UTC) + datetime.timedelta(hours=3)
    hours = f'hours = ["{back:%H:%M}-{back + datetime.timedelta(hours=1):%H:%M}"]'
    set_limits(rig, SITE, hours, 'time_zone = "UTC"')

    def says_when():
        done = rig.call("status", rig.kit("operator", "a"))
        return f"outside its hours until {back.astimezone():%a %-d %b %H:%M}" in done["out"]

    rig.wait_for("H4", "`status` to say when it is back", says_when, "a")
    sent, saved, left = activations(rig), rig.saved(SITE, "a"), 600 - rig.saved(OTHER, "a")
    set_limits(rig, OTHER)
    rig.wait_for("H5", f"{OTHER} to save {left} steps", lambda: rig.saved(OTHER, "a") == 600, "a")
    with strikes.holding("kill", [SITE], chance):
        strikes.strike("blackout", [name for name in rig.nodes if name != SITE], 1, chance)
        rig.wait_for("H4", "`status` to say so after a blackout", says_when, "a")
        time.sleep(3 * RETIRE_AFTER_S)
    offer(rig, "b", [160])
    rig.record["jobs"]["b"]["absent"] = [SITE]
    answer(rig, "approve", "b", 0)
    rig.wait_for("H5", "job b to train", lambda: rig.saved(job="b"), "b")
    rig.record["jobs"]["a"]["gave_way_at"] = time.time()
    rig.wait_for("H5", "job b to finish", lambda: states(rig).get("b") == "finished", "b")
    now = activations(rig), rig.saved(SITE, "a")
    is_still = now == (sent, saved) and saved < 1200
    rig.see("H3", is_still, f"its messages and steps went from {sent, saved} to {now} at rest")
    rig.see("H4", states(rig).get("a") != "failed", "job a has failed")
    set_limits(rig, SITE)
    rig.wait_for("H3", f"{SITE} to finish job a", lambda: rig.saved(SITE, "a") == 1200, "a")
    finish_queue(rig)
