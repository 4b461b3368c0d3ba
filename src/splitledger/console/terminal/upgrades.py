"""What `splitledger upgrade` prints at an operator."""

from collections.abc import Callable, Iterator

from splitledger.console.terminal.status import describe_sightings
from splitledger.jobs.switching.ordering import Survey
from splitledger.protocol.release import RUNNING, Release
from splitledger.protocol.switching import readiness


def later_releases(survey: Survey) -> list[Release]:
    """Returns those that some node has installed."""
    return sorted({each for its in survey.seen.values() for each in its.can_run if each > RUNNING})


def describe(survey: Survey, objection_to: Callable[[Release], str]) -> Iterator[str]:
    yield from describe_sightings(survey.names, survey.seen)
    if survey.ordered:
        yield f"{survey.ordered.version} has been ordered. A node switches once it is ready."
    elif not later_releases(survey):
        yield "No node has a later release ready."
    for release in later_releases(survey):
        yield from describe_readiness(survey, release)
        if why := objection_to(release):
            yield f"{release.version} cannot be ordered yet, because {why}."
        else:
            yield f"To switch, run `splitledger upgrade DIR --to {release.version}`."


def describe_readiness(survey: Survey, release: Release) -> Iterator[str]:
    words = {
        "ready": f"ready for {release.version}",
        "unready": f"not ready for {release.version}",
        "left behind": "still on an earlier wire",
        "unheard": "not heard from lately",
    }
    for kind, label in words.items():
        nodes = [n for n in survey.names if readiness(n, survey.seen.get(n), release) == kind]
        if nodes:
            yield f"{label}: {'every node' if nodes == survey.names else ', '.join(nodes)}"


def as_json(survey: Survey) -> dict[str, object]:
    def of(name: str) -> dict[str, object]:
        its, later = survey.seen.get(name), later_releases(survey)
        is_heard = readiness(name, its, RUNNING) != "unheard"
        return {
            "runs": its.release if its and is_heard else None,
            "ready_for": [each.version for each in later if readiness(name, its, each) == "ready"],
        }

    ordered = survey.ordered.version if survey.ordered else None
    return {"ordered": ordered, "nodes": {name: of(name) for name in survey.names}}
