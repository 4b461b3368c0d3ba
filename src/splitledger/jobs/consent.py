"""A site's answer to a job, and the label privacy that its jobs have spent.

Randomised labels of several jobs give away no more than the sum of their ε. That bound holds
however they decode the scans, so it is the one that is counted. The truth is often better: jobs
that decode the scans alike use the same noise, and together cost only their largest ε.
"""

import asyncio
import collections
import contextlib
import math
import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Literal

import filelock
from msgspec.structs import replace

from splitledger.config.job import Job
from splitledger.config.names import canonical
from splitledger.config.node import NodeConfig, read_node
from splitledger.config.policy import WEAKEST_EPSILON, Policy
from splitledger.errors import AgainstPolicyError, BadInputError
from splitledger.hospital import gate, origins
from splitledger.identity.credentials import write_private
from splitledger.jobs import code
from splitledger.jobs.contacts import Contacts
from splitledger.jobs.folders import folder_of, has_mirror_apart, lay_out, policy_of
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.protocol.notices import Answer, Asks
from splitledger.protocol.queue import Queued
from splitledger.storage.files import read_line, with_checksum

ALL_LABELS = "all labels"  # of a job that names no findings
_FOR_GOOD = b"declined"  # in the note that the site was never in the first job
_BUILDING_S = 120.0  # for which an answer waits. The job's own process waits without a limit.
_EDITING_S = 2.0  # after its last change, a node file may still lack lines that a script is writing


def answer(copy: QueueReplica, job: Queued, says: Literal["approved", "declined"]) -> Answer:
    return Answer(job.run, says, copy.answers.seal(job.run, job.plan, says))


@contextlib.contextmanager
def turn_to_answer(copy: QueueReplica, waits: bool = True) -> Iterator[None]:
    """One answer bears on another, so the site's commands and its `serve` take turns."""
    with filelock.FileLock(copy.kit.queue / "answering", timeout=-1 if waits else 0):
        copy.read_again()
        yield


def word_on_newcomers(copy: QueueReplica) -> Asks | None:
    """Returns what the queue has yet to hear of `policy.ask_about_newcomers`."""
    queue, site = copy.queue, copy.config.name
    if (asks := policy_of(copy).ask_about_newcomers) == (site in queue.asking):
        return None
    return Asks(copy.config.run, queue.asks[site].turn + 1 if site in queue.asks else 0, asks)


def require_acceptable(copy: QueueReplica, job: Queued, policy: Policy) -> None:
    """Of all that the site's policy asks, but for whose code it is."""
    require_terms(copy, job, policy)
    require_within_total(copy, job, policy)
    if (earlier := started_from(copy, job)) and has_withdrawn_late(earlier, copy.config.name):
        raise AgainstPolicyError(
            f"Job {job.name} starts from this site's model of job {earlier.name}, which the site "
            "has declined. Ask for a job that starts from another."
        )


def require_terms(copy: QueueReplica, job: Queued, policy: Policy) -> None:
    """Asks the gate about the job's settings, and about those of the jobs that it starts from."""
    is_laid_out = job.is_approved_by(copy.config.name)
    config = replace(lay_out(copy, job) if is_laid_out else copy.config, policy=policy)
    own, *earlier = _chain(copy, job)
    if not is_laid_out:  # so it is new, whatever it claims
        own = own._replace(job=own.job.with_versions(None))
    gate.require_terms(config, [own, *earlier])


def require_secret_bottom(copy: QueueReplica, job: Queued, policy: Policy) -> None:
    """Runs the job's code, so it is the last check of an approval.

    Code that cannot be built yet is left to the job's own process, which asks the gate again.
    """
    with contextlib.suppress(gate.UnbuiltError):
        config = replace(copy.config, policy=policy)
        gate.require_secret_bottoms(config, _chain(copy, job), _BUILDING_S)


def require_digest(job: Queued, digest: str | None) -> None:
    """Checks the digest that a person has reviewed, also for a job that is approved already."""
    from splitledger.learning.network.user_code import code_digest

    if digest is not None and digest != (
        its := code_digest(job.job.network) if job.is_first else job.plan.code
    ):
        raise BadInputError(f"Job {job.name} has the code digest {its}, not {digest}. Review it.")


def _chain(copy: QueueReplica, job: Queued) -> list[origins.Origin]:
    kit = _kit_now(copy)
    if job.is_first:
        return [origins.first_job(kit)]
    return [
        origins.origin_of(kit, job.plan),
        *origins.earlier_jobs(kit, job.plan, lambda run: copy.job(run).plan),
    ]


def _kit_now(copy: QueueReplica) -> NodeConfig:
    return replace(copy.config, policy=read_node(copy.node_file, copy.credentials.folder).policy)


def require_one_secret(copy: QueueReplica) -> None:
    """With two, the jobs' ε would add up, and no one file could rebuild both models.

    A thief can claim another secret, so that counts only until a job has taken the present one.
    """
    if copy.had_another_secret and not copy.has_joined:
        raise other_secret("an earlier job")


