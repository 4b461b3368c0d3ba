"""Evaluates what a folder allows, and writes the files.

A hospital's kit gives that hospital's evaluation. If its policy allows, it puts the shareable part
in the log, and is then told the others' in return. A run's folder gives every hospital's, and there
the table is made of those that would share. An operator's kit gives only the table, from the log.
A baseline's folder gives every hospital's, and shares nothing.

The log has one evaluation for each hospital and snapshot, which is that of the validation studies.
So the figures of the test split stay in the folder.
"""

import contextlib
import logging
from collections.abc import AsyncGenerator, Callable, Container, Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import msgspec

from splitledger.audit.findings import Findings
from splitledger.audit.log import Log, read_facts
from splitledger.audit.sources.servers import TrunkServers
from splitledger.config.folder import RunFolder
from splitledger.config.job import Job
from splitledger.config.node import NodeConfig
from splitledger.config.policy import Policy
from splitledger.config.scans import Split
from splitledger.data import sides
from splitledger.data.opening import as_trained, findings_of, open_held, pictures_in, sides_in
from splitledger.errors import BadInputError, FatalError, PendingError
from splitledger.hospital import metrics
from splitledger.hospital.gate import has_declined
from splitledger.hospital.job_records import SHARED_EVALUATION
from splitledger.identity.credentials import Credentials, write_private
from splitledger.learning.network.building import network_of
from splitledger.protocol.entries import MOST_FINDINGS, Evaluation
from splitledger.protocol.signatures import Signer
from splitledger.results import places
from splitledger.results.baselines import KeptBaseline
from splitledger.results.evaluation import alliance, files, page, site, tables
from splitledger.results.evaluation.files import Out
from splitledger.results.mending import UnscorableError
from splitledger.results.model import TrainedModel, open_model
from splitledger.results.rechecking import rechecked
from splitledger.results.trunks import OverTheWire, choose_in
from splitledger.storage.files import read_line, with_checksum

HAS_DECLINED = (
    "This hospital has declined the job, so it sends no study to the trunk. Ask the operator for "
    "the trunk, give that to `export --trunk`, and evaluate the exported model."
)


@dataclass
class Outcome:
    figures: dict[str, Any] = field(default_factory=dict)  # by hospital, for JSON
    lines: list[str] = field(default_factory=list)  # for the screen


async def of_hospitals(
    folder: RunFolder,
    name: str | None,
    number: int | None,
    specificities: Sequence[float],
    out: Out,
    tell: Callable[[str], None],
    is_once: bool = False,
    split: Split = "val",
) -> Outcome:
    sites: list[site.Evaluated] = []
    shared: dict[str, Evaluation] = {}
    is_a_kit, behind = not places.has_several_nodes(folder), pictures_of_all(folder, split)
    async with contextlib.aclosing(models_in(folder, [name] if name else [], number)) as models:
        async for model in models:
            tell(f"evaluating {(config := model.config).name}")
            if is_once and isinstance(model.trunk, OverTheWire) and model.trunk.may_change_best:
                raise PendingError("The best epoch is not known yet.")
            if is_a_kit and has_declined(config):
                if split == "test":
                    raise BadInputError(HAS_DECLINED)
                if model.chosen.snapshot.final and (noted := _as_scored(config)):
                    return noted
            if not is_once:  # `serve` has just followed the log, and no mirror may stop the queue
                model.require_every_drop()
            try:
                predicted = site.unseen(await site.predicted(await rechecked(model), split), behind)
            except UnscorableError as error:
                if not is_once:
                    raise
                logging.getLogger(__name__).warning("Warning: no evaluation is shared. %s", error)
                return Outcome()  # or `serve` would ask for ever, and the job would never end
            evaluated, shown = site.measured(predicted, specificities), site.for_own_eyes(predicted)
            sites.append(evaluated if shown is predicted else site.measured(shown, specificities))
            own, others = await _share(model, evaluated, is_once)
            shared |= {config.name: own} if own else {}
    everyone = [*shared.values(), *(others if is_a_kit else [])]
    return _outcome(sites, _table(model.job, model.findings, everyone, sites), shared, out, tell)


