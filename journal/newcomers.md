# A newcomer to a running job

## The problem

`admit` served only the job `first`. A later job's plan names its sites, and the plan's digest is the job's ID and what each site has approved. So a hospital
that was enrolled a week into a job of months had to wait for the next one. The job's own log could already admit anybody. Only the queue could not.

## Options

These were reasoned through, and only the last was built.

| Option | Why not |
|---|---|
| Offer a new plan with one more site | It is a new job: new weights or a `[start]`, and every site spends its ε again. |
| Ask every site about every newcomer | One absent site would hold up every newcomer, also in `first`, where `admit` has never waited for anybody. |
| Let each site check newcomers as it trains | The newcomer would be in before the site could object, and the site could then only leave. |
| **Sites that want a say put that in the queue beforehand** | |

There are three new notices. `Invited` is the operator's. `Asks` tells the queue of `policy.ask_about_newcomers`, and `Welcomed` is such a site's approval. It
names the newcomer by a number, as no text may leave a hospital. A default site sends nothing new.

To *enter* needs no notice. The queue's pure function lets a newcomer in after whichever notice was the last that it waited for: an approval, a site's leaving,
or the end of the newcomer's other job. `job_life.py` then has the servers propose `Admit`, one at a time, since the order decides the shares of `data.npz`. So
neither the operator nor any one server need be there at that moment.

## What is left

- The consent binds an honest operator and honest servers. An operator can make a certificate in any name, and has the trunk to give away in any case.
- A site's `Asks` counts from when `serve` or `approve` has told the queue. A site of `first` that has never started has no say yet.
- A site that does not want a newcomer simply does not approve it. `leave-out` withdraws the invitation.
- A hospital that is invited to a job with `data.npz` finds out only as it starts whether the file has enough studies.
- The simulator (`tests/simulation/queues/newcomers.py`) invites only to later jobs. A newcomer to `first` that must be asked about has only a pure test.
