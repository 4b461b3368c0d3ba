"""Shows the queue of jobs, and what one job asks of a site."""

import json
import math
from collections.abc import Iterator
from typing import Any

from splitledger.config.node import role_of
from splitledger.config.policy import why_unprotected
from splitledger.errors import BadInputError
from splitledger.jobs import consent, newcomers
from splitledger.jobs.folders import folder_of, policy_of
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.protocol.queue import Queued

_MOST_NAMED = 8


def as_json(copy: QueueReplica, job: Queued, saved: dict[str, int]) -> dict[str, Any]:
    return {
        "name": job.name,
        "state": copy.queue.state_of(job),
        "hospitals": _sites(job),
        "saved_steps": _steps(job, saved),
        "may_have_saved_more": _may_have_more(job, saved),
        "run": job.run,
        "folder": str(folder_of(copy, job).root),
        "code": job.plan.code or None,
        "findings": job.job.data.findings,
        "label_epsilon": job.job.privacy.label_epsilon,
        "unanswered": job.unanswered,
        "newcomers": {site: job.awaited_for(site, copy.queue.asking) for site in job.newcomers},
        "declined": _declined(job),
        "left_out": _left_out(job),
        "failing": _failing(job),
        "failure": job.failure or None,
        "removed": job.is_removed,
    }


def listed(copy: QueueReplica, saved: dict[str, int]) -> Iterator[str]:
    jobs = copy.queue.jobs
    width = max(len(job.name) for job in jobs)
    for job in jobs:
        state, steps = copy.queue.state_of(job), _counted(job, saved)
        # This kit may be older than a hospital's admission to the first job.
        known = {*job.job.hospitals, *_sites(job), *(job.ended.known if job.ended else ())}
        sites = f"{len(_sites(job))} of {len(known)} sites"
        yield f"{job.name:<{width}}  {state:<8}  {steps:>9} steps saved  {sites}"
        yield from (f"{'':<{width}}  {remark}" for remark in _remarks(copy, job))


def in_full(copy: QueueReplica, job: Queued, saved: dict[str, int]) -> Iterator[str]:
    name, settings, folder = copy.config.name, job.job, folder_of(copy, job)
    state, steps = copy.queue.state_of(job), _counted(job, saved)
    yield f"Job {job.name} is {state}, with {steps} steps saved. Its run ID is {job.run}."
    yield from _remarks(copy, job)
    yield f"Its sites: {', '.join(settings.hospitals)}."
    yield f"Its settings are all in {folder.job_file}."
    yield ""
    yield from _code(copy, job)
    yield from _data(job, name)
    yield from _privacy(job)
    yield from _inherited_risks(copy, job)
    if role_of(name) == "hospital" and job.awaits_the_answer_of(name):
        others = [each for each in consent.approved_jobs(copy) if consent.may_have_run(copy, each)]
        yield from ("", "Label privacy spent by this job and this site's earlier jobs together:")
        yield from spending(copy, [*others, job])
        yield ""
        if doubt := (policy := policy_of(copy)).doubt_about_scores(settings):
            yield doubt
        try:
            consent.require_terms(copy, job, policy)
        except BadInputError as refusal:
            yield f"This site cannot approve the job yet. {refusal}"
        yield f"To take part: splitledger approve {copy.kit.root} {job.name}"
        yield f"To stay out:  splitledger decline {copy.kit.root} {job.name}"


def spending(copy: QueueReplica, jobs: list[Queued]) -> Iterator[str]:
    if not jobs:
        yield "No job has read this site's labels."
    for finding, epsilon in consent.spent(copy, jobs).items():
        each = {job.name: consent.spent(copy, [job]).get(finding) for job in jobs}
        if math.isinf(epsilon):
            bare = [name for name, its in each.items() if its == math.inf]
            yield (
                f"{finding}: no privacy is left, because labels are not protected in {_named(bare)}"
            )
        else:
            names = [name for name, its in each.items() if its]
            yield f"{finding}: epsilon {epsilon:g} in total, spent by {_named(names)}"


def _sites(job: Queued) -> list[str]:
    """A server that fails a job without having read its log may know only the founders."""
    is_unsure = job.ended and not (job.ended.known or job.has_final_snapshot)
    later = (site for site in job.job.hospitals if site not in job.job.founding)
    admitted = [site for site in later if is_unsure and job.takes_part(site)]
    staying = (site for site in job.hospitals if job.ended or site not in job.retired)
    return list(dict.fromkeys([*staying, *admitted]))


def _steps(job: Queued, saved: dict[str, int]) -> int:
    return max(job.saved, saved.get(job.run, 0))