def of_a_baseline(
    baseline: KeptBaseline,
    name: str | None,
    specificities: Sequence[float],
    out: Out,
    tell: Callable[[str], None],
    split: Split,
) -> Outcome:
    sites = []
    for each in baseline.hospitals_for(name):
        tell(f"evaluating {each}")
        sites.append(site.measured(site.of_a_baseline(baseline, each, split), specificities))
    return _outcome(sites, None, (), out, tell)


def pictures_of_all(folder: RunFolder, split: Split) -> sides.Sides:
    """Returns what has trained or validated a run, if the folder has several hospitals' records."""
    try:
        return pictures_in(sides_in(folder).values() if places.has_several_nodes(folder) else ())
    except BadInputError:
        if split == "test":
            raise
        return sides.Sides()  # another hospital's damaged record costs only a warning


def hospitals_in(folder: RunFolder, number: int | None) -> tuple[list[str], int | None, Log | None]:
    """Returns those that have a model here, the snapshot if it can be known yet, and the log."""
    if not places.has_several_nodes(folder):
        return [places.hospital_in(folder.root, None).name], number, None
    number, snapshot = choose_in(log := read_facts(folder), number)
    here = [*log.remaining(log.job.hospitals)]
    if not folder.is_on_one_machine:  # only some of the kits may have been gathered
        here = [each for each in here if folder.state(each).exists()]
    names = [each for each in here if each in snapshot.parts]
    return names or [places.hospital_in(folder.root, None).name], number, log


async def models_in(
    folder: RunFolder, names: list[str], number: int | None
) -> AsyncGenerator[TrainedModel]:
    """Yields these hospitals' models, or else everyone's, in turn. Only the latest is open."""
    from_disks = places.has_stopped(folder)
    if names:
        log = read_facts(folder) if places.has_several_nodes(folder) else None
        number = choose_in(log, number).number if log else number
    else:
        names, number, log = hospitals_in(folder, number)
    for config in [places.hospital_in(folder.root, each) for each in names]:
        async with open_model(folder, config, number, from_disks, log) as model:
            yield model


def _outcome(
    sites: list[site.Evaluated],
    table: tables.Table | None,
    shared: Container[str],
    out: Out,
    tell: Callable[[str], None],
) -> Outcome:
    written: dict[Path, Iterable[Iterable[object]]] = {_of_all(out): table} if table else {}
    written |= {_of_one(each, out): files.with_heading([*each.predictions()]) for each in sites}
    out.write_tables(written)
    outcome = Outcome()
    for each in sites:
        tell(f"drawing {(name := each.hospital)}'s page")
        outcome.figures[name] = tables.as_json(each.results)
        outcome.lines += _written(each, table if name in shared else None, out)
    outcome.lines += _spoken(table, out) if table else []
    return outcome


def _as_scored(config: NodeConfig) -> Outcome | None:
    """Returns the final scores that a hospital has recorded, for which nothing need leave it."""
    notes = metrics.notes_in(metrics.lines_of(Path(config.state)))
    if not (final := [each.scores for each in notes if each.final and each.scores]):
        return None
    logging.getLogger(__name__).warning(
        "This hospital has declined the job, so nothing is sent and no page is written. These are "
        "the scores that it recorded for the final snapshot. For a full evaluation, ask the "
        "operator for the trunk, give that to `export --trunk`, and evaluate the exported model."
    )
    metric, values = final[-1].metric, {f: each.value for f, each in final[-1].measures.items()}
    figures = {f: {metric.lower(): each, "low": None, "high": None} for f, each in values.items()}
    rows = ([f, "" if each is None else f"{each:.3f}"] for f, each in values.items())
    return Outcome({config.name: figures}, tables.aligned([["finding", metric], *rows]))


def of_the_alliance(operator: NodeConfig, number: int | None, out: Out) -> Outcome:
    with TrunkServers(operator) as servers:
        state = (log := servers.read_log(Findings())).state
    number, job = choose_in(log, number).number, operator.own_job()
    shared, findings = state.evaluations_of(number), findings_of(job, job.hospitals[0])
    if not (table := _table(job, findings, shared)):
        raise FatalError(
            f"No hospital has shared an evaluation of snapshot {number}. To share, a hospital sets "
            "`share_evaluation = true` under `[policy]`, and runs `splitledger evaluate KIT`."
        )
    out.write_tables({_of_all(out): table})
    network = network_of(job, len(findings))
    key, outline = network.task.metric.lower(), alliance.outline_of(network, findings)
    figures = {e.hospital: tables.as_json(alliance.named(e, key, outline)) for e in shared}
    return Outcome(figures, _spoken(table, out))


