"""Trains baselines, and keeps them in a folder that `evaluate`, `compare` and `export` accept.

    baseline.json        what was trained, on whose studies, and the weights' digests
    job.toml, network/   copies of the job and of its network's code
    weights/             one model for a pool, or one for each hospital
    records/HOSPITAL/    which studies were trained on, as a run notes that: see `data/sides.py`
    cache/HOSPITAL/      decoded scans, unless the baseline shares the cache of a run

`baseline.json` is written last, so a folder that has it is whole. A hospital's secret is never
copied here, as the folder may be passed on. Where one is needed, its place is noted instead.
That place also says which patients the hospital has dropped, whom a baseline never scores again.
"""

import contextlib
import dataclasses
import functools
import secrets
import shutil
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Any, Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from splitledger.audit import disks
from splitledger.audit.baseline import (
    Inherited,
    central_job,
    mock_secret,
    train_baseline,
    unsplit_job,
)
from splitledger.config.files import write_toml
from splitledger.config.folder import RunFolder
from splitledger.config.job import Job, difference
from splitledger.config.names import as_choices, by_name
from splitledger.config.node import NodeConfig, role_of
from splitledger.config.scans import Scans, Split
from splitledger.data import drops, medmnist, sides
from splitledger.data.opening import as_trained, findings_of, open_own, open_studies, open_test_of
from splitledger.data.sides import Past, Sides
from splitledger.errors import BadInputError
from splitledger.identity.credentials import SECRET_BYTES, Credentials, write_private
from splitledger.learning import own_statistics
from splitledger.learning.best_epoch import ScoredEpoch
from splitledger.learning.network.approval import require_code, require_code_in
from splitledger.learning.network.building import network_of
from splitledger.learning.network.user_code import code_digest, copy_code, is_copied
from splitledger.learning.scores import summarise
from splitledger.learning.studies import Studies
from splitledger.protocol.models import Scores
from splitledger.protocol.steps import digest
from splitledger.results import places
from splitledger.results.as_written import for_results
from splitledger.results.model import OwnModel
from splitledger.results.records import past_at, with_secret
from splitledger.storage.files import exclusive, lock_path, write_durably
from splitledger.system.whole_files import DRAFT, make_folder

Kind = Literal["pooled", "local"]

_ABOUT, _WEIGHTS, _RECORDS = "baseline.json", "weights", "records"


class Site(NamedTuple):
    """Where a hospital's studies are, and what decides which of them it holds out."""

    scans: Scans | None
    past: Past = Past()
    credentials: Path | None = None  # with the secret of `past`, and the patients who are dropped
    is_of_a_run: bool = False  # whose list of studies the baseline has too


class Heir(NamedTuple):
    inherited: Inherited
    credentials: Path | None = None  # with the secret of `inherited`, if that has one


class _KeptSite(msgspec.Struct, frozen=True):
    scans: Scans | None
    credentials: str | None  # with the secret of its record, unless the record has its own
    is_of_a_run: bool


class _KeptModel(msgspec.Struct, frozen=True):
    epoch: int
    credentials: str | None  # with the secret from which its bottom's constants are drawn
    digests: dict[str, str]  # of its files, by name


class _Asked(msgspec.Struct, frozen=True):
    """All that makes two baselines the same."""

    kind: Kind
    job: str
    code: str
    scans: dict[str, Scans | None]  # without their caches


class _About(msgspec.Struct, frozen=True):
    asked: _Asked
    admitted: dict[str, int]
    sites: dict[str, _KeptSite]
    models: dict[str, _KeptModel]  # under "pooled", or under each hospital's name
    summary: dict[str, Any]  # of the validation scores, as in a run's report


def sites_in(folder: RunFolder) -> tuple[Job, dict[str, Site]]:
    """Returns the job of a run or of a kit, and its hospitals' studies as that job divides them."""
    configs: list[NodeConfig]
    if places.has_several_nodes(folder):
        names = [path.stem for path in folder.node_files() if role_of(path.stem) == "hospital"]
        configs = [*map(folder.node, names)] or [places.hospital_in(folder.root, None)]
    else:
        configs = [places.hospital_in(folder.root, None)]
    jobs = {config.name: config.own_job() for config in configs}
    job, found = max(jobs.values(), key=lambda each: len(each.hospitals)), {}
    for config in (each for each in configs if each.name in job.hospitals):
        require_code(own := jobs[config.name], config.policy)
        credentials = Path(config.credentials)
        past = with_secret(past_at(folder, config, own), credentials)
        found[config.name] = Site(as_trained(own, credentials).scans, past, credentials, True)
    return job, {name: found[name] for name in job.hospitals if name in found}


