"""Joins a hospital's model to the studies that its job names."""

import contextlib
import dataclasses
import functools
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING

from msgspec.structs import replace

from splitledger.config.folder import OPERATOR, STARTING_WEIGHTS, RunFolder
from splitledger.config.job import Job
from splitledger.config.scans import Scans, Split, Window
from splitledger.config.versions import SECOND
from splitledger.data import drops, medmnist, sides, synthetic
from splitledger.data.manifest import Fixed, Manifest
from splitledger.data.sides import Past, Sides
from splitledger.errors import BadInputError, NewDropError, is_passing
from splitledger.learning.studies import Studies
from splitledger.protocol.accounts import MOST_TIMES_PLANNED, recount_problem
from splitledger.system.collector import few_full_collections

if TYPE_CHECKING:
    from splitledger.data.fingerprint import Fingerprint, Trained
    from splitledger.data.own_studies import OwnStudies
    from splitledger.learning.hospital import BottomAndHead


def check_data(job: Job) -> None:
    """Raises `BadInputError` if the job's file of studies cannot be read. Does not import torch."""
    if job.data.npz is not None:
        medmnist.read_file(job)


def open_studies(job: Job, name: str, past: Past | None = None) -> Studies:
    """Without the `past` of a run, they are divided as for a new run from the seed."""
    if job.data.findings:
        from splitledger.data.fingerprint import census_in

        own = open_own(job, name, past)
        return dataclasses.replace(own.studies(), census=lambda: census_in(own))
    if job.data.npz is None:
        return synthetic.open_studies(job, name)
    if past:
        medmnist.check_past(job, name, past)
    return medmnist.open_studies(job, name)


def open_test_of(job: Job, name: str) -> Studies:
    """Returns synthetic studies or those of `data.npz`, holding out the test split."""
    opened = medmnist.open_studies if job.data.npz else synthetic.open_studies
    return opened(job, name, is_for_the_test=True)


def counted(job: Job, name: str, studies: Studies) -> Job:
    """The job as that hospital trains it: on as many studies as it has."""
    return job.counting({name: studies.training_count}) if studies.training_count else job


def warnings_of(job: Job, name: str, own: "OwnStudies") -> list[str]:
    has, planned = len(own.by_place), job.planned_of(name)
    misfit = (
        f"{name} has {has:,} studies to train on, and the job plans for {planned:,}. It will train "
        f"on all of them, but its learning rates would fit better if `studies` said {has:,}."
    )
    is_far_off = not planned / 2 <= has <= 2 * planned
    warnings = *own.warnings(), misfit if is_far_off else None
    return [words for words in warnings if words]


def findings_of(job: Job, name: str) -> tuple[str, ...]:
    """Without reading a hospital's own scans."""
    return job.data.findings or open_studies(job, name).findings


def past_of(job: Job, credentials: Path) -> Past:
    """Raises `BadInputError` if starting weights are there without their record."""
    path = sides.inherited_path(credentials)
    if job.data.is_real and (credentials / STARTING_WEIGHTS).exists() and not path.exists():
        raise sides.lost(path)
    past = sides.past_in(credentials)
    return past._replace(fixed=drops.fixed_in(credentials)) if job.data.findings else past


def sides_in(folder: RunFolder) -> dict[str, Sides]:
    """All that has trained a run's weights, by hospital: also by those of earlier runs alone."""
    try:
        every = sorted(folder.credentials(OPERATOR).parent.iterdir())
    except (FileNotFoundError, NotADirectoryError):
        return {}
    pasts = {each.name: sides.past_in(each) for each in every if each.is_dir()}
    return {
        name: sides.joined([past.own, past.inherited])
        for name, past in pasts.items()
        if past != Past()
    }


def inherited_sides(job: Job) -> dict[str, Sides]:
    """For a job on one machine that has not begun.

    A hospital may have a new name or another's studies, so each gets the pictures of all.
    """
    own = sides_in(RunFolder(Path(job.start.run))) if job.start else {}
    if not (own and job.data.findings):
        return own
    pictures = pictures_in(own.values())
    return own | {name: sides.joined([own.get(name, Sides()), pictures]) for name in job.hospitals}


def pictures_in(records: Iterable[Sides]) -> Sides:
    """Returns the pictures that have trained or validated, without anybody's IDs and names."""
    every = sides.joined(records)
    both = every.trained, every.held_out
    trained, judged = (frozenset(m for m in side if m[0] in ("pixels", "file")) for side in both)
    return Sides(trained, judged)