async def _share(
    model: TrainedModel, evaluated: site.Evaluated, is_once: bool
) -> tuple[Evaluation | None, list[Evaluation]]:
    """Returns what it shares, if anything, and what it is told of the other hospitals."""
    name = evaluated.hospital
    if not (policy := model.config.policy or Policy()).share_evaluation:
        return None, []
    results = dict([*evaluated.results.items()][:MOST_FINDINGS])
    own = alliance.shareable(name, model.chosen.number, results, policy.fewest_shared_patients)
    if not isinstance(model.trunk, OverTheWire):
        return own, []
    if evaluated.split == "test":
        return None, []
    if not _may_share(model):
        logging.getLogger(__name__).warning(
            "Warning: this evaluation is not shared. A held-out study has been dropped or "
            "corrected since this hospital shared a figure, and the difference would describe it."
        )
        return None, []
    if is_once:
        own = _first(own, Path(model.config.credentials), policy.fewest_shared_patients)
    return own, await model.trunk.share(Signer(model.secret, model.config.run).signed(own))


def _may_share(model: TrainedModel) -> bool:
    """Notes the held-out studies. Returns whether all that it has shared was of these."""
    if not model.job.data.findings:
        return True
    own = Credentials(Path(model.config.credentials))
    job = as_trained(model.job, own.folder)
    _, fingerprint = open_held(job, model.config.name, model.secret, own.studies)
    assert fingerprint
    return sides.judge(own.folder, fingerprint.own.sides().scored)


def _first(own: Evaluation, credentials: Path, fewest_patients: int) -> Evaluation:
    """The first that was to be shared of this job, on these terms, which is durable by then.

    `serve` tries until a server confirms one, and a lying server chooses new features each time.
    """
    path = credentials / f"{SHARED_EVALUATION}-{fewest_patients}"
    with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
        stored = read_line(path) or path.read_bytes()  # release 0.3.0 wrote no checksum
        return msgspec.json.decode(stored, type=Evaluation)
    write_private(path, with_checksum(msgspec.json.encode(own)))
    return own


def _table(
    job: Job,
    findings: tuple[str, ...],
    shared: list[Evaluation],
    sites: Sequence[site.Predicted] = (),
) -> tables.Table | None:
    if not shared:
        return None
    network = network_of(job, len(findings))
    outline, task = alliance.outline_of(network, findings), network.task
    known = alliance.overlap_of({each.hospital: each.identities for each in sites})
    overlap = (lambda *_: 1.0) if job.data.npz else known  # which scores all on the same studies
    return tables.of_the_alliance(
        task, alliance.pooled(shared, task.metric.lower(), outline, overlap)
    )


def _of_all(out: Out) -> Path:
    return out.folder / "alliance.csv"


def _of_one(evaluated: site.Evaluated, out: Out) -> Path:
    return out.folder / f"{evaluated.hospital}.csv"


def _spoken(table: tables.Table, out: Out) -> list[str]:
    heading = f"Across the alliance. {page.ALLIANCE_MEANS}"
    return [heading, *tables.aligned(table), f"That table is also in {_of_all(out)}."]


def _written(evaluated: site.Evaluated, table: tables.Table | None, out: Out) -> list[str]:
    """Writes one hospital's page, and returns what to say of it."""
    model, results, count = evaluated.model, evaluated.results, len(evaluated.identities)
    its_page = (predictions := _of_one(evaluated, out)).with_suffix(".html")
    files.write(its_page, page.page(evaluated, table).encode())
    return [
        f"{evaluated.hospital}, {evaluated.made_by}: "
        f"{count:,} {evaluated.studies_in_words} of {evaluated.patients:,} patients.",
        *(f"Warning: {words}" for words in page.warnings_of(evaluated)),
        *tables.aligned(tables.at_a_glance(model.network.task, results)),
        *([tables.THIN_MEANS] if any(map(tables.is_thin, results.values())) else []),
        f"The report is in {its_page}. The predictions, which are patient data, are in "
        f"{predictions}.",
        "",
    ]
