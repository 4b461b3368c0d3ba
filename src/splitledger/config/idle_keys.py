"""Refuses a key of a new job that could not have its effect.

A key is *idle* if it asks for something that will not happen, because another key or the network
has taken that decision. One that only turns off what would not happen anyway is obeyed as it
stands, such as a rate of 0 for a part with no weights.

A run's own copy of the job spells out every default. So a default counts as set only in a file that
a person wrote, and only where it says something that may be false, as `optimiser = "muon"` does.

Earlier releases passed over idle keys, and their jobs must still resume, so those are not refused.
"""

import tomllib
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import fields

from splitledger.config.files import Section
from splitledger.config.job import Job
from splitledger.config.names import plain, spelt_twice
from splitledger.config.network import FEWEST_WITHOUT_ZEROS, STAND_IN
from splitledger.config.scans import PLACES, Scans
from splitledger.config.versions import FOURTH, THIRD
from splitledger.errors import BadInputError

_PARTS = ("bottom", "trunk", "head")
_OF_A_FOLDER = (
    *("labels", "file_column", "findings_column", "mask_column", "study_column"),
    *("skip_missing_files", "window", "allow_other_window", "repeated_rows"),
)


class Traits(NamedTuple):
    """What a network decides for itself. The defaults, which suit an unknown one, idle no key."""

    own_optimisers: Collection[str] = ()  # the parts that have one
    has_own_schedule: bool = False
    weightless: Collection[str] = ()  # the parts that have no weight to train
    trains_trunk_matrices: bool = True
    label_kind: str | None = None  # of its task


class _Idle(NamedTuple):
    key: str
    why: str
    fix: str = "Remove the key."


def refuse_idle_keys(job: Job, job_file: Path, traits: Traits) -> None:
    written = _written_in(job_file)
    idle = (
        *_of_the_optimisers(job, traits, written),
        *_overruled(job, written),
        *_of_the_network(job),
        *_of_the_data(job),
        *_of_the_scans(job, traits),
        *_of_the_drill(job),
    )
    _refuse(job, idle, f"{job_file}: ")
    if job.versions.arithmetic > FOURTH.arithmetic and (problem := spelt_twice(job.data.findings)):
        raise BadInputError(f"{job_file}: {problem}")


def refuse_idle_training(job: Job, traits: Traits) -> None:
    """For a node, as the operator's machine may have been unable to build the network."""
    _refuse(job, _of_the_optimisers(job, traits, ()))


def refuse_keys_of_one_machine(job: Job, job_file: Path) -> None:
    """For `provision` and `submit`."""
    why, fix = "only `splitledger run` makes mirrors", "Set `mirror` in each hospital's node file."
    idle = [_Idle("disks.mirror", why, f"Remove the key. {fix}")] * job.disks.mirror
    _refuse(job, idle, f"{job_file}: ")


def refuse_keys_of_a_hospital(job: Job, job_file: Path, own: Collection[str]) -> None:
    """For `provision` of a real alliance, which puts none of a hospital's `own` keys into a kit."""
    why = "it turns a check off, which only a hospital may do"
    fix = "Remove the key, and ask each hospital to set it under `[scans]` in its node file."
    given = _changed(job.scans) if job.scans else ()
    _refuse(job, (_Idle(f"scans.{key}", why, fix) for key in given if key in own), f"{job_file}: ")


def refuse_other_scans(job: Job, job_file: Path, provisioned: Scans | None) -> None:
    """For `submit`. Hospitals were given the first job's `[scans]`, and are sent no later one.

    The keys that say where the scans are speak of one machine, and so stay free for `run`.
    """
    if job.scans is None:
        return
    # The one model's window travels as `data.window`.
    free = {*PLACES, "dataset", *(["window"] if job.data.window == job.scans.window else ())}
    why = "no job can change how a hospital reads its scans"
    fix = "Remove the key, and ask each hospital to set it under `[scans]` in its node file."
    idle = (
        _Idle(f"scans.{key}", why, fix)
        for key in _changed(job.scans)
        if key not in free and getattr(job.scans, key) != getattr(provisioned, key, None)
    )
    _refuse(job, idle, f"{job_file}: ")


