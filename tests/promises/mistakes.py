"""Mistakes that people make with a node's files, none of which may change what is trained."""

import contextlib
import shutil

from tests.promises.enrolment import PROTECTED
from tests.promises.repairs import wait_until_whole
from tests.promises.rig import STILL_S, until
from tests.promises.scenarios import trains_again

SITE = "hospital-1"


@contextlib.contextmanager
def changed(path, change):
    path.write_text(change(text := path.read_text()))
    yield
    path.write_text(text)


def is_turned_down(rig, promise, reason):
    """The hospital must stop for that reason, before it sends a gradient."""
    before = rig.sent(SITE)["FeatureGradient"]
    rig.spawn(SITE, [*rig.on_machine(SITE), "start", rig.kit(SITE)], may_fail=True)
    status = until(rig.running[SITE].poll, STILL_S)
    rig.kill(SITE)
    said = rig.log_of(SITE).rpartition("--- started")[2]
    sent = rig.sent(SITE)["FeatureGradient"] - before
    is_refused = status and reason in said and not sent
    rig.see(promise, is_refused, f"{SITE} sent {sent} gradients, and exits {status}: {said[-400:]}")


def swap_disk(rig, name, other):
    """The node starts on a copy of another node's state folder."""
    with rig.noting("faults", kind="wipe", nodes=[name]):
        rig.kill(name, other)
        shutil.rmtree(rig.state(name))
        shutil.copytree(rig.state(other), rig.state(name))
        rig.start(name, other)
    rig.wait_for("A72", f"training with {name} on another disk", trains_again(rig, rig.hospitals))


def mistakes(rig):
    """A node starts twice, a trained label changes, a secret is replaced, and disks are mixed up.

    The cache is deleted and the table is sorted, which must change nothing.
    """
    rig.write_job("first", [160, 163], 3, "", PROTECTED, epochs=500)
    rig.launch(mbit_s=2)
    rig.wait_for("L4", "a whole epoch", lambda: rig.saved(SITE) > 30)
    done = rig.call("start", rig.kit(SITE), by=SITE, killed_after_s=60)
    is_refused = done["status"] in (1, 2) and "in use by another process" in done["err"]
    rig.see("A72", is_refused, f"a second `start` exits {done['status']}: {done['err']}")
    rig.kill(SITE)
    table = rig.scans(SITE) / "labels.csv"
    with changed(table, lambda text: text.replace("patient-1,0,1,0", "patient-1,0,0,0")):
        is_turned_down(rig, "V4", "have changed")
    with changed(rig.kit(SITE) / "credentials" / SITE / "secret", lambda text: text.strip()[::-1]):
        is_turned_down(rig, "A55", "secret")

    heading, *rows = table.read_text().splitlines()
    table.write_text("\n".join([heading, *sorted(rows, reverse=True)]))
    shutil.rmtree(rig.kit(SITE) / "cache")
    rig.start(SITE)
    rig.wait_for("A32", "training on the sorted table", trains_again(rig, rig.hospitals))
    rig.pace(8, SITE)  # for its rebuild
    swap_disk(rig, SITE, "hospital-0")
    aside = [*rig.state(SITE).glob("foreign-*/records.sqlite")]
    rig.see("A72", aside, f"{SITE} has not set the other hospital's records aside")
    wait_until_whole(rig)
    swap_disk(rig, *rig.chance.sample(rig.servers, 2))
    rig.insist("stop", rig.dir)
    rig.finish()
    rig.check_apart("first", SITE)
