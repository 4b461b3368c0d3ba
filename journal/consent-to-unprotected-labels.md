# A hospital refuses a job that does not protect its labels

## The problem

Without `privacy.label_epsilon`, a trunk server can [read the labels from the gradients](label-protection.md). That was
the default, and a hospital's default policy accepted it after one line in its log. A review of the defaults found it.

To turn the protection on by default is no answer. No one ε suits every job, a small job learns little with it, and a
segmentation cannot have it. So the hospital must accept the risk in so many words, with
`policy.allow_unprotected_labels`. Two kinds of job must go on without that: a test on one's own machine, and a job that
0.2.0 began. The job's author writes the job file and the new kit, and so could claim to be either.

## The options

Nothing here was a matter for measurement. Each option was judged by what the job's author could do with it.

| How a hospital knows | Verdict |
|---|---|
| A trial, by `trial = true` or by the policy's key in its node file | Rejected. `provision` writes that file, and an operator may send a new one. |
| A trial, by a note with digests of the hospital's secret and private key | **Chosen.** Only someone who has had those can write the note, and that person can undo the label noise anyway. A real hospital makes both on site. At first the note had the secret alone, and a trial with a wrong secret was then refused for the wrong reason. |
| An old job, by `versions` in the job | Rejected by itself, as the author chooses it. |
| An old job, by the hospital's approval | Rejected. Every kit counts as having approved its first job. |
| An old job, by a checkpoint in the state folder | Rejected. A hospital that has refused a job still opens its records to mend them from its mirror. A lost state disk would also end the job. |
| An old job, by the hospital's history of it | Not enough. The author could offer a protected job that claims to be old, and then send a job file without the protection. A hospital could not take its consent back either. |
| An old job, by its versions, the history, and the lack of a note that 0.3 writes before a job's first step | **Chosen.** |

`certificate request` refuses a new kit that comes with the policy's key, as it refuses planted files.

The refusal comes wherever gradients would leave: in the hospital's process, and in `replay` of its kit. `evaluate`,
`predict` and `export` send no gradient, so a hospital that takes its consent back can still use its model.

## What it costs

These need the policy's key, although 0.2.0 accepted them: a hospital that had not yet submitted a step of an old job, one
that has lost its history of that job, and a new job in a trial's kit that 0.2.0 made. The refusal loses nothing, and names
the key. With `answer_automatically`, `serve` declines an unprotected job, as it does any job that breaks the policy.

The tests are in `tests/boundary/test_label_consent.py`.
