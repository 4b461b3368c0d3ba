"""What the operator should know at a glance, and what to do about it. A cause hides its effects."""

from collections.abc import Iterator

from splitledger.config.limits import spelt
from splitledger.console.terminal.status import some_of
from splitledger.console.web.health import UNHEALTHY
from splitledger.console.web.overview import Notice, Overview
from splitledger.protocol import verdicts
from splitledger.protocol.stragglers import SYMPTOMS
from splitledger.storage.room import LEAST_FREE_BYTES

_FIXES = {
    "absent": "Ask the site whether its process is running, and what it waits for.",
    "stalled": "Ask the site what its `waiting` file says.",
    "refused": "Have the site run `splitledger preflight KIT`. `lease-expired` means that a link "
    "or a server is too slow, or that the site is rebuilding its weights.",
}


def notices(overview: Overview, obstacle: str | None) -> Iterator[Notice]:
    if overview.is_over:  # and the next job needs the same nodes
        if any(server.answers for server in overview.servers):
            yield from _servers(overview, has_begun=True)
            yield from _ledger(overview)
        return
    has_begun = overview.phase != "starting"
    answers = [server.vitals for server in overview.servers if server.vitals]
    if not answers:
        yield from _no_answer(overview, obstacle)
        return
    if not any(vitals.ready for vitals in answers):
        waits = sorted({vitals.waiting for vitals in answers if vitals.waiting})[:3]
        fix = (
            f"Nothing can be saved. The servers are waiting for {'; '.join(waits) or 'the ledger'}."
        )
        yield Notice(has_begun, "No trunk server is ready", fix)
        yield from _silent_servers(overview, has_begun)
        yield from _ledger(overview)
        return
    if not (overview.lacks_servers or overview.lacks_members):
        yield from _hospitals(overview)
    yield from _servers(overview, has_begun)
    yield from _ledger(overview)
    for name, cause in sorted(overview.slow.items()):
        fix = f"The others do its work, because {SYMPTOMS[cause]}. Check that machine."
        yield Notice(False, f"{name} is slow", fix)
    folder = f"DIR/jobs/{overview.job}" if overview.job else "DIR"
    for name, doubt in overview.doubts.items():
        title = f"{name} computes wrongly" if doubt.is_outvoted else f"{name} may compute wrongly"
        yield Notice(False, title, f"{verdicts.describe(name, doubt, folder)}.")
    if overview.is_stopped:
        yield _stopping(overview)
    if overview.phase == "paused":
        yield Notice(False, "The run is paused", f"To continue, run `splitledger resume {folder}`.")
    for snapshot in overview.snapshots:
        if snapshot.final and snapshot.awaited:
            fix = (
                "Each hospital settles its model, and files its part. If that seems too slow, ask "
                "the site what its `waiting` file says."
            )
            if any(each.health == "absent" for each in overview.hospitals):
                fix = (
                    "If a site is out of touch and will never return, run `splitledger retire "
                    f"{folder} SITE`."
                )
            elif {*snapshot.awaited} <= {each.name for each in overview.resting}:
                fix = "A hospital files its part when its hours begin."
            yield Notice(False, f"The final snapshot awaits {some_of(snapshot.awaited)}", fix)


def _stopping(overview: Overview) -> Notice:
    if not (resting := overview.resting):
        return Notice(False, "The run is stopping", "It ends with a final snapshot.")
    back = spelt(max(each.back_at or 0 for each in resting))
    words = f"The stop waits for {some_of([each.name for each in resting])}"
    return Notice(
        False, words, f"A hospital does nothing outside its hours, which here is until {back}."
    )


def _no_answer(overview: Overview, obstacle: str | None) -> Iterator[Notice]:
    """What a server's `serve` has said is some seconds old, so it may have been killed since."""
    words = "No trunk server answers"
    if overview.launcher == "stopped":
        yield Notice(True, words, "The run has stopped. To resume it, repeat `splitledger run`.")
    elif overview.launcher and not overview.has_heard:
        yield Notice(False, f"{words} yet", "`splitledger run` is starting them.")
    elif any(server.answers for server in overview.servers):
        words += " for this job"
        opening = "The trunk servers are opening this job"
        yield Notice(False, words if overview.has_heard else opening, "See `splitledger jobs DIR`.")
        yield from _silent_servers(overview, has_begun=False)
        yield from _ledger(overview)
    else:
        names = [each.name for each in overview.servers if each.trouble]
        fix = f"Check {some_of(names)}." if names else "Are they running?"
        fix += f" If they are running, the console needs {obstacle}." if obstacle else ""
        have_failed = any(server.answers is False for server in overview.servers)
        yield Notice(overview.phase != "starting" or have_failed, words, fix)


