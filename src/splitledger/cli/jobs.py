"""The commands that offer jobs to an alliance's sites, answer them, and show the queue."""

import asyncio
import json
import math
import sys
from pathlib import Path
from typing import Annotated

import typer

from splitledger.cli.arguments import AsJson, JobFile, Kit
from splitledger.config.policy import asked_of_the_sites
from splitledger.errors import BadInputError, FatalError
from splitledger.learning import numerics
from splitledger.monitoring.escaping import one_line
from splitledger.system import extras

app = typer.Typer()
Home = Annotated[
    Path, typer.Argument(help="The alliance's folder, or an operator's kit.", metavar="DIR")
]
Name = Annotated[str, typer.Argument(help="The job's name.", metavar="NAME")]
_PANEL = "Run many jobs"


@app.command(rich_help_panel=_PANEL)
def submit(
    root: Home,
    job_file: JobFile,
    name: Annotated[str, typer.Option(help="The name under which the sites will see the job.")],
) -> None:
    """Offer a job to its sites. It starts when all have answered and are in no other job."""
    numerics.pin()
    from splitledger.jobs import commands

    copy = commands.open_copy(root, "operator", "submit a job")
    extras.require("operator")
    job = commands.submit(copy, job_file, name)
    print(
        f"Job {name} is submitted. Its run ID is {job.run}, and the digest of its code is "
        f"{job.plan.code}."
    )
    for warning in asked_of_the_sites(job.job):
        print(f"Warning: {warning}", file=sys.stderr)
    if job.is_over or not job.unanswered:
        print(f"The job had already been submitted, and is {copy.queue.state_of(job)}.")
    else:
        print(
            f"Each site reviews the job with `splitledger jobs KIT {name}`, and approves or "
            "declines it."
        )


@app.command(rich_help_panel=_PANEL)
def jobs(
    place: Annotated[Path, typer.Argument(help="The alliance's folder, or a kit.", metavar="DIR")],
    name: Annotated[
        str | None, typer.Argument(help="Show the details of this job.", metavar="[NAME]")
    ] = None,
    as_json: AsJson = False,
) -> None:
    """List the jobs and their states, or show one job's code, data and privacy settings."""
    from splitledger.console.terminal import jobs as shown
    from splitledger.console.terminal.status import describe_waiting
    from splitledger.jobs import commands

    copy = commands.open_copy(place)
    saved, waiting = asyncio.run(commands.look(copy, name))
    chosen = [commands.job_named(copy, name)] if name else copy.queue.jobs
    if as_json:
        print(json.dumps([shown.as_json(copy, job, saved) for job in chosen]))
    else:
        lines = shown.in_full(copy, chosen[0], saved) if name else shown.listed(copy, saved)
        print(*map(one_line, lines), sep="\n", flush=True)
        closed = asyncio.run(commands.closed_repair(copy))
        waiting |= {server: words for server, words in closed.items() if not waiting.get(server)}
        for line in describe_waiting(waiting | asyncio.run(commands.running_repair(copy))):
            print(one_line(line))


@app.command(rich_help_panel=_PANEL)
def approve(
    kit: Kit,
    name: Name,
    code: Annotated[
        str | None,
        typer.Option(help="Approve only if the job's code has this digest.", metavar="DIGEST"),
    ] = None,
    newcomer: Annotated[
        str | None,
        typer.Option(help="Instead, let this hospital join the job.", metavar="HOSPITAL"),
    ] = None,
) -> None:
    """At a hospital: allow a job to run its code on this hospital's studies."""
    from splitledger.jobs import commands, newcomers

    copy = commands.open_copy(kit, "hospital", "approve a job")
    if newcomer is not None:
        if code:
            raise BadInputError("Give `--code` or `--newcomer`, not both.")
        asyncio.run(newcomers.welcome(copy, name, newcomer))
        print(f"{copy.config.name} has approved {newcomer} for job {name}.")
        return
    job = asyncio.run(commands.approve(copy, name, code))
    its_code = f", whose code has the digest {job.plan.code}" if job.plan.code else ""
    print(f"{copy.config.name} has approved job {name}{its_code}.")


