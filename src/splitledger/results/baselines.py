"""Trains baselines, and keeps them in a folder that `evaluate`, `compare` and `export` accept.

    baseline.json        what was trained, from which weights and on which studies
    job.toml, network/   copies of the job and of its network's code
    weights/             one model for a pool, or one for each hospital, with its frozen weights
    records/HOSPITAL/    the sides, the manifest and the fingerprint, as a run's credentials have
    cache/HOSPITAL/      decoded scans, unless the baseline shares the cache of a run

A baseline is held to its studies by the code that holds a run to them: see `data/opening.py`.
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
from typing import Any, NamedTuple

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
from splitledger.audit.models import trained_in
from splitledger.config.files import write_toml
from splitledger.config.folder import RunFolder
from splitledger.config.job import Job
from splitledger.config.names import as_choices, by_name
from splitledger.config.node import NodeConfig, role_of
from splitledger.config.scans import Scans, Split
from splitledger.data import drops, manifest, medmnist, sides
from splitledger.data.opening import (
    as_trained,
    findings_of,
    fingerprint_of,
    open_held,
    open_own,
    open_studies,
    pictures_in,
    to_be_scored,
)
from splitledger.data.sides import Past, Sides
from splitledger.errors import BadInputError, is_passing
from splitledger.identity.credentials import SECRET_BYTES, Credentials, write_private
from splitledger.learning import own_statistics
from splitledger.learning.best_epoch import ScoredEpoch
from splitledger.learning.network.approval import require_code, require_code_in
from splitledger.learning.network.building import network_of
from splitledger.learning.network.user_code import code_digest, copy_code, is_copied
from splitledger.learning.scores import summarise
from splitledger.learning.studies import Studies
from splitledger.learning.tensors import decode
from splitledger.learning.trunk import Trunk
from splitledger.protocol.models import Scores
from splitledger.protocol.steps import digest, private_digest
from splitledger.results import places
from splitledger.results.as_written import for_results
from splitledger.results.baseline_file import (
    ABOUT,
    About,
    Asked,
    KeptModel,
    KeptSite,
    Kind,
    about_in,
    require_same,
)
from splitledger.results.model import OwnModel
from splitledger.results.records import past_at, with_secret
from splitledger.storage.files import exclusive, lock_path, write_durably
from splitledger.system.whole_files import DRAFT, make_folder

_WEIGHTS, _RECORDS = "weights", "records"
_AGAIN = "train the baseline again, in a new folder."


class Site(NamedTuple):
    """Where a hospital's studies are, and what decides which of them it holds out."""

    scans: Scans | None
    past: Past = Past()
    credentials: Path | None = None  # with the secret of `past`, and the patients who are dropped
    run: NodeConfig | None = None  # of the hospital whose very studies the baseline must have


class Heir(NamedTuple):
    inherited: Inherited
    credentials: Path | None = None  # with the secret of `inherited`, if that has one


class _Opened(NamedTuple):
    studies: Studies
    digest: bytes  # of its training and validation studies
    files: dict[str, bytes]  # of its record, by name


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
        found[config.name] = Site(as_trained(own, credentials).scans, past, credentials, config)
    return job, {name: found[name] for name in job.hospitals if name in found}


