"""The `[policy]` table of a hospital's node file: the site's own terms for taking part.

It is read from that file alone. Nothing in a job, in the log or in a message can loosen it.
"""

from collections.abc import Iterator, Sequence
from typing import Annotated

from msgspec import Meta

from splitledger.config.files import Section
from splitledger.config.job import Job, Positive
from splitledger.errors import AgainstPolicyError, BadInputError

WEAKEST_EPSILON = 5  # which flips one label in 150
_LIMITS = (  # the keys whose defaults are not their strictest values
    "max_label_epsilon",
    "max_total_label_epsilon",
)
ACCEPT_KNOWN_BOTTOM = (
    "accept the risk under `[policy]` in this hospital's node file, with "
    "`allow_common_start = true`."
)


class Policy(Section, frozen=True, kw_only=True):
    model_code: tuple[str, ...] = ("stand-in",)
    """The digests of the networks that may run here. `"stand-in"` is the built-in network."""

    # Accepts a job without `privacy.label_epsilon`, which keeps the accuracy that the protection
    # costs (docs/explanation/privacy.md has the figures), and which a segmentation needs. It is off
    # because a trunk server can then read every label. Turn it on if the site trusts the servers
    # with its labels. See journal/consent-to-unprotected-labels.md.
    allow_unprotected_labels: bool = False
    """Accepts jobs in which the servers can read the labels. The hospitals of a trial always accept
    them."""

    # The weakest label protection that is accepted in one job, and for each finding over all the
    # site's jobs. These limits keep an operator from asking for less protection than the site
    # wants. The gain was not measured. They are off because no one limit suits every site. Set
    # them if the site does not trust the servers with its labels. See journal/egress.md and
    # journal/label-protection.md.
    max_label_epsilon: Positive | None = None
    """Refuses a job whose `label_epsilon` is higher than this, or is not set."""

    max_total_label_epsilon: Positive | None = None
    """Refuses a job that would raise a finding's total ε above this. Without this key, `serve`
    leaves a total above 5 to a person."""

    # Lets `serve` decline a job that breaks these terms, and approve one of `model_code`, so that
    # no job waits for a person. The time that this saves was not measured. It is off because nobody
    # then reviews a job. Turn it on once the code, the findings and the limits here say all that
    # the site requires. See journal/queue.md and journal/boundary-review.md.
    answer_automatically: bool = False
    """Lets `serve` decline a job that breaks a limit, and approve a job whose code and findings are
    listed."""

    findings: tuple[str, ...] = ()
    """The findings that `serve` may approve by itself, spelt exactly as in the jobs."""

    # Accepts a bottom that starts from weights that the servers know, so that the site can join
    # jobs with `privacy.common_start`, `network.one_model` or pretrained weights. The first gained
    # 0.005 to 0.008 of AUROC, and the second gives a model for any site. It is off because a server
    # can then reconstruct the scans exactly. Turn it on if the site trusts the servers with its
    # scans. See journal/many-sites.md, journal/one-model.md and journal/leakage.md.
    allow_common_start: bool = False
    """Accepts jobs in which the servers know the bottom's first weights, and so can reconstruct the
    scans exactly."""

    # Lets the servers prune history although the site has no mirror, so that a long job fits their
    # disks. It is off because one lost state disk then destroys the site's model. Turn it on only
    # if the site can accept that loss. See journal/one-gate.md.
    allow_pruning_without_mirror: bool = False
    """Lets the servers prune although there is no mirror. One lost disk then destroys the
    hospital's model."""

    # Gives the site's word that it backs up its credentials folder, so that it may approve a job
    # with `[start]` without a mirror. It is off because only the site knows. Turn it on if a backup
    # follows each approval. See journal/one-log.md.
    has_backup: bool = False
    """Says that `credentials/` is backed up after each approval, so that a job with `[start]` needs
    no mirror."""

    # Makes a hospital that joins a running job wait for this site's approval. The gain was not
    # measured. It is off because an absent site then holds every newcomer up. Turn it on if the
    # site's agreement names the other sites. See journal/newcomers.md.
    ask_about_newcomers: bool = False
    """Lets a hospital join one of this hospital's running jobs only after `approve --newcomer`."""

    # Tells the alliance the mean held-out score, which then helps to choose the best epoch. The
    # gain of one more site's score was not measured. It is off because each score tells a hostile
    # server something of the held-out labels. Turn it on if the job keeps its best epoch, and the
    # site trusts the servers with those labels. See journal/boundary-review.md.
    share_scores: bool = False
    """Shares the mean held-out score, which helps to choose the best epoch. A hostile server can
    infer labels from it."""

    max_automatic_scores: Annotated[int, Meta(ge=0)] = 100
    """`serve` leaves a job to a person if the hospital would then share more scores than this, over
    all its jobs."""

    # Lets `evaluate` tell the alliance each finding's score and counts, so that the sites can be
    # compared in one table. The gain was not measured. It is off because those figures come from
    # the true held-out labels. Turn it on once the site has read its own evaluation, and is content
    # to share it. See journal/evaluating.md.
    share_evaluation: bool = False
    """Lets `evaluate` share each finding's score, with its interval and rounded counts."""

    fewest_shared_patients: Annotated[int, Meta(ge=10)] = 10
    """Nothing is shared about a finding with fewer positive or negative patients than this. The
    lowest value is 10."""

    @property
    def limits(self) -> str:
        """Spells what the site would give up if it lost the whole table."""
        return " and ".join(f"`{key} = {at:g}`" for key in _LIMITS if (at := getattr(self, key)))

    def require_code(self, job: Job, code: str, covered: Sequence[str] = ()) -> None:
        """To be called before any of `code` is imported. `covered` names the digest's files."""
        if code not in self.model_code:
            files = f" The digest covers these files: {', '.join(covered)}." if covered else ""
            raise BadInputError(
                f"The job's network, {job.network.build}, has the code digest {code}, which is "
                f"not in `policy.model_code` of this node's file.{files} Review the code, and add "
                f'the digest there, under a line `[policy]`, as `model_code = ["{code}"]`. For a '
                "job that was submitted, run `splitledger approve` instead."
            )

    def doubt_about_scores(self, job: Job) -> str | None:
        """Returns a warning if the job chooses its best epoch by scores that the site withholds."""
        if not job.training.keeps_best or self.share_scores:
            return None
        return (
            "This hospital's scores do not count towards choosing the best epoch, because "
            "`policy.share_scores` is false. If no hospital shares its scores, the run pauses "
            "after its first epoch."
        )

    def require_privacy(self, job: Job) -> None:
        epsilon = job.privacy.label_epsilon
        offered = "does not protect labels" if epsilon is None else f"has epsilon {epsilon:g}"
        for key in "max_label_epsilon", "max_total_label_epsilon":
            if (most := getattr(self, key)) is not None and (epsilon is None or epsilon > most):
                raise AgainstPolicyError(
                    f"The job {offered}, but `policy.{key}` of this hospital's node file is "
                    f"{most:g}. Ask for a job with `privacy.label_epsilon` of {most:g} or less."
                )
        if job.has_known_bottom and not self.allow_common_start:
            key = "privacy.common_start" if job.privacy.common_start else "network.weights"
            key = "network.one_model" if job.network.one_model else key
            raise AgainstPolicyError(
                f"The job has `{key}`, so a trunk server could reconstruct the scans "
                "exactly from the activations. Ask for a job without that key, or "
                f"{ACCEPT_KNOWN_BOTTOM}"
            )