@app.command(rich_help_panel=_PANEL)
def decline(kit: Kit, name: Name) -> None:
    """At a hospital: refuse a job, or withdraw from an approved job. This cannot be undone."""
    from splitledger.jobs import commands

    copy = commands.open_copy(kit, "hospital", "decline a job")
    job, site = asyncio.run(commands.decline(copy, name)), copy.config.name
    how = "withdrawn from" if job.is_approved_by(site) else "declined"
    print(f"{site} has {how} job {name}.")
    if job.has_final_snapshot and site in job.hospitals:
        print(
            "The job had already ended. `serve` will no longer rebuild or score this hospital's "
            "model of that job, so keep a mirror or a backup if you need the model."
        )


@app.command(rich_help_panel=_PANEL)
def move(kit: Kit) -> None:
    """At a hospital that has stopped: get its kit ready to be copied to a new machine."""
    from splitledger.jobs import commands, moving

    asyncio.run(moving.hand_over(commands.open_copy(kit, "hospital", "be moved")))
    print("Copy the kit and the scans now, and start only the copy.")


@app.command(rich_help_panel=_PANEL)
def spent(kit: Kit, as_json: AsJson = False) -> None:
    """At a hospital: show the label privacy budget (epsilon) that its jobs have spent."""
    from splitledger.console.terminal import jobs as shown
    from splitledger.jobs import commands, consent

    copy = commands.open_copy(kit, "hospital", "ask what its jobs have spent")
    asyncio.run(commands.look(copy))
    begun = [job for job in consent.approved_jobs(copy) if consent.may_have_run(copy, job)]
    if as_json:
        totals = consent.spent(copy, begun).items()
        print(json.dumps({name: None if math.isinf(sum_) else sum_ for name, sum_ in totals}))
    else:
        print(*map(one_line, shown.spending(copy, begun)), sep="\n")


@app.command(rich_help_panel=_PANEL)
def leave_out(
    root: Home,
    name: Name,
    sites: Annotated[
        list[str] | None,
        typer.Argument(
            help="The sites to leave out. By default, all that have not answered.",
            metavar="[SITE]...",
        ),
    ] = None,
) -> None:
    """Start or continue a job without some sites. This cannot be undone."""
    from splitledger.jobs import commands

    copy = commands.open_copy(root, "operator", "leave a site out")
    if left_out := asyncio.run(commands.leave_out(copy, name, sites or [])):
        print(f"Job {name} is to run without {', '.join(left_out)}.")
    else:
        print(f"Job {name} is not waiting for any site's answer, so no site is left out.")


@app.command(rich_help_panel=_PANEL)
def cancel(root: Home, name: Name) -> None:
    """End a job. A running job takes a final snapshot if it can, and then never trains again."""
    from splitledger.jobs import commands

    job = asyncio.run(commands.cancel(commands.open_copy(root, "operator", "cancel a job"), name))
    if not job.is_over:
        print(f"Job {name} has ended, and `splitledger retry` has since queued it again.")
        return
    if job.is_cancelled and not job.failure:
        print(f"Job {name} had no steps left. It has finished, and takes no more scores.")
        return
    if not job.failure:
        raise BadInputError(f"Job {name} has finished, so there is nothing to cancel.")
    kept = " It has a final snapshot." if job.has_final_snapshot else ""
    print(f"Job {name} has ended, because {one_line(job.failure)}.{kept}")


@app.command(rich_help_panel=_PANEL)
def retry(root: Home, name: Name) -> None:
    """Continue a job from its last saved step, if it has ended without a final snapshot."""
    from splitledger.jobs import commands

    copy = commands.open_copy(root, "operator", "retry a job")
    job = asyncio.run(commands.retry(copy, name))
    print(f"Job {name} is {copy.queue.state_of(job)}.")