def train(
    job: Job,
    kind: Kind,
    sites: Mapping[str, Site],
    heir_of: Callable[[str | None], Heir],
    root: Path | None,
    say: Callable[[str], None],
) -> dict[str, Any]:
    """Returns the validation scores, as a run's report has them. `heir_of` gets None for a pool."""
    scans = {name: site.scans and replace(site.scans, cache=None) for name, site in sites.items()}
    heirs = {alone: heir_of(alone) for alone in ([None] if kind == "pooled" else [*sites])}
    starts = [
        digest((e.inherited.trunk or b"") + (e.inherited.own_part or b"")) for e in heirs.values()
    ]
    run = next((site.run.run for site in sites.values() if site.run), None)
    asked = Asked(
        kind, job.identity(), code_digest(job.network), scans, run, [*map(bytes.hex, starts)]
    )
    with _held(root) if root else contextlib.nullcontext():
        if earlier := about_in(root) if root and (root / ABOUT).exists() else None:
            require_same(root, earlier.asked, replace(asked, studies=earlier.asked.studies))
        elif root:
            shutil.rmtree(root / _RECORDS, ignore_errors=True)  # of a command that was cut short
        if root:
            sites = {name: _to_be_kept(site, root, name) for name, site in sites.items()}
        # All are opened first, so that a mistake at the last hospital costs no training.
        records = None if earlier else root and root / _RECORDS
        opened = {name: _opened(job, name, site, records) for name, site in sites.items()}
        asked = replace(asked, studies={name: each.digest.hex() for name, each in opened.items()})
        if earlier:
            require_same(root, earlier.asked, asked)
            say(f"The baseline in {root} has already been trained.")
            return earlier.summary
        studies = {name: each.studies for name, each in opened.items()}
        last, scores, epochs = dict[str, Scores](), dict[str, Scores](), dict[str, int]()
        models = {}
        for alone, heir in heirs.items():
            epoch = train_baseline(job, alone, heir.inherited, studies, last.update)
            scores |= epoch.scores
            epochs |= dict.fromkeys(epoch.scores, epoch.number)
            if job.training.keeps_best:
                whose = f" at {alone}" if alone and len(sites) > 1 else ""
                say(f"The best epoch{whose} was {epoch.number}, of at most {job.epochs}.")
            if root:
                models[alone or kind] = _keep_model(root, alone or kind, epoch, heir)
        summary = {(key := network_of(job).task.metric.lower()): summarise(last)}
        if job.training.keeps_best:
            common = max(epochs.values()) if len({*epochs.values()}) == 1 else None
            summary["best"] = {"epoch": common, "epochs": epochs, key: summarise(scores)}
        if root:
            kept = {n: _keep_site(root, n, sites[n], each.files) for n, each in opened.items()}
            _keep_job(RunFolder(root), job)
            about = About(asked, by_name(job.admitted, len(job.studies)), kept, models, summary)
            write_durably(root / ABOUT, msgspec.json.format(msgspec.json.encode(about)) + b"\n")
        return summary


def is_kept_in(root: Path) -> bool:
    """A kit stays a kit, with its hospital's policy, whatever else has been put in it."""
    return (root / ABOUT).is_file() and not RunFolder(root).node_files()


