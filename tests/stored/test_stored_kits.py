"""Kits that ran under `serve` of an earlier release must go on with all their jobs."""

from pathlib import Path

from tests.clusters import wait_until
from tests.stored import projects
from tests.stored.alliances import SERVERS, Alliance, serving
from tests.stored.folders import (
    SITES,
    Asker,
    assert_includes,
    each_release,
    heads_in,
    learned,
    unpack,
)


@each_release
def test_every_command_answers_about_the_kits_as_the_release_did(
    tmp_path: Path, release: str
) -> None:
    answers, asker = unpack("kits", tmp_path, release), Asker(tmp_path)
    with serving(asker) as alliance:
        alliance.until("unfinished", "finished")
        for words, then in answers.items():
            assert_includes(asker.answer(*words.split()), then, f"{words} of {release}")
        refused = asker.run("verify", "stolen", statuses=(3,))
        assert "revoked" in refused.stderr


@each_release
def test_the_unfinished_the_failed_and_the_waiting_job_go_on(tmp_path: Path, release: str) -> None:
    unpack("kits", tmp_path, release)
    with Alliance(asker := Asker(tmp_path)) as alliance:
        told = [line for site in SITES for line in alliance.saved_at(site, "unfinished")]
        for server in SERVERS:
            (alliance.kit(server) / "jobs" / "broken" / "broken").unlink()
        alliance.take_free_ports()
        alliance.serve()
        alliance.until("unfinished", "finished")
        # The jobs that the sites have yet to begin would not hide their missing labels.
        alliance.allow_unprotected_labels()
        asker.run("retry", "alliance", "broken")
        asker.run("approve", f"machines/{SITES[1]}", "waiting")  # the other site has already
        for job in "broken", "waiting":
            alliance.until(job, "finished")
            assert alliance.shown(job)["hospitals"] == [*SITES]

        alliance.assert_log_has("unfinished", told)
        for folder in "alliance/jobs/unfinished", f"machines/{SITES[0]}/jobs/unfinished":
            assert asker.verify(folder) == asker.replay(folder)["status"] == 0


@each_release
def test_a_new_job_starts_from_the_end_of_the_chain(tmp_path: Path, release: str) -> None:
    then, asker, site = unpack("kits", tmp_path, release), Asker(tmp_path), SITES[1]
    with serving(asker) as alliance:
        wait_until(lambda: alliance.shown("third"))
        own = alliance.kit(site) / "credentials" / site
        wait_until(lambda: any(own.glob("*.model-*")))
        alliance.stop(site)  # perhaps before it has sealed the others
        alliance.serve(site)
        runs = [alliance.shown(name)["run"] for name in ("first", "second", "third")]
        wait_until(lambda: all(any(own.glob(f"{run}.model-*")) for run in runs))
        alliance.allow_unprotected_labels()
        alliance.name_the_window()
        alliance.submit("fourth", projects.job(*projects.FROZEN, '[start]\nrun = "third"'))
        alliance.until("fourth", "finished")

        third, fourth = (f"machines/{site}/jobs/{name}" for name in ("third", "fourth"))
        earlier = then[f"whole-model {third} alliance/jobs/third {site}"]
        assert_includes(asker.whole_model(fourth, "alliance/jobs/fourth", site), learned(earlier))
        assert heads_in(tmp_path / fourth, site) <= heads_in(tmp_path / third, site)
        assert {*asker.held_out(fourth)} <= {*then[f"held-out {third}"]}