def other_secret(job: str) -> BadInputError:
    return BadInputError(
        f"This hospital joined {job} with a different secret, so it begins no other job with this "
        "one. Restore the file `secret` in its credentials folder, and start again. If it is lost "
        "for good, ask the operator for a kit under a new name."
    )


def has_withdrawn_late(job: Queued, site: str) -> bool:
    return job.has_final_snapshot and site in job.hospitals and site in job.declined


def started_from(copy: QueueReplica, job: Queued) -> Queued | None:
    """The earlier job whose weights this site needs, to begin this one or to compute it again."""
    start = job.plan.start
    return copy.queue.by_run.get(start.run) if start and copy.config.name in start.parts else None


def lacks_a_copy_for(copy: QueueReplica, job: Queued, policy: Policy) -> bool:
    """Returns whether the job starts from a model of this site that one lost disk would destroy."""
    has_copy = has_mirror_apart(copy) or policy.has_backup
    return bool(started_from(copy, job)) and not (has_copy or copy.credentials.is_of_a_trial())


def require_within_total(copy: QueueReplica, job: Queued, policy: Policy) -> None:
    """A job that has failed before it began counts too, as the operator can try it again.

    The site gets that share back by declining the job.
    """
    gate.require_own_policy(_kit_now(copy))
    _note_unjoined_first(copy, policy)
    if (most := policy.max_total_label_epsilon) is None:
        return
    total, finding = _most_spent_with(copy, job, policy)
    if total > round(most, 9):
        raise AgainstPolicyError(
            f"With job {job.name}, the jobs that this site has approved would spend "
            f"{_in_words(total)} on {finding}, but `policy.max_total_label_epsilon` "
            f"of its node file is {most:g}. Ask for a job with a smaller "
            "`privacy.label_epsilon`, or decline an approved job that has not begun."
        )


def _most_spent_with(copy: QueueReplica, job: Queued, policy: Policy) -> tuple[float, str]:
    """Returns the largest total of ε among the job's findings, and that finding."""
    totals = spent(copy, _counted_with(copy, job, policy))
    finding = max(_findings(copy, job.job), key=totals.__getitem__)
    return round(totals[finding], 9), finding


def _counted_with(copy: QueueReplica, job: Queued, policy: Policy) -> list[Queued]:
    """Returns the job, and every other in which something has left the site or may yet leave."""
    others = (each for each in approved_jobs(copy) if each.run != job.run)
    return [job, *(e for e in others if may_have_run(copy, e) or _may_yet_run(copy, e, policy))]


def _may_yet_run(copy: QueueReplica, job: Queued, policy: Policy) -> bool:
    if job.is_first:  # which nobody was asked to approve
        try:
            require_terms(copy, job, policy)
        except AgainstPolicyError:
            return False
    return not (job.stays_away(copy.config.name) or (job.is_first and job.is_over))


def doubt_about_total(contacts: Contacts, policy: Policy) -> str:
    """A site that has a new or old disk learns of its own earlier approvals from the servers."""
    if policy.max_total_label_epsilon is None or contacts.has_heard_all:
        return ""
    return (
        f"There is no answer from {contacts.awaited}, which may know of approvals that count "
        "towards `policy.max_total_label_epsilon`."
    )


def automatic_answer(copy: QueueReplica, job: Queued, policy: Policy) -> tuple[Answer, str] | None:
    """With the reason. Code or a finding that the policy does not name is left to a person.

    A finding chooses a column of the site's table, and each new name gets new noise and a new sum.
    """
    if not policy.answer_automatically:
        return None
    require_one_secret(copy)
    try:
        require_acceptable(copy, job, policy)
    except AgainstPolicyError as error:
        return answer(copy, job, "declined"), str(error)
    folder = folder_of(copy, job).code
    if not (may_approve(copy, job, policy) and code.is_here(job.plan, folder)):
        return None
    code.require_as_claimed(job.plan, folder)
    try:
        require_secret_bottom(copy, job, policy)
    except AgainstPolicyError as error:
        return answer(copy, job, "declined"), str(error)
    return answer(
        copy, job, "approved"
    ), f"`policy.model_code` lists its code digest, {job.plan.code}."


def stamp_of_policy(copy: QueueReplica) -> tuple[int, int, int] | None:
    """Changes with every writing of the node file."""
    with contextlib.suppress(OSError):
        status = copy.node_file.stat()
        return status.st_ctime_ns, status.st_ino, status.st_size
    return None


async def stays_unedited(copy: QueueReplica, stamp: tuple[int, int, int] | None) -> bool:
    """Half a node file can be a valid one with other terms, and an answer cannot be taken back."""
    if not stamp:
        return False
    await asyncio.sleep(min(_EDITING_S, max(0, stamp[0] / 1e9 + _EDITING_S - time.time())))
    return stamp_of_policy(copy) == stamp