def sides_of(job: Job, name: str, own: "OwnStudies | None", credentials: Path) -> Sides:
    """What the hospital must note before it trains on them."""
    if own:
        return own.sides()
    return medmnist.sides_of(job, name, sides.past_in(credentials)) if job.data.npz else Sides()


@few_full_collections()
def open_held(
    job: Job,
    name: str,
    secret: bytes,
    kept: Path,
    may_rebuild: bool = False,
    dropping: Path | None = None,
) -> tuple[Studies, "Fingerprint | None"]:
    """A hospital's own studies come with the fingerprint in `kept`, and are held to it.

    If it `may_rebuild`, the studies whose drop is pending can be read, as long as all are there.
    The credentials in `dropping` list the dropped patients, if `kept` lies with a baseline.
    """
    past = past_of(job, kept.parent)._replace(secret=secret)
    if not job.data.findings:
        return open_studies(job, name, past), None
    if dropping:
        listed, replaced = past.fixed.manifest, past.fixed.replaced
        read = frozenset(range(len(listed.training) if listed else 0))  # as it has been trained
        fixed = drops.known_in(dropping)._replace(manifest=listed, replaced=replaced, read=read)
        past = past._replace(fixed=fixed)
    try:
        fingerprint = _held(job, name, past, kept, may_rebuild)
        if fingerprint.changes:
            _require_some_record(job, past, kept)
    except BadInputError as error:
        _require_some_record(job, past, kept)
        if past.fixed.manifest or is_passing(error) or not (made := _remade(job, name, past, kept)):
            raise
        past = past._replace(fixed=past.fixed._replace(manifest=made))
        fingerprint = _held(job, name, past, kept, may_rebuild)
    if not may_rebuild:
        fingerprint.stand_in_for_pending()
    return fingerprint.guarding(fingerprint.own.studies()), fingerprint


def _held(job: Job, name: str, past: Past, kept: Path, may_rebuild: bool = False) -> "Fingerprint":
    if may_rebuild and drops.pending_in(past.fixed):
        with _unless_unusable():
            whole = past._replace(fixed=past.fixed._replace(keeps_pending=True))
            if (found := _held(job, name, whole, kept)).pending.isdisjoint(found.changes):
                return found
    if job.scans and job.scans.dicomweb and (listed := past.fixed.manifest):
        from splitledger.data.fingerprint import places_known_as_read
        from splitledger.learning.orders import SampleOrder

        as_listed = job.counting({name: len(listed.training)})
        order = functools.partial(SampleOrder, as_listed, name, past.secret)
        read = past.fixed.read or places_known_as_read(kept, listed, order)
        past = past._replace(fixed=past.fixed._replace(read=read))
    return fingerprint_of(job, name, past, kept, open_own(job, name, past, is_watched=True))


def fingerprint_of(job: Job, name: str, past: Past, kept: Path, own: "OwnStudies") -> "Fingerprint":
    from splitledger.data.fingerprint import Fingerprint
    from splitledger.learning.orders import SampleOrder

    shuffling = functools.partial(SampleOrder, counted(job, name, own.studies()), name, past.secret)
    return Fingerprint(kept, own, past.secret, shuffling, past.fixed)


def remade_manifest(job: Job, name: str, secret: bytes, kept: Path) -> Manifest | None:
    """Returns the manifest of a job that has none, if the studies that it began with are there."""
    job = as_trained(job, kept.parent)
    return _remade(job, name, past_of(job, kept.parent)._replace(secret=secret), kept)


def _remade(job: Job, name: str, past: Past, kept: Path) -> Manifest | None:
    """The record of sides has the names of the job's studies, and the fingerprint checks them."""
    if kept.exists() and past.own != Sides():
        with _unless_unusable():
            found = _held(job, name, past._replace(fixed=Fixed(goes_by_sides=True)), kept)
            return None if found.changes else found.manifest()
    return None


@contextlib.contextmanager
def _unless_unusable() -> Iterator[None]:
    try:
        yield
    except BadInputError as error:
        if is_passing(error) or isinstance(error, NewDropError):
            raise


def _require_some_record(job: Job, past: Past, kept: Path) -> None:
    """Without its records, a job with `[start]` divides its studies anew. They are not to blame."""
    if job.start and kept.exists() and past.own == past.inherited == Sides():
        raise sides.lost(sides.own_path(kept.parent)) from None