def train(
    job: Job,
    kind: Kind,
    sites: Mapping[str, Site],
    heir_of: Callable[[str | None], Heir],
    root: Path | None,
    say: Callable[[str], None],
) -> dict[str, Any]:
    """Returns the summary of the validation scores. `heir_of` is given None for the pool."""
    scans = {name: site.scans and replace(site.scans, cache=None) for name, site in sites.items()}
    asked = _Asked(kind, job.identity(), code_digest(job.network), scans)
    with _held(root) if root else contextlib.nullcontext():
        if root and (root / _ABOUT).exists():
            summary = _require_same(root, asked).summary
            say(f"The baseline in {root} has already been trained.")
            return summary
        if root:
            sites = {name: _to_be_kept(site, root, name) for name, site in sites.items()}
        # All are opened first, so that a mistake at the last hospital costs no training.
        opened = {name: _opened(job, name, site) for name, site in sites.items()}
        studies = {name: each for name, (each, _) in opened.items()}
        scores, models = dict[str, Scores](), dict[str, _KeptModel]()
        for alone in [None] if kind == "pooled" else [*sites]:
            heir = heir_of(alone)
            epoch = train_baseline(job, alone, heir.inherited, studies)
            scores |= epoch.scores
            if job.training.keeps_best:
                whose = f" at {alone}" if alone and len(sites) > 1 else ""
                say(f"The best epoch{whose} was {epoch.number}, of at most {job.epochs}.")
            if root:
                models[alone or kind] = _keep_model(root, alone or kind, epoch, heir)
        summary = summarise(scores)
        if root:
            kept = {n: _keep_site(root, n, sites[n], record()) for n, (_, record) in opened.items()}
            _keep_job(RunFolder(root), job)
            about = _About(asked, by_name(job.admitted, len(job.studies)), kept, models, summary)
            write_durably(root / _ABOUT, msgspec.json.format(msgspec.json.encode(about)) + b"\n")
        return summary


def is_kept_in(root: Path) -> bool:
    """A kit stays a kit, with its hospital's policy, whatever else has been put in it."""
    return (root / _ABOUT).is_file() and not RunFolder(root).node_files()


class KeptBaseline:
    def __init__(self, root: Path) -> None:
        folder, self.root, self._about = RunFolder(root), root, _about_in(root)
        self._job = require_code_in(folder, folder.job()).grown(self._about.admitted)
        self.kind, self.hospitals = self._about.asked.kind, [*self._about.sites]
        self._job_at = functools.cache(self._read_job_at)  # as a large record takes half a second
        asked = self._about.asked
        if (self._job.identity(), code_digest(self._job.network)) != (asked.job, asked.code):
            raise BadInputError(
                f"{folder.job_file} or the code of {self._job.network.build} has changed since "
                "this baseline was trained. Put it back as it was, or train the baseline again."
            )

    def hospitals_for(self, name: str | None) -> list[str]:
        if name and name not in self.hospitals:
            raise BadInputError(
                f"The baseline in {self.root} was not trained on {name}'s studies. Give "
                f"`--hospital` one of: {as_choices(self.hospitals)}."
            )
        return [name] if name else self.hospitals

    def model_for(self, hospital: str) -> _KeptModel:
        return self._about.models["pooled" if self.kind == "pooled" else hospital]

    def open(self, hospital: str | None) -> tuple[OwnModel, bytes]:
        """Returns the model that scores this hospital's scans, and its trunk's part."""
        names = self.hospitals_for(hospital)
        readings = {(s.window, bool(s.dataset)) for n in names if (s := self._job_at(n).scans)}
        if len(names) > 1 and (self.kind == "local" or len(readings) > 1):
            raise BadInputError(
                f"Each hospital in {self.root} has its own model, or its own way to read scans. "
                f"Name one, as in `--hospital {names[0]}`."
            )
        own, kept = self._job_at(names[0]), self.model_for(names[0])
        alone = None if self.kind == "pooled" else names[0]
        job = replace(central_job(unsplit_job(own, alone), own.batch_size), scans=own.scans)
        secret = kept.credentials and Credentials(Path(self._moved(kept.credentials))).secret()
        own_part, trunk_part = (self._weights(*each) for each in kept.digests.items())
        findings = findings_of(own, names[0])
        origin = {"baseline": self.kind, "epoch": kept.epoch} | (
            {"hospital": alone} if alone else {}
        )
        job = for_results(job, len(findings))[0]
        given = findings, network_of(job, len(findings)), own_part, origin
        return OwnModel(job, secret or mock_secret(job, "baseline"), *given), trunk_part

    def held_out(self, hospital: str, split: Split) -> Studies:
        """Raises `BadInputError` if the baseline has been trained on any of their patients."""
        job, record = self._job_at(hospital), self.root / _RECORDS / hospital
        if (past := sides.past_in(record)).own == Sides() and job.data.is_real:
            raise sides.lost(sides.own_path(record))
        if not job.data.findings:
            studies = open_studies(job, hospital, past)  # which checks the file of studies
            return open_test_of(job, hospital) if split == "test" else studies
        kept = self._about.sites[hospital]
        credentials = Path(self._moved(kept.credentials)) if kept.credentials else record
        secret = Credentials(credentials).secret()
        fixed = drops.fixed_in(credentials) if kept.is_of_a_run else drops.known_in(credentials)
        own = open_own(job, hospital, past._replace(secret=secret, fixed=fixed))
        own.splits.require_untrained()
        if split == "test":
            own.turn_to_the_test()
        return own.studies()

    def _read_job_at(self, hospital: str) -> Job:
        scans, moved = self._about.sites[hospital].scans, self._moved
        job = replace(self._job, scans=scans and scans.with_paths(moved))
        return as_trained(job, self.root / _RECORDS / hospital)

    def _moved(self, path: str) -> str:
        return self._job.followed(self.root, path)

    def _weights(self, name: str, expected: str) -> bytes:
        content = disks.read_file(path := self.root / _WEIGHTS / name) or b""
        if digest(content).hex() != expected:
            raise BadInputError(
                f"{path} is missing or damaged. Restore it, or train the baseline again."
            )
        return content