def _refuse(job: Job, idle: Iterable[_Idle], place: str = "") -> None:
    lines = [f"{place}`{key}` would have no effect, because {why}. {fix}" for key, why, fix in idle]
    if lines and job.versions.arithmetic > THIRD.arithmetic:
        raise BadInputError("\n".join(lines))


def _of_the_optimisers(job: Job, traits: Traits, written: Collection[str]) -> Iterator[_Idle]:
    training, still, own = job.training, {}, {}
    rates = {part: getattr(training, f"{part}_learning_rate") for part in _PARTS}
    for part, rate in rates.items():
        if part in traits.weightless or (part == "bottom" and job.network.one_model):
            still[part] = f"the {part} has no weight that is trained"
        elif rate == 0:
            still[part] = f"a learning rate of 0 freezes the {part}"
        elif part in traits.own_optimisers:
            own[part] = f"the network brings its own optimiser for the {part}"

    def is_set(key: str) -> bool:
        return key in _changed(training) or f"training.{key}" in written

    def idle(key: str, parts: Collection[str]) -> _Idle:
        why = ", and ".join((still | own)[part] for part in parts)
        if own.keys().isdisjoint(parts):
            return _Idle(f"training.{key}", why)
        if len(own) == len(parts) == len(_PARTS):
            why = "the network brings its own optimiser for every part"
        fix = (
            "Remove the key and set it in that optimiser, to which `network.options` can pass a "
            "value. Or take the optimiser out of `SplitNetwork(optimisers=...)`."
        )
        return _Idle(f"training.{key}", why, fix)

    for part in still | own:
        if rates[part]:
            yield idle(f"{part}_learning_rate", [part])
    if len(still | own) == len(_PARTS):
        yield from (idle(key, _PARTS) for key in ("optimiser", "momentum") if is_set(key))
    if ("trunk" in own and is_set("weight_decay")) or ("trunk" in still and training.weight_decay):
        yield idle("weight_decay", ["trunk"])
    elif training.weight_decay and not traits.trains_trunk_matrices:
        yield _Idle("training.weight_decay", "it shrinks only the trunk's trained matrices")
    if is_set("schedule") and traits.has_own_schedule:
        fix = "Remove the key, or take `schedule` out of the `SplitNetwork`."
        yield _Idle("training.schedule", "the network brings its own schedule", fix)
    elif is_set("schedule") and len(still) == len(_PARTS):
        yield idle("schedule", _PARTS)


def _overruled(job: Job, written: Collection[str]) -> Iterator[_Idle]:
    fix = "Remove one of the two keys."
    if "training.keep_best" in written and job.training.keeps_best and not job.training.keep_best:
        yield _Idle("training.keep_best", "`training.patience` always keeps the best epoch", fix)
    if "privacy.common_start" in written and job.has_common_bottom and not job.privacy.common_start:
        why = "`network.one_model` gives every hospital the same public bottom"
        yield _Idle("privacy.common_start", why, fix)


def _of_the_network(job: Job) -> Iterator[_Idle]:
    network = job.network
    why = "without `network.build` the job trains the built-in network"
    fix = "Name your own network's function in `network.build`, or remove the key."
    for key in _changed(network) if network.build == STAND_IN else ():
        is_for_code = key in ("path", "options", "cut_after", "weights", "files")
        if is_for_code or (key == "outputs" and network.outputs != "logits"):
            yield _Idle(f"network.{key}", why, fix)
    if (cut := network.cut or "").startswith("sparse") and job.batch_size < FEWEST_WITHOUT_ZEROS:
        why = f"a batch of fewer than {FEWEST_WITHOUT_ZEROS} studies is always sent with its zeros"
        fix = f'Raise `batch_size`, or write `cut = "{cut.partition("-")[2] or "float32"}"`.'
        yield _Idle("network.cut", why, fix)