class KeptBaseline:
    def __init__(self, root: Path) -> None:
        folder, self.root, self._about = RunFolder(root), root, about_in(root)
        self._job = require_code_in(folder, folder.job()).grown(self._about.admitted)
        self.kind, self.hospitals = self._about.asked.kind, [*self._about.sites]
        self._job_at = functools.cache(self._read_job_at)  # as a large record takes half a second
        asked = self._about.asked
        if (self._job.identity(), code_digest(self._job.network)) != (asked.job, asked.code):
            raise BadInputError(
                f"{folder.job_file} or the code of {self._job.network.build} has changed since "
                "this baseline was trained. Put it back as it was, or train the baseline again."
            )

    def require_comparable(self) -> None:
        if not self._about.asked.studies:
            raise BadInputError(
                f"An earlier release trained the baseline in {self.root}, and did not record its "
                f"labels or its starting weights. So a comparison could be unfair: {_AGAIN}"
            )

    def hospitals_for(self, name: str | None) -> list[str]:
        if name and name not in self.hospitals:
            raise BadInputError(
                f"The baseline in {self.root} was not trained on {name}'s studies. Give "
                f"`--hospital` one of: {as_choices(self.hospitals)}."
            )
        return [name] if name else self.hospitals

    def model_for(self, hospital: str) -> KeptModel:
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
        secret = kept.credentials and self._secret_at(
            Path(self._moved(kept.credentials)), kept.secret_mark
        )
        own_part, trunk_part = (self._weights(*each) for each in kept.digests.items())
        findings = findings_of(own, names[0])
        origin = {"baseline": self.kind, "epoch": kept.epoch} | (
            {"hospital": alone} if alone else {}
        )
        job = for_results(job, len(findings))[0]
        given = findings, (network := network_of(job, len(findings))), own_part, origin
        if network.trunk.initial.keys() - decode(trunk_part).keys():
            if own.start:
                raise BadInputError(
                    f"An earlier release trained the baseline in {self.root}, and did not keep the "
                    f"frozen weights that it started from: {_AGAIN}"
                )
            trunk_part = Trunk(job).whole(trunk_part)
        return OwnModel(job, secret or mock_secret(job, "baseline"), *given), trunk_part

    def held_out(self, hospital: str, split: Split) -> Studies:
        """Raises `BadInputError` unless the training studies are still those that trained it."""
        job, record = self._job_at(hospital), self.root / _RECORDS / hospital
        if sides.past_in(record).own == Sides() and job.data.is_real:
            raise sides.lost(sides.own_path(record))
        if job.start:
            self.require_comparable()  # as its record may be of other starting weights
        site, secret, kept = self._about.sites[hospital], b"", Credentials(record).studies
        credentials = Path(self._moved(site.credentials)) if site.credentials else record
        if job.data.findings:
            secret = self._secret_at(credentials, site.secret_mark)
            if not self._about.asked.studies:
                return _by_its_sides(job, hospital, record, credentials, site.is_of_a_run, split)
            for path in kept, record / manifest.NAME:
                if not path.exists():
                    raise BadInputError(f"{path} is missing or damaged. Restore it, or {_AGAIN}")
        try:
            studies, fingerprint = open_held(job, hospital, secret, kept, dropping=credentials)
            if fingerprint and (changes := fingerprint.changes):
                raise BadInputError(fingerprint.listed("these studies have changed.", changes))
        except BadInputError as error:
            if is_passing(error):
                raise
            raise _other_studies(self.root, hospital, f"\n{error}") from None
        return to_be_scored(job, hospital, studies, fingerprint, split)

    @functools.cached_property
    def pictures(self) -> Sides:
        """The pictures of all hospitals that have trained or validated one pooled model."""
        names = self.hospitals if self.kind == "pooled" else []
        return pictures_in(sides.past_in(self.root / _RECORDS / name).own for name in names)

    def _secret_at(self, credentials: Path, mark: str | None) -> bytes:
        own = Credentials(credentials)
        if own.secret_file.exists() and mark in (None, _mark_of(secret := own.secret())):
            return secret
        raise BadInputError(
            f"The baseline in {self.root} needs the secret that was in {own.secret_file}. That "
            f"run has since been removed or replaced. Restore its folder, or {_AGAIN}"
        )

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


def _other_studies(root: Path, hospital: str, details: str = "") -> BadInputError:
    return BadInputError(
        f"{hospital}'s studies are no longer those that the baseline in {root} was trained on. Put "
        f"them back as they were, or {_AGAIN}{details}"
    )


def _by_its_sides(
    job: Job, hospital: str, record: Path, credentials: Path, is_of_a_run: bool, split: Split
) -> Studies:
    """Opens the studies of a baseline from release 0.5.0, whose record has only their pictures."""
    fixed = drops.fixed_in(credentials) if is_of_a_run else drops.known_in(credentials)
    past = sides.past_in(record)._replace(secret=Credentials(credentials).secret(), fixed=fixed)
    own = open_own(job, hospital, past)
    own.splits.require_untrained()
    then, now = (pictures_in([each]).trained for each in (past.own, own.splits.sides()))
    if not (then <= now or (fixed.patients and now <= then)):
        raise _other_studies(record.parents[1], hospital)
    if split == "test":
        own.turn_to_the_test()
    return own.studies()


