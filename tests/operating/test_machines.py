"""An alliance on separate machines is changed while it trains, and then checked from its kits."""

import json
import shutil
import signal
from pathlib import Path

from splitledger.config.folder import RunFolder
from splitledger.node.process import waiting_for
from tests.alliance.kits import Kits
from tests.clusters import signal_group, splitledger, wait_until


def replayed(kit: Path) -> str:
    done = splitledger("replay", kit, "--json")
    [digests] = json.loads(done.stdout).values()
    assert digests["live"] == digests["replayed"]
    return done.stderr


def replace_a_member_that_is_only_asleep(kits: Kits) -> None:
    old, state = kits.processes["ledger-2"], RunFolder(kits.kit("ledger-2")).state("ledger-2")
    signal_group(old.pid, signal.SIGSTOP)
    times = kits.said_by("ledger-2").count("ledger-2: voting")
    kits.move("ledger-2")
    kits.start("ledger-2")
    wait_until(lambda: kits.said_by("ledger-2").count("ledger-2: voting") > times)
    signal_group(old.pid, signal.SIGCONT)
    wait_until(lambda: "If another machine has replaced this one" in waiting_for(state), 60)
    signal_group(kits.processes["ledger-0"].pid, signal.SIGKILL)  # now nothing commits without it


def test_every_kind_of_node_is_replaced_and_each_party_checks_its_own(tmp_path: Path) -> None:
    job = ("studies = [2240]", "trunk_servers = 2", "[training]", "round_steps = 1")
    with Kits(tmp_path, *job, "[disks]", "prune_unmirrored = true") as kits:
        root, first, later = kits.root, kits.kit("hospital-0"), kits.kit("hospital-1")
        kits.provision("--trial")
        kits.give_a_dns_entry("ledger-2")
        kits.start(*kits.job.nodes)
        kits.until_more_saved("hospital-0", 40)
        signal_group(kits.processes["hospital-0"].pid, signal.SIGSTOP)  # or the run might end first
        splitledger("pause", root)
        signal_group(kits.processes["hospital-0"].pid, signal.SIGCONT)
        splitledger("snapshot", root)

        kits.hosts["trunk-2"] = kits.hosts["trunk-0"] + "00"
        kits.provision("--trial", admitted=(330,))
        splitledger("admit", root, "hospital-1")
        splitledger("add-server", root, "trunk-2")
        kits.start("trunk-2", "hospital-1")
        wait_until(lambda: "trunk-2: ready" in splitledger("status", root).stdout)
        replace_a_member_that_is_only_asleep(kits)
        splitledger("resume", root)
        splitledger("drain", root, "trunk-0")
        assert kits.processes["trunk-0"].wait(60) == 0
        assert [kits.processes[name].wait(300) for name in ("hospital-0", "hospital-1")] == [0, 0]

        for kit in (root, first, later):
            splitledger("verify", kit)
        assert splitledger("log", root).stdout.count(" saved ") == 81
        assert "81 steps" in replayed(root)
        assert "11 steps" in replayed(later)
        splitledger("prune", root, "--snapshot", 0, "--yes")
        assert "an earlier replay of this kit has recomputed" in replayed(root)
        shutil.rmtree(RunFolder(root).replayed.parent)
        for kit in (root, first):
            assert "used without being recomputed" in splitledger("replay", kit, status=3).stdout
        splitledger("egress", later)

        history = RunFolder(later).history("hospital-1")
        history.write_text(history.read_text().replace('"saved"', '"refused"', 1))
        assert "the log says saved" in splitledger("verify", later, status=1).stdout
        history.unlink()
        assert "--history-lost" in splitledger("verify", later, status=1).stdout
        assert "not checked" in splitledger("verify", later, "--history-lost", status=3).stdout
        shutil.copy(
            kits.credentials("hospital-0").secret_file, kits.credentials("hospital-1").folder
        )
        assert "different secret" in splitledger("replay", later, status=3).stderr
        for path in [*later.glob("egress/*.checks.log*")]:  # which the right secret has sealed
            path.unlink()
        assert "hospital's gradient differs" in splitledger("replay", later, status=1).stdout
        for name in ("trunk-1", "trunk-2"):
            for path in RunFolder(kits.kit(name)).state(name).glob("blobs/sum.*"):
                path.write_bytes(b"damaged")
        assert "has the sum of round" in splitledger("replay", root, status=1).stderr
