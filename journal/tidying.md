# Tidying after the redesigns

## Benchmarks

A benchmark that no page, test or other benchmark uses stops working unnoticed. These thirteen, with 953 lines, were deleted. Each answered one
question, and its entry has the answer. Commit 7061e91c has all of them, so `git show 7061e91c:benchmarks/muon.py` prints one.
Run it on the commit that its entry names.

| In `benchmarks/` | Its entry |
|---|---|
| `bottlenecks.py` | [What limits a job](bottlenecks.md) |
| `compression.py` | [Compression](compression.md) |
| `disks.py`, `mirror.py`, `rebuild.py` | [Mirrors and pruning](disks.md) |
| `egress.py` | [Syncing the egress record](egress-syncs.md) |
| `holding.py` | [Holding](holding.md) |
| `muon.py` | [Muon's cost](muon.md) |
| `own_limit.py` | [A hospital's own limits](own-limits.md) |
| `poison.py` | [Hostile peers](hostile-peers.md) |
| `rounds.py` | [Summers](summers.md) |
| `scans.py` | [Scans](scans.md) |
| `sharing.py` | [Workers](workers.md) |

## Import cycles

Groups of modules imported each other, each hidden by a late import or by `TYPE_CHECKING`.

| Cycle | What broke it |
|---|---|
| `config/node.py` and `own_settings.py` | The second names the three keys that it needs in a `Protocol`. Moving the readers out of the first would have changed twenty imports. |
| `jobs/lifecycle.py`, `queue_api.py` and `upgrade/` | Asking a server's own process became `jobs/own_process.py`. |
| `cli/app.py`, `run.py` and `calls/process.py` | The one constant that the last two share has its own module. |
| Six modules of `data/`, through `Study` | It has its own module, `data/study.py`. |

An import rule now forbids a cycle in most packages. `trunk/` and `learning/` have no cycle of modules either, but some of their sub-packages still import
each other, so the rule does not cover them.

## The top of the package

Fourteen modules lay beside the packages. `process.py` and `crashes.py` became `node/`, and eleven that know nothing of training became `system/`. `errors.py`
stays, as users see its name in their tracebacks. No page, stored folder or exported model named a module that moved.
