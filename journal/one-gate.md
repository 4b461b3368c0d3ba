# One gate decides what may leave a hospital

**The problem.** An independent test of the defaults found eleven ways past a hospital's consent. `serve`, the job's process,
`replay` and `predict` each had checks of their own. They read the policy once, and trusted keys of the operator's job file.

**The decision.** `hospital/gate.py` wraps the egress record, through which every message already passes. Before a tensor, a vote or
a proposal is recorded, the gate looks at the node file and at the hospital's withdrawal. A full verdict is made only when the
policy has changed, so a message costs two or three calls of `stat`. That cost was not measured.

| Question | Chosen | Rejected by reasoning, and not built |
|---|---|---|
| How does an edit reach a running job? | The gate reads the file again. | `serve` restarts the process: `hospital`, `replay` and `predict` have no `serve`. |
| What if the file is half edited? | Nothing leaves until it can be read. | The last policy: the edit may be a withdrawal. An error: a slow editor would end `start`. |
| Who says that the bottom is known? | The hospital builds the network with and without a secret. | A fact that `submit` records: that is the operator's word. |
| Where is it built? | In a new process, once for each job. | In the job's process: an earlier job's module may have the same name. |
| Who accepts pruning without a mirror? | `policy.allow_pruning_without_mirror` | The job file, which the operator writes. Refusing the job: it trains safely unpruned. |

**Limits.** The test of the bottom finds plain ways of fixing weights. Code that sets out to cheat can send the scans in any case.
A trial's hospitals are not tested, as whoever made the trial had their secrets. A node file that an operator has given a lax
`[policy]`, and that the hospital copies over its own after enrolment, looks like the hospital's own edit.