def _to_be_kept(site: Site, root: Path, name: str) -> Site:
    """With a cache, and with a secret, without which a record's patients could be guessed."""
    scans = site.scans and site.scans.cached_in(RunFolder(root.resolve()).cache(name))
    if site.credentials and (own := Credentials(site.credentials)).secret_file.exists():
        return site._replace(scans=scans, past=site.past._replace(secret=own.secret()))
    secret = secrets.token_bytes(SECRET_BYTES)
    return Site(scans, site.past._replace(secret=secret), run=site.run)


def _opened(job: Job, name: str, site: Site, records: Path | None) -> _Opened:
    """Opens the hospital's studies. Their files are made only if they are to go into `records`."""
    if not job.data.findings:
        whole = medmnist.check_past(job, name, site.past) if job.data.npz else b""
        record = medmnist.sides_of(job, name, site.past) if whole and records else Sides()
        return _Opened(open_studies(job, name), whole, _as_files(record, site))
    from splitledger.data.fingerprint import census_in  # which needs the hospital's extra

    job, fingerprint = replace(job, scans=site.scans), None
    if site.run:
        credentials = Credentials(Path(site.run.credentials))
        _, fingerprint = open_held(job, name, credentials.secret(), credentials.studies)
        assert fingerprint
        fingerprint.require_no_change(name, trained_in(Path(site.run.state)))
    own = fingerprint.own if fingerprint else open_own(job, name, site.past)
    own.splits.require_untrained()
    files = {}
    if records:
        kept = Credentials(records / name).studies
        fingerprint = fingerprint or fingerprint_of(job, name, site.past, kept, own)
        files = fingerprint.as_files() | _as_files(own.sides(), site)
    own.close_gaps()
    studies = dataclasses.replace(own.studies(), census=lambda: census_in(own))
    return _Opened(studies, own.digest_of(own.training) + own.digest_of(own.held_out), files)


def _as_files(own: Sides, site: Site) -> dict[str, bytes]:
    return {
        sides.own_path(Path()).name: own.encoded(),
        sides.inherited_path(Path()).name: site.past.inherited.encoded(),
    }


def _mark_of(secret: bytes) -> str:
    return private_digest(secret, b"baseline").hex()


def _keep_model(root: Path, name: str, epoch: ScoredEpoch, heir: Heir) -> KeptModel:
    files = {
        f"{name}.safetensors": epoch.own_part,
        f"{name}.trunk.safetensors": own_statistics.in_place(epoch.trunk, epoch.statistics),
    }
    for file, content in files.items():
        write_private(root / _WEIGHTS / file, content)
    digests = {file: digest(content).hex() for file, content in files.items()}
    mark = _mark_of(heir.inherited.secret or b"")
    return KeptModel(epoch.number, _spelt(heir.credentials), digests, mark)


def _keep_site(root: Path, name: str, site: Site, files: dict[str, bytes]) -> KeptSite:
    folder = root / _RECORDS / name
    for file, content in files.items():
        write_private(folder / file, content)
    if not site.credentials:
        write_private(Credentials(folder).secret_file, site.past.secret.hex().encode())
    return KeptSite(
        site.scans, _spelt(site.credentials), bool(site.run), _mark_of(site.past.secret)
    )


def _keep_job(folder: RunFolder, job: Job) -> None:
    if is_copied(job.network):
        shutil.rmtree(folder.code, ignore_errors=True)  # of a command that was cut short
        copy_code(job.network, folder.code)
        job = replace(job, network=replace(job.network, path=folder.code.name))
    job = replace(job.grown(()), scans=None, written_in=str(folder.root.resolve()))
    write_toml(folder.job_file, job)


def _spelt(path: Path | None) -> str | None:
    return str(path.resolve()) if path else None
