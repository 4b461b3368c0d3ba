"""Weighs the settings that make a job send less, for a link of a given speed."""

import math
from collections.abc import Iterator
from typing import NamedTuple

from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.network import CutFormat
from splitledger.learning.network.building import network_of, whole_cut_of
from splitledger.learning.network.candidates import Candidates
from splitledger.learning.network.narrowing import bytes_within
from splitledger.learning.wire import wire_of
from splitledger.operations.sending import Sending, StudyBytes, link_s, study_bytes

WANTED_EPOCH_S = 600
_FORMATS: list[tuple[CutFormat, CutFormat]] = [
    ("float32", "sparse"),
    ("bfloat16", "sparse-bfloat16"),
    ("int8", "sparse-int8"),
]
# How many times fewer bytes the listed narrow cuts send than float32. Only the first is suggested,
# as the others may cost accuracy: see journal/narrow-cut.md.
_NARROWINGS = 16, 32, 64


class Cost(NamedTuple):
    """For the hospital that sends the most."""

    hospital: str
    sent_bytes: dict[str, int]  # in the whole job, by purpose
    link_s: float


class Option(NamedTuple):
    keys: dict[str, str | int]  # under [network], in place of any `cut` and `cut_kib`
    study_bytes: int  # that a step sends for each study
    cost: Cost


class OnALink(NamedTuple):
    mbit_s: float
    own: Option  # the job as it is
    options: list[Option]  # each of which sends less than the one before
    suggested: Option
    is_quick: bool  # whether an epoch's bytes then take `WANTED_EPOCH_S` at most


def on_a_link(job: Job, mbit_s: float) -> OnALink:
    """Suggests the mildest option that is quick enough, or else the smallest that is safe."""
    sending = Sending(job)

    def option(keys: dict[str, str | int], study: StudyBytes) -> Option:
        return Option(keys, study.usual + study.features, _cost(sending, study, mbit_s))

    options, safe = list[Option](), list[Option]()
    for written, study, is_safe in _settings(job):
        each = option(written, study)
        if not options or each.cost.link_s < options[-1].cost.link_s:
            options.append(each)
            safe += [each] * is_safe
    quick = [each for each in safe if each.cost.link_s <= WANTED_EPOCH_S * job.epochs]
    keys = {"cut": job.network.cut, "cut_kib": job.network.cut_kib}
    own = option({key: each for key, each in keys.items() if each}, study_bytes(network_of(job)))
    return OnALink(mbit_s, own, options, quick[0] if quick else safe[-1], bool(quick))


def costs_of(job: Job, found: Candidates, mbit_s: float) -> dict[tuple[str, str], Cost]:
    """Counts every zero, as only a built bottom shows how many a sparse format leaves out."""
    sending, costs = Sending(job), {}
    for each in (each for each in found.first + found.second if not each.problem):
        sending.has_statistics, (activations, features) = each.has_statistics, each.study_bytes
        study = StudyBytes(activations, activations, features)
        costs[each.cut_after] = _cost(sending, study, mbit_s)
    return costs


def _cost(sending: Sending, study: StudyBytes, mbit_s: float) -> Cost:
    hospital, sent = sending.most(study)
    return Cost(hospital, sent, link_s(sent, mbit_s))


def _settings(job: Job) -> Iterator[tuple[dict[str, str | int], StudyBytes, bool]]:
    """Yields the keys, what a study then sends, and whether they are safe to suggest."""
    plain = replace(job.network, cut=None, cut_kib=None)
    network = network_of(replace(job, network=plain))
    yield {}, study_bytes(network), True
    may_be_sparse = not network.why_zeros_matter()
    for dense, sparse in _FORMATS:
        formats = (dense, sparse) if may_be_sparse else (dense,)
        tried = {each: study_bytes(network, wire_of(each, *network.payload)) for each in formats}
        cut, study = min(tried.items(), key=lambda each: each[1].usual)
        yield {"cut": cut}, study, True
    whole = whole_cut_of(plain, network.setting)
    whole_kib = wire_of("float32", *network.payload).study_bytes / 1024
    for times in _NARROWINGS:
        kib = math.ceil(max(whole_kib, network.cut.feature_bytes / 1024) / times)
        if found := bytes_within(replace(plain, cut_kib=kib), whole):
            yield {"cut_kib": kib}, StudyBytes(found[0], *found), times == _NARROWINGS[0]