def _of_the_data(job: Job) -> Iterator[_Idle]:
    if job.data.held_out and job.data.npz:
        yield _Idle("data.held_out", "every hospital is scored on the test split of `data.npz`")
    if "npz_findings" in _changed(job.data) and not (job.data.npz and job.network.one_model):
        yield _Idle("data.npz_findings", "it is only for `data.npz` with `network.one_model`")


def _of_the_scans(job: Job, traits: Traits) -> Iterator[_Idle]:
    """Only a job's own. A node file serves many jobs, so its keys need not all bear on each."""
    if (scans := job.scans) is None:
        return
    whys, kind = dict[str, str](), traits.label_kind
    if kind == "mask":
        whys["findings_column"] = "the network's task takes its labels from masks"
    elif kind:
        whys["mask_column"] = "the network's task has no masks"
    if kind not in (None, "yes or no"):
        why = "the labels of the network's task are not yes or no"
        whys |= dict.fromkeys(("uncertain", "blank", "one_answer", "oversample"), why)
    if job.network.views == 1:
        whys["study_column"] = "it joins the views of a study, and `network.views` is 1"
    if not job.network.one_model:
        whys["allow_other_window"] = "only a job with `network.one_model` has a window of its own"
    if scans.dataset:
        why = "it is for `scans.folder`, and a `Dataset` reads its studies itself"
        whys |= dict.fromkeys(_OF_A_FOLDER, why)
    if scans.folder:
        whys["path"] = "it only says where to import `scans.dataset` from"
    yield from (_Idle(f"scans.{key}", whys[key]) for key in _changed(scans) if key in whys)
    for name in scans.oversample or ():
        if plain(name) not in map(plain, job.data.findings):
            fix = "Correct that name, or remove it."
            yield _Idle("scans.oversample", f"`{name}` is none of the job's `data.findings`", fix)
    for key in ("uncertain", "blank"):  # which may list all the findings of a table
        names = given if isinstance(given := getattr(scans, key), dict) else ()
        if names and {*map(plain, names)}.isdisjoint(map(plain, job.data.findings)):
            fix = "Correct its names, or remove the key."
            yield _Idle(f"scans.{key}", "it names none of the job's `data.findings`", fix)


def _of_the_drill(job: Job) -> Iterator[_Idle]:
    last = {name: at for at, pace in enumerate(job.pace) for name in job.targets(pace.target)}
    for at in sorted({*range(len(job.pace))} - {*last.values()}):
        fix = "Give a hospital's speed and delay in one table, and put `hospital-*` first."
        yield _Idle(f"pace[{at}]", "a later `[[pace]]` takes its place", fix)
    last = {name: at for at, each in enumerate(job.limits) for name in job.targets(each.target)}
    for at in sorted({*range(len(job.limits))} - {*last.values()}):
        fix = "Give a hospital's speed and hours in one table, and put `hospital-*` first."
        yield _Idle(f"limits[{at}]", "a later `[[limits]]` takes its place", fix)
    for at, event in enumerate(job.event):
        if event.for_s and event.action == "snapshot":
            yield _Idle(f"event[{at}].for_s", "a snapshot is no fault, and has no duration")


def _changed(table: Section) -> list[str]:
    """Returns the keys that do not have their defaults."""
    defaults = {
        each.name: each.default_factory() if callable(each.default_factory) else each.default
        for each in fields(table)
    }
    return [key for key, default in defaults.items() if getattr(table, key) != default]


def _written_in(job_file: Path) -> set[str]:
    """Returns the keys of the tables of a valid job file, unless splitledger wrote that file."""
    keys = tomllib.loads(job_file.read_text("utf-8"))
    tables = {} if "added_servers" in keys else keys  # which only our own copies spell out
    return {f"{name}.{key}" for name, of in tables.items() if isinstance(of, dict) for key in of}