def as_trained(job: Job, credentials: Path) -> Job:
    """With the window that its scans were read with. The node file may have a later job's."""
    window = sides.past_in(credentials).own.window
    if job.scans is None or window is None:
        return job
    return replace(job, scans=replace(job.scans, window=window or None))


def open_unchanged(
    job: Job,
    name: str,
    secret: bytes,
    kept: Path,
    trained: "Trained | None" = None,
    scored: Split | None = None,
) -> Studies:
    """For those who check a run, and cannot accept a correction.

    `trained` comes from the checkpoint, which knows better than a lost or an old fingerprint. The
    split that is to be `scored` takes the place of the held-out studies.
    """
    studies, fingerprint = open_held(as_trained(job, kept.parent), name, secret, kept)
    if fingerprint:
        fingerprint.require_no_change(name, trained)
    return to_be_scored(job, name, studies, fingerprint, scored)


def to_be_scored(
    job: Job, name: str, studies: Studies, fingerprint: "Fingerprint | None", scored: Split | None
) -> Studies:
    """Given what `open_held` has returned, returns the studies that hold this split out."""
    if not (fingerprint and scored):
        return open_test_of(job, name) if scored == "test" else studies
    own = fingerprint.own
    if scored == "test":
        own.turn_to_the_test()
    elif job.versions.arithmetic <= SECOND.arithmetic:
        own.read_held_out_anew()
    if strangers := own.strangers_among(own.held_out):
        raise BadInputError(strangers)
    return fingerprint.guarding(own.studies())


def open_hospital(
    job: Job, name: str, secret: bytes, start: bytes | None = None, run: str = ""
) -> "BottomAndHead":
    from splitledger.learning.hospital import BottomAndHead

    studies = open_studies(job, name)
    return BottomAndHead(counted(job, name, studies), name, secret, studies, start, run)


@few_full_collections()
def open_own(
    job: Job, name: str, past: Past | None = None, is_watched: bool = False
) -> "OwnStudies":
    from splitledger.data.own_studies import OwnStudies
    from splitledger.data.wanted import Wanted
    from splitledger.learning.network.building import network_of
    from splitledger.learning.network.check import check_last_batch, loss_takes
    from splitledger.learning.network.user_code import code_digest

    if job.scans is None:
        raise BadInputError(
            f"The job has `data.findings`, but no `[scans]` says where {name}'s studies are. Add "
            "that table to its node file or, on one machine, to the job file: "
            "see docs/how-to/scans.md."
        )
    if job.network.one_model:
        _require_window(job.data.window, job.scans, name)
    network = network_of(job, len(job.data.findings))
    shape, code = network.packing.view_shape(network.input_shape), code_digest(job.network)
    wanted = Wanted(job.data.findings, network.task, shape, code, packing=network.packing)
    own = OwnStudies(job, name, job.scans.of(name), wanted, past, is_watched)
    has = len(own.by_place)
    if has != job.counted.get(name, has):
        raise BadInputError(f"{own.origin}: {recount_problem(has, job.counted[name])}")
    if has > MOST_TIMES_PLANNED * job.planned_of(name):
        raise BadInputError(
            f"{own.origin}: {name} has {has:,} studies to train on, which is over "
            f"{MOST_TIMES_PLANNED} times the {job.planned_of(name):,} that the job plans its "
            f"learning rates for. Set the job's `studies` to about {has:,}, or hold out more "
            "studies."
        )
    if has % job.batch_size == 1:
        check_last_batch(network, name, 1)
    own.check_blank_labels(functools.partial(loss_takes, network))
    return own


def _require_window(of_the_job: Window, scans: Scans, name: str) -> None:
    """Refuses to train the one model on other shades than it will be given once it is exported."""

    def spelt(window: Window) -> str:
        if isinstance(window, tuple):
            return f"`window = [{window[0]:.15g}, {window[1]:.15g}]`"
        return f'`window = "{window}"`' if window else "no `window`"

    if scans.folder and scans.window != of_the_job and not scans.allow_other_window:
        raise BadInputError(
            f"The job trains one model, which will read scans with {spelt(of_the_job)}, but "
            f"{name}'s `[scans]` has {spelt(scans.window)}. Use the job's window, or ask for a job "
            "with yours in `data.window`. If your files need another window to look the same, set "
            "`scans.allow_other_window = true`."
        )