@app.command(rich_help_panel=_PANEL)
def remove(
    root: Annotated[
        Path, typer.Argument(help="The alliance's folder, which has authorities/.", metavar="DIR")
    ],
    name: Name,
    yes: Annotated[
        bool, typer.Option("--yes", help="Really delete the job. This cannot be undone.")
    ] = False,
) -> None:
    """Delete a job that has ended from the trunk servers, to free disk space."""
    from splitledger.jobs import commands

    asyncio.run(commands.remove(commands.open_copy(root, "operator", "remove a job"), name, yes))
    if yes:
        print(f"Job {name} is removed. Each trunk server deletes its files when it hears of that.")
    else:
        print(
            f"This would delete the log and the trunk of job {name} permanently. Nobody could then "
            "verify, replay or use the job, except through an exported trunk. To delete the job, "
            "add `--yes`."
        )


@app.command(rich_help_panel=_PANEL)
def drop(
    kit: Annotated[
        Path, typer.Argument(help="The hospital's kit, or a run's folder.", metavar="KIT")
    ],
    patients: Annotated[
        list[str] | None,
        typer.Argument(help="IDs, as the table or the headers have them.", metavar="[PATIENT]..."),
    ] = None,
    listed: Annotated[
        Path | None, typer.Option("--list", help="A file with an ID on each line.", metavar="FILE")
    ] = None,
    hospital: Annotated[str | None, typer.Option(help="Which hospital, in a run's folder.")] = None,
    # Takes IDs that look like slips. The gain was not measured. It is off because a mistyped ID
    # would leave the real patient in every job. Give it for a register of opt-outs that also has
    # patients without scans. See journal/dropping-patients.md.
    anyway: Annotated[
        bool, typer.Option("--anyway", help="Accept IDs that have no study, or a job's last ones.")
    ] = False,
    wait_s: Annotated[
        float, typer.Option(min=0, help="How many seconds to wait for a running job.")
    ] = 600,
) -> None:
    """Stop using these patients' studies, in every job. This cannot be undone."""
    numerics.pin()
    extras.require("hospital")
    from splitledger.jobs import drop as dropping
    from splitledger.results.places import hospital_in

    ids = [*(patients or ()), *(dropping.ids_in(listed) if listed else ())]
    done = dropping.drop(config := hospital_in(kit, hospital), ids, anyway, wait_s)
    which = "the studies that were found" if done.doubt else "these patients"
    print(f"No job trains on {which} or scores them any more.")
    for name, (training, others) in done.studies.items():
        print(f"Job {name} had {training:,} of their studies to train on, and {others:,} held out.")
    if done.unknown:
        print(
            f"No study has {done.unknown:,} of these IDs. Any later studies of theirs are left out."
        )
    print("The cache no longer has their scans.")
    for name in done.idle:
        print(
            f"Keep their files for now, as job {name} may need them to rebuild its model. Start "
            "this hospital, and then run this command again."
        )
    if done.doubt:
        raise FatalError(
            f"This drop may be incomplete, as not all studies could be searched. {done.doubt} Keep "
            "their files, and run this command again once that is mended."
        )
    if done.lacking:
        raise FatalError(f"Keep their files for now. No job goes on without {done.lacking}.")
    if done.awaited:
        raise FatalError(
            f"Keep their files for now. Job {done.awaited[0]} has yet to store a checkpoint, for "
            "which it needs its studies, the trunk servers and any mirror. The hospital's log says "
            "what it lacks. Run this command again. A job that is removed needs no checkpoint."
        )
    if not done.idle:
        print("You may now delete their files and rows, also those in the folders `evaluation`.")
    later = "" if config.mirror else " Without a mirror, an older backup would lack this drop."
    print(f"Back up `credentials/` and `jobs/` again.{later}")
