"""An alliance of release 0.2.0, all in one data centre, gains a second and then loses the first."""

import shutil
from pathlib import Path

from tests.clusters import wait_until
from tests.stored.alliances import MEMBERS, SERVERS, Alliance
from tests.stored.folders import SITES, Asker, unpack

NORTH = [*SERVERS, *MEMBERS[:2]]
NEW, NEW_HOST = "trunk-3", "127.20.0.20"
RUNNING = "alliance/jobs/unfinished"


def provision_with_zones(alliance: Alliance) -> None:
    file, kits = alliance.home / "alliance.toml", alliance.home / "alliance" / "kits"
    zones = f"[zones]\nnorth = {NORTH}\nsouth = {[NEW, *MEMBERS[2:]]}"
    file.write_text(f'{file.read_text()}\n{NEW} = "{NEW_HOST}"\n{zones}')
    alliance.asker.run("provision", "alliance.toml", "--dir", "alliance", "--trial")
    shutil.copytree(kits / NEW, alliance.kit(NEW))
    for name in NEW, *MEMBERS:  # the old servers keep the node files that 0.2.0 wrote
        text = (kits / name / "config" / f"{name}.toml").read_text()
        host = file.read_text().partition(f'{name} = "')[2].partition('"')[0]
        (alliance.kit(name) / "config" / f"{name}.toml").write_text(text.replace("0.0.0.0", host))


def test_the_running_and_the_finished_jobs_move_to_a_new_zone(tmp_path: Path) -> None:
    unpack("kits", tmp_path)
    with Alliance(asker := Asker(tmp_path)) as alliance:

        def is_whole() -> bool:
            said = asker.run("jobs", "alliance", statuses=(0, 1))
            return not said.returncode and ": waiting for" not in said.stdout

        told = [line for site in SITES for line in alliance.saved_at(site, "unfinished")]
        provision_with_zones(alliance)
        alliance.take_free_ports()
        alliance.serve(*SERVERS, *MEMBERS, NEW)
        wait_until(lambda: not asker.run("add-server", RUNNING, NEW, statuses=(0, 1)).returncode)
        wait_until(lambda: "zone south" in asker.run("status", RUNNING, statuses=(0, 1)).stdout)
        wait_until(is_whole, within_s=400)

        alliance.stop(*NORTH)
        for name in NORTH:
            for folder in "nodes", "jobs":
                shutil.rmtree(alliance.kit(name) / folder, ignore_errors=True)
        alliance.serve(*NORTH, *SITES)
        alliance.until("unfinished", "finished")
        wait_until(is_whole, within_s=400)
        alliance.assert_log_has("unfinished", told)
        for folder in "alliance", RUNNING:
            assert asker.verify(folder) == asker.replay(folder)["status"] == 0