def why_unprotected(job: Job) -> str | None:
    """Returns a sentence that says why the job's labels are unprotected, or None."""
    if (epsilon := job.privacy.label_epsilon) is None:
        return "The job has no `privacy.label_epsilon`, so a trunk server could read every label."
    if epsilon > WEAKEST_EPSILON:
        return (
            f"The job's `privacy.label_epsilon` is {epsilon:g}. Above {WEAKEST_EPSILON}, a trunk "
            "server could read nearly every label."
        )
    return None


def asked_of_the_sites(job: Job) -> Iterator[str]:
    """Tells an operator what this job needs of the hospitals' policies, which it cannot see."""
    if why := why_unprotected(job):
        yield (
            f"{why} Outside a trial, each hospital refuses the job unless its policy has "
            "`allow_unprotected_labels = true`."
        )
    if job.disks.prune_unmirrored:
        yield (
            "`disks.prune_unmirrored` speaks for no hospital. Outside a trial, the servers prune "
            "only if each has a mirror, or `allow_pruning_without_mirror = true` in its policy."
        )
    if job.training.keeps_best:
        yield (
            "`training.keep_best` and `training.patience` go only by the hospitals whose policy "
            "has `share_scores = true`, which is off by default. If no hospital shares its "
            "scores, the run pauses after its first epoch."
        )