def may_approve(copy: QueueReplica, job: Queued, policy: Policy) -> bool:
    """Without a person, if the job keeps the limits and its code is what it claims."""
    if not (policy.answer_automatically and job.plan.code in policy.model_code):
        return False
    if lacks_a_copy_for(copy, job, policy):
        return False
    may_prune = copy.config.mirror or policy.allow_pruning_without_mirror
    if job.job.disks.prune_unmirrored and not may_prune:  # so the job may never fit the servers
        return False
    if _scores_with(copy, job, policy) > policy.max_automatic_scores:
        return False
    if _adds_up_to_no_protection(copy, job, policy):
        return False
    return set(job.job.data.findings) <= set(policy.findings)


def _adds_up_to_no_protection(copy: QueueReplica, job: Queued, policy: Policy) -> bool:
    """Several jobs must not get, unasked, what the site would refuse to one."""
    has_decided = policy.max_total_label_epsilon or policy.allow_unprotected_labels
    if has_decided or copy.credentials.is_of_a_trial():
        return False
    return _most_spent_with(copy, job, policy)[0] > WEAKEST_EPSILON


def _scores_with(copy: QueueReplica, job: Queued, policy: Policy) -> int:
    """How many the site may share in all. Each could tell a lying server one held-out label."""
    jobs = (
        _counted_with(copy, job, policy) if policy.share_scores or policy.share_evaluation else []
    )
    return sum(policy.share_scores * (e.job.epochs + 1) + policy.share_evaluation for e in jobs)


def approved_jobs(copy: QueueReplica) -> list[Queued]:
    """Also those from which the site has withdrawn, but not one that ended before it came."""
    name = copy.config.name

    def was_in(job: Queued) -> bool:
        if name in job.job.founding or not (
            job.ended and job.has_final_snapshot and job.ended.known
        ):
            return job.is_offered_to(name)
        history = (copy.config if job.is_first else lay_out(copy, job)).history_path
        return name in job.ended.known or history.exists()

    jobs = {job.run: job for job in copy.known_jobs if job.is_approved_by(name) and was_in(job)}
    forgotten = (plan for plan in gate.spent_plans(copy.credentials) if plan.run not in jobs)
    return [*jobs.values(), *(Queued(of.run, of.job, of, approved={name}) for of in forgotten)]


def may_have_run(copy: QueueReplica, job: Queued) -> bool:
    """The servers could hide that it began, and a lost disk could take its history."""
    name = copy.config.name
    if gate.has_spent(copy.credentials, job.run):
        return True
    if job.is_first:
        was_absent = _was_never_in_first(copy)
    else:
        is_outside = job.stays_away(name) or (name in job.invited and name not in job.entered)
        was_absent = is_outside and name not in job.had_a_turn
    return (job.has_begun and not was_absent) or lay_out(copy, job).history_path.exists()


def _was_never_in_first(copy: QueueReplica) -> bool:
    """By its credentials and by the queue, so that neither an old disk nor a server can fake it."""
    first, name = copy.queue.first, copy.config.name
    has_finished = first.has_final_snapshot and name in first.hospitals
    may_have_joined = copy.has_joined or copy.had_another_secret or has_finished
    if (noted := read_line(_unjoined(copy))) and noted != _FOR_GOOD and name in first.approved:
        return name in first.declined and not may_have_joined  # as it has set out to join after all
    return bool(noted) or not may_have_joined


def has_noted_absence(copy: QueueReplica) -> bool:
    return bool(read_line(_unjoined(copy)))


def _note_unjoined_first(copy: QueueReplica, policy: Policy) -> None:
    """Once the site joins another job, nothing else shows that it was never in the first."""
    how = _FOR_GOOD if copy.config.name in copy.queue.first.declined else b"so far"
    is_news = _was_never_in_first(copy) and read_line(_unjoined(copy)) != how
    if is_news and not _may_yet_run(copy, copy.queue.first, policy):
        write_private(_unjoined(copy), with_checksum(how))


def _unjoined(copy: QueueReplica) -> Path:
    return copy.credentials.enrolment / "unjoined-first"


def spent(copy: QueueReplica, jobs: Iterable[Queued]) -> dict[str, float]:
    """ε for each finding. It is infinite if a job did not protect the labels."""
    totals = collections.defaultdict[str, float](float)
    for job in jobs:
        for finding in _findings(copy, job.job):
            totals[finding] += job.job.privacy.label_epsilon or math.inf
    return dict(totals)


def _in_words(epsilon: float) -> str:
    return "all its label privacy" if math.isinf(epsilon) else f"epsilon {epsilon:g}"


def _findings(copy: QueueReplica, job: Job) -> tuple[str, ...]:
    """A job can give any names to the labels of a `Dataset`, so there the names prove nothing."""
    if copy.config.scans and copy.config.scans.dataset:
        return (ALL_LABELS,)
    return tuple(map(canonical, job.data.findings)) or (ALL_LABELS,)
