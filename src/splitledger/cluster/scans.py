"""Checks every hospital's own studies before a run on one machine begins.

Only here are all the hospitals seen together. So a mistake that several share is said once, and a
finding that none of them has is known to be a mistake.
"""

import logging
import re
from collections.abc import Iterable

from msgspec.structs import replace

from splitledger.config.folder import RunFolder
from splitledger.config.job import Job
from splitledger.data.opening import inherited_sides, open_own, open_studies, warnings_of
from splitledger.data.sides import Past, joined
from splitledger.errors import BadInputError, UnansweredError
from splitledger.results.records import first_past

log = logging.getLogger(__name__)

_FEW = 10  # when more studies than this have a problem, it seldom lies in the studies


def check_scans(job: Job, folder: RunFolder) -> dict[str, tuple[int, int]]:
    """Returns how many of its own studies each hospital trains on, and how many it holds out.

    It fills the hospitals' caches too. The job may still be fixed, as the run has not begun.
    """
    counts, trained, held_out = {}, set[bytes](), dict[str, dict[bytes, str]]()
    problems, warnings, nowhere = [], [], list(job.data.findings)
    inherited, idle_shares = inherited_sides(job), 0
    if job.data.npz and inherited:  # every hospital is scored on the one test split
        open_studies(job, job.hospitals[0], Past(inherited=joined(inherited.values())))
    for name in job.hospitals if job.data.findings else ():
        try:
            scans = job.scans and job.scans.cached_in(folder.cache(name))
            past = first_past(job, name, inherited)
            own = open_own(replace(job, scans=scans), name, past)
        except BadInputError as error:
            problems.append((name, str(error)))
        except UnansweredError:  # which is no fault of the job
            raise
        except OSError as error:
            fix = "Check the disk or the share that holds them, and run the command again."
            problems.append((name, f"{name}'s scans cannot be read ({error}). {fix}"))
        else:
            warnings += [(name, words) for words in warnings_of(job, name, own)]
            nowhere = [finding for finding in nowhere if finding in own.names.unnamed]
            counts[name] = len(own.training), len(own.held_out)
            trained.update(own.known[study.name].pixels for study in own.training)
            held_out[name] = {own.known[study.name].pixels: study.name for study in own.held_out}
            idle_shares += own.splits.has_idle_share
    if nowhere and not problems:
        raise BadInputError(f"At every hospital, {own.names.about(nowhere)}")
    if idle_shares == len(job.hospitals):
        raise BadInputError(
            "`scans.held_out_share` would have no effect, because every hospital marks its "
            "validation studies itself. Remove the key."
        )
    for name, studies in held_out.items():
        if seen := sorted(studies[each] for each in studies.keys() & trained):
            words = (
                f"{len(seen):,} of {name}'s held-out studies, such as {seen[0]}, have pictures "
                "that another hospital trains on, so its scores will be too good."
            )
            warnings.append((name, words))
    for words in _once_each(warnings):
        log.warning("Warning: %s", words)
    if problems:
        raise BadInputError("\n".join(_once_each(problems)))
    return counts


def _once_each(said: list[tuple[str, str]]) -> list[str]:
    """Of the hospitals that were told the same, the first one's words and the others' names."""
    alike: dict[object, tuple[str, list[str]]] = {}
    for name, words in said:
        alike.setdefault(_gist(name, words), (words, []))[1].append(name)
    return [
        f"{words}\nThe same is true of {', '.join(others)}." if others else words
        for words, (_, *others) in alike.values()
    ]


def _gist(name: str, words: str) -> object:
    """Without the hospital's name. Of a long list of studies, only the fixes are compared."""
    lines = re.sub(rf"{name}(?!\d)", "", words).splitlines()
    return _fixes(lines) if len(lines) > 1 + _FEW else tuple(lines)


def _fixes(lines: Iterable[str]) -> frozenset[str]:
    return frozenset(re.sub(r"[\d,]", "", line.rpartition(". ")[2]) for line in lines)