def _hospitals(overview: Overview) -> Iterator[Notice]:
    for health, words in UNHEALTHY.items():
        if names := [each.name for each in overview.hospitals if each.health == health]:
            is_urgent = health == "refused" or not _is_being_launched(overview)
            yield Notice(is_urgent, f"{_are(names)} {words}", _FIXES[health])
    if struggling := [each for each in overview.hospitals if each.health == "struggling"]:
        lately = [outcome for each in struggling for outcome in each.lately]
        refused, names = sum(map(bool, lately)), [each.name for each in struggling]
        words = f"{_are(names)} having many steps refused: {refused} of the last {len(lately)}"
        yield Notice(2 * refused > len(lately), words, _FIXES["refused"])
    if names := [each.name for each in overview.hospitals if each.health == "awaited"]:
        fix = "If a site has started, have it run `splitledger preflight KIT`."
        yield Notice(False, f"{_are(names)} yet to join", fix)
    yield from _slow_hospitals(overview)


def _slow_hospitals(overview: Overview) -> Iterator[Notice]:
    """A hospital that is far behind only because it has the most studies needs nobody's help."""
    paces = {each.name: each.steps_per_s or 0.0 for each in overview.hospitals}
    quickest = max(paces.values(), default=0.0)
    if names := [name for name in overview.behind if 2 * paces[name] < quickest]:
        [own] = (each for each in overview.hospitals if each.name == names[0])
        fix = f"{own.name} saves {paces[own.name]:.2g} steps a second, and the quickest hospital "
        fix += f"{quickest:.3g}."
        if (found := overview.limited_by) and found.hospital == own.name:
            fix += f" The job is limited by {found.words}."
        elif own.mbit_s:
            fix += f" It has set itself a limit of {own.mbit_s:g} Mbit/s."
        yield Notice(False, f"{_are(names)} slow, and will finish long after the others", fix)


def _silent_servers(overview: Overview, has_begun: bool) -> Iterator[Notice]:
    """If too few are left, the silent ones may have the only copies, and must not be retired."""
    if names := [each.name for each in overview.servers if each.trouble == "not answering"]:
        fix = (
            "The other servers continue. If a server will never return, run `splitledger retire "
            "DIR SERVER`."
        )
        if overview.lacks_servers:
            fix = "That leaves too few servers to save a step. Start the others again."
        elif overview.has_few_servers:
            fix = "If steps go on being saved, only the console cannot reach them."
        is_urgent = has_begun and overview.lacks_servers
        yield Notice(is_urgent, f"{_are(names)} not answering", fix if has_begun else "")


def _servers(overview: Overview, has_begun: bool) -> Iterator[Notice]:
    yield from _silent_servers(overview, has_begun)
    if names := [each.name for each in overview.failing_servers if each.trouble == "not ready"]:
        fix = "`splitledger status` says what each server waits for."
        is_urgent = has_begun and overview.lacks_servers and not overview.is_over
        fix = f"That leaves too few servers to save a step. {fix}" if is_urgent else fix
        yield Notice(is_urgent, f"{_are(names)} not ready", fix if has_begun else "")
    disks = {each.name: each.vitals.disk for each in overview.servers if each.vitals}
    if names := [
        name for name, disk in disks.items() if disk and disk.free_bytes < LEAST_FREE_BYTES
    ]:
        yield Notice(
            False,
            f"{_are(names)} low on disk space",
            "Free some space, or run `splitledger prune DIR`.",
        )
    for server in overview.servers:
        if (vitals := server.vitals) and vitals.ready and vitals.waiting:
            yield Notice(False, f"{server.name} is held up", f"It waits for {vitals.waiting}.")


def _ledger(overview: Overview) -> Iterator[Notice]:
    down = [member for member in overview.members if member.raft_role == "silent"]
    if overview.lacks_members and not down:
        fix = "If this lasts more than a minute, check the members and the links between them."
        yield Notice(False, "The ledger has no leader", fix)
    elif names := [member.name for member in overview.failing_members]:
        fix = (
            "The ledger needs three of its four members. Start this member again, or replace its "
            "machine."
        )
        if len(names) > 1:
            fix = (
                "The ledger needs three of its four members. If this lasts more than a minute, "
                "check that they are running."
            )
        is_urgent = overview.lacks_members and not _is_being_launched(overview)
        yield Notice(is_urgent, f"{_are(names)} not voting", fix)


def _is_being_launched(overview: Overview) -> bool:
    """`run` starts the nodes in no order, and ends with the cause if one cannot start."""
    return overview.launcher == "running" and overview.phase == "starting"


def _are(names: list[str]) -> str:
    return f"{some_of(names)} {'is' if len(names) == 1 else 'are'}"
