# Upkeep under either command

**Problem.** What a node kept depended on the command that had started it, and on how the job had ended. `start` knew only
the first job, and a hospital had a list of the endings after which it kept anything. Independent tests lost
[whole jobs](bugs/servers-under-start-kept-no-later-job.md) and [a hospital's weights](bugs/a-hospital-under-start-kept-nothing.md)
through the gaps.

**Decision.** Every node keeps every job that it has anything of. `start` decides only which jobs begin, and when the
node exits. We reasoned through the options that lost, and built none of them.

| Question | We chose | Over | Because |
|---|---|---|---|
| A server under `start` beside later jobs | It keeps them. | `drain` and `recover` refuse | Every later command would need the same guard, and a silent server would still look whole. |
| A later job that is open there | The server takes part. | It holds the log, but computes nothing | That is one more state of a server, which every protection would need. |
| A hospital's failed job | It reads its feed, and rebuilds only if a part is lacking. | Always running the job's process | A site's studies change for later jobs, and the process would then fail although nothing is lost. |
| A closed job's network | The server waits 20 s for it, and then keeps the job meanwhile. | Building it only on demand | Changing over breaks open conversations, and would then happen for nearly every command. |
| A revocation's effect on `leave-out` | A new kind of notice | Changing the rule | A stored queue ends at the first record that no longer counts. |

`splitledger hospital KIT` and `splitledger trunk KIT` still run one job's process alone. To make them mean `start` would
break programs that follow the reference, and signal that process.
