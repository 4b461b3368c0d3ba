# Reading the trunk

**The problem.** The code should tell a newcomer when a step may start and why it is safe, without the docs.

**The trial.** Someone new to it began at `splitledger/__init__.py`, and opened the docs only afterwards. The first
answer was in the first file that its name suggested, `protocol/scheduler.py`, but the whole of it took five more. The second
took about 20 files in four packages. Both agreed with [the protocol](../docs/explanation/protocol.md).

**The decision.** `protocol/__init__.py` now gives the argument in four steps, each with its file. No file was moved: the
one that looked out of place, `trunk/forks.py`, imports PyTorch, which nothing in `trunk/passes/` does.

| stumble | fix |
|---|---|
| The first file pointed only to the docs on networks, and `protocol/` had no map. | Both have one. |
| Why a saved step is not lost was spread over `archive.py`, `placement.py` and `rules.py`. `ledger/` referred to the docs. | One paragraph names them. |
| The coordinator "decides no step", and "no duty bears on safety". Yet its last method says what is replicated. | Its package says so. |
| Facts were "final", though only a replicated one is. A gradient was on "three disks", though two may do. | Reworded. |
| The scheduler named four rules, but a step also waits for `in_flight`, for group commits and for memory. | It lists them. |
| A server's offer of credits was `_offered`, at the end of `server.py`. | `_credits_to_offer`, named in the scheduler. |
| *Site*, *staleness* and *turn* were used undefined, and *overdue* had two meanings. | The first two are defined, and the third is gone. |
| `Admitted` was both a new hospital and a pass with its memory. | The pass is `Granted`. |
| `layout.seal` had nothing to do with `Seal`. | `add_checksum`, `strip_checksum`. |
| One `Attachment` was `_link`, `_own_link`, `_coordinator` and `_attachment`. | `_attachment`. |
| A `Seal` with no time left refuses its step, and `is_from` checks a signature. Neither said so. | Both do. |
| *Room*, *tick* and *found* were left over from 0.1. | Gone from comments. The reason `no-room` is on the wire, and stays. |

The docs lacked five things that the code does: a job always allows 8 steps; a draining server offers no credits, and the
coordinator fewer; no step is overdue within 1 s; credits stop while commits are backed up; and a `Seal` also refuses a step
whose server is retired or whose weights cannot be made again.

## Looking for dead code

There was almost none. `vulture`, and a pass over mypy's types for attributes that are never read, found no unused
constant, message field or key of a file: what they listed is called by a library, read by the console's page, or
documented. A search for repeated code found no logic twice. Reading all the Python found three helpers that repeated others.
