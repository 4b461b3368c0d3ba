"""Lists a hospital's held-out studies. It needs no run, so a hospital can see the list first."""

from pathlib import Path

from splitledger.audit.baseline import check_hospital
from splitledger.config.folder import RunFolder
from splitledger.config.scans import Split
from splitledger.data.opening import open_own, open_studies, open_test_of
from splitledger.learning.network.approval import load_approved_job, require_approved
from splitledger.learning.studies import Identity
from splitledger.results.places import hospital_in
from splitledger.results.records import first_past, inherited_by, past_at, with_secret


def folder_for(place: Path) -> Path:
    """Returns the run's folder or the kit if `place` is its job file, and otherwise `place`."""
    folder = RunFolder(place.parent)
    if place.is_file() and place == folder.job_file and folder.node_files():
        load_approved_job(place)  # which refuses a file that leads to unapproved code
        return folder.root
    return place


def held_out_in(place: Path, name: str | None, split: Split = "val") -> list[Identity]:
    """Returns the held-out studies of a job file that has not run yet, a run's folder or a kit."""
    if place.is_file():
        job = load_approved_job(place)
        check_hospital(job, name := name or job.hospitals[0], "--hospital")
        past = first_past(job, name, inherited_by(job))
    else:
        config = hospital_in(place, name)
        job, name = config.own_job(), config.name
        require_approved(job, config.policy)
        past = with_secret(past_at(RunFolder(place), config, job), Path(config.credentials))
    if not job.data.findings:
        made = open_test_of(job, name) if split == "test" else open_studies(job, name, past)
        return made.held_out_identities()
    (own := open_own(job, name, past, is_watched=place.is_dir())).splits.require_untrained()
    if split == "test":
        own.turn_to_the_test()
    return own.identify(own.held_out)