def _may_have_more(job: Queued, saved: dict[str, int]) -> bool:
    """The queue hears of a job's steps only when it is closed, so a server must count them."""
    is_counted = saved.get(job.run, -1) >= job.saved
    return job.has_begun and not (job.has_final_snapshot or is_counted)


def _counted(job: Queued, saved: dict[str, int]) -> str:
    return f"{'at least ' if _may_have_more(job, saved) else ''}{_steps(job, saved):,}"


def _code(copy: QueueReplica, job: Queued) -> Iterator[str]:
    network, plan = job.job.network, job.plan
    yield f"Network: {network.build}{f', with {network.options}' if network.options else ''}"
    if plan.code:
        yield f"  The digest of its code is {plan.code}."
        if plan.files:
            yield f"  These files come with the job, and are in {folder_of(copy, job).code}:"
            yield from (f"    {n} ({file.size_bytes:,} bytes)" for n, file in plan.files.items())
        elif plan.code != "stand-in":
            yield "  The job brings no files. Each node must have that code installed."
    if start := job.job.start:
        yield f"  It starts from snapshot {start.snapshot} of job {start.run}."


def _data(job: Queued, site: str) -> Iterator[str]:
    settings, data = job.job, job.job.data
    if data.findings:
        yield f"Data: each site's own scans, with labels for {', '.join(data.findings)}"
    else:
        yield f"Data: {f'the file {data.npz} in the kit' if data.npz else 'synthetic studies'}"
    if job.is_offered_to(site):
        studies = job.invited.get(site) or settings.planned_of(site)
        yield (
            f"  The job plans {settings.epochs:,} epoch(s) over about {studies:,} studies of "
            f"{site}."
        )
    if settings.disks.prune_unmirrored:
        yield (
            "  The job asks to prune history. A site with no mirror holds that up, unless its "
            "policy has `allow_pruning_without_mirror`. It then cannot survive a lost disk."
        )


def _privacy(job: Queued) -> Iterator[str]:
    privacy = job.job.privacy
    if privacy.label_epsilon is None:
        yield "Privacy: labels are NOT protected, and a trunk server could infer them"
    elif why := why_unprotected(job.job):
        yield f"Privacy: labels are NOT protected. {why}"
    else:
        yield (
            f"Privacy: labels are randomised, with epsilon {privacy.label_epsilon:g} for each "
            "finding"
        )
    noise = (
        f"Scans get noise with standard deviation {privacy.scan_noise:g}"
        if privacy.scan_noise
        else None
    )
    yield f"  {noise or 'Scans get no noise'}. A trunk server may be able to reconstruct them."
    if job.job.has_known_bottom:
        yield "  The servers know the bottoms' first weights, so they can do so exactly."
    if job.job.network.one_model:
        yield "  The job trains one model, which the operator can export whole."
    if job.job.network.one_model and job.job.data.findings:
        window = json.dumps(job.job.data.window) if job.job.data.window else "left out"
        yield f"  That model has one window, so each site's `scans.window` must be {window}."


def _inherited_risks(copy: QueueReplica, job: Queued | None) -> Iterator[str]:
    while job and job.plan.start and (job := copy.find(job.plan.start.run)):
        if job.job.has_known_bottom:
            yield f"  It inherits the bottoms of job {job.name}, whose start the servers know."
        if why_unprotected(job.job):
            yield f"  It inherits the weights of job {job.name}, which did NOT protect labels."


def _remarks(copy: QueueReplica, job: Queued) -> Iterator[str]:
    if job.failure:
        yield f"The job has failed, because {job.failure.rstrip('.')}."
    elif job.unanswered:
        yield f"The job is waiting for an answer from {_named(job.unanswered)}."
    yield from newcomers.described(copy.queue, job)
    yield from newcomers.unapproved(copy, job)
    if job.is_removed:
        yield "The operator has removed the job from the trunk servers."
    if declined := _declined(job):
        yield f"Declined by {_named(declined)}."
    if left_out := _left_out(job):
        yield f"The operator has left out {_named(left_out)}."
    if not job.is_over and (failing := _failing(job)):
        yield f"The job keeps stopping with an error at {_named(failing)}, whose logs say why."


def _left_out(job: Queued) -> list[str]:
    """An order may have come too late, and the job's log then has the site to its end."""
    return sorted(job.left_out.difference(job.hospitals))


def _declined(job: Queued) -> list[str]:
    return [
        site for site in dict.fromkeys([*job.job.hospitals, *job.invited]) if site in job.declined
    ]


def _failing(job: Queued) -> list[str]:
    return [*(site for site in job.hospitals if job.site_is(site, "failing")), *job.server_errors]


def _named(names: list[str]) -> str:
    more = f" and {len(names) - _MOST_NAMED} more" if names[_MOST_NAMED:] else ""
    return ", ".join(names[:_MOST_NAMED]) + more