@contextlib.contextmanager
def _held(root: Path) -> Iterator[None]:
    """Holds the folder against a second command. It may have what an unfinished one has left."""
    folder, lock = RunFolder(root), lock_path(root)
    try:
        found = {each.name for each in root.iterdir()} if root.exists() else set()
        if lock.name in found:
            found -= {lock.name, _WEIGHTS, _RECORDS, folder.job_file.name, folder.code.name}
            found -= {folder.cache("any").parent.name, *(e for e in found if e.endswith(DRAFT))}
        if found and not is_kept_in(root):
            raise BadInputError(
                f"{root} contains {min(found)}, and is not the folder of a baseline. Give `--dir` "
                "a new or empty folder."
            )
        make_folder(root)
    except OSError as error:
        fix = "Give `--dir` a folder that you can write to."
        raise BadInputError(f"{root}: {error.strerror}. {fix}") from None
    with exclusive(root):
        yield


def _about_in(root: Path) -> _About:
    try:
        return msgspec.json.decode((root / _ABOUT).read_bytes(), type=_About)
    except msgspec.DecodeError:
        raise BadInputError(
            f"{root / _ABOUT} is damaged. Restore it, or train the baseline again in a new folder."
        ) from None


def _require_same(root: Path, asked: _Asked) -> _About:
    if (kept := (about := _about_in(root)).asked) == asked:
        return about
    if (kept.kind, [*kept.scans]) != (asked.kind, [*asked.scans]):
        differs = f"it is a {kept.kind} baseline of {as_choices([*kept.scans])}"
    elif kept.job != asked.job:
        differs = difference(kept.job, asked.job)
    else:
        differs = "its network had other code" if kept.code != asked.code else "`[scans]` differs"
    raise BadInputError(f"{root} contains another baseline: {differs}. Give `--dir` a new folder.")


def _to_be_kept(site: Site, root: Path, name: str) -> Site:
    """With a cache, and with a secret, without which a record's patients could be guessed."""
    scans = site.scans and site.scans.cached_in(RunFolder(root.resolve()).cache(name))
    if site.credentials and (own := Credentials(site.credentials)).secret_file.exists():
        return site._replace(scans=scans, past=site.past._replace(secret=own.secret()))
    return Site(scans, site.past._replace(secret=secrets.token_bytes(SECRET_BYTES)))


def _opened(job: Job, name: str, site: Site) -> tuple[Studies, Callable[[], Sides]]:
    """Returns the hospital's studies, and what makes the record of them."""
    if not job.data.findings:
        record = functools.partial(medmnist.sides_of, job, name, site.past)
        return open_studies(job, name, site.past), record if job.data.npz else Sides
    from splitledger.data.fingerprint import census_in  # which needs the hospital's extra

    own = open_own(replace(job, scans=site.scans), name, site.past)
    own.splits.require_untrained()
    own.close_gaps()
    return dataclasses.replace(own.studies(), census=lambda: census_in(own)), own.sides


def _keep_model(root: Path, name: str, epoch: ScoredEpoch, heir: Heir) -> _KeptModel:
    files = {
        f"{name}.safetensors": epoch.own_part,
        f"{name}.trunk.safetensors": own_statistics.in_place(epoch.trunk, epoch.statistics),
    }
    for file, content in files.items():
        write_private(root / _WEIGHTS / file, content)
    digests = {file: digest(content).hex() for file, content in files.items()}
    return _KeptModel(epoch.number, _spelt(heir.credentials), digests)


def _keep_site(root: Path, name: str, site: Site, record: Sides) -> _KeptSite:
    folder = root / _RECORDS / name
    write_private(sides.own_path(folder), record.encoded())
    write_private(sides.inherited_path(folder), site.past.inherited.encoded())
    if not site.credentials:
        write_private(Credentials(folder).secret_file, site.past.secret.hex().encode())
    return _KeptSite(site.scans, _spelt(site.credentials), site.is_of_a_run)


def _keep_job(folder: RunFolder, job: Job) -> None:
    if is_copied(job.network):
        shutil.rmtree(folder.code, ignore_errors=True)  # of a command that was cut short
        copy_code(job.network, folder.code)
        job = replace(job, network=replace(job.network, path=folder.code.name))
    job = replace(job.grown(()), scans=None, written_in=str(folder.root.resolve()))
    write_toml(folder.job_file, job)


def _spelt(path: Path | None) -> str | None:
    return str(path.resolve()) if path else None
