# Work that is built but not merged

These commits are in the history, but their changes are not in the product. To go on with one, cherry-pick its commits. Each has a journal entry of its own, with its measurements and what remains.

| Work | Commits | Its entry there | Why it waits |
|---|---|---|---|
| `run` under `start` | 025bbeaf, and the three before it | `journal/one-supervisor.md` | A short job takes a quarter longer, and the source grows. |

## Leads

- On one machine, the longest gap and the staleness are [worse than with 0.4.0](full-machine.md#compared-with-040). The simulator [points to the pace of small hospitals](full-machine.md#where-the-long-gaps-fall) for the gap, and nobody has traced the staleness.
- The mutants and `make drills` have not run on this release's code.
- Three [open delays](../docs/reference/known-issues.md#delays) have the fixes that were tried in their files. No scenario of the checker reaches a renewal of the ledger.
- A switch of release can take a needless snapshot. By reading, a job's process remembers a site's call on the old wire until that site's trainer connects, so all sites can seem late. `months` then checks U13 on the wrong snapshot.
- The checker keeps only the last 1,500 characters of a command's errors, which [broke W8 falsely](promises.md), and could hide a traceback.
- `evaluate` [still takes about 100 s of processor time](scoring-speed.md) for 180,000 studies.
- `test_a_cut_between_two_zones_costs_little_at_hospitals_on_thin_links` passes with its seed, but 4 of 12 seeds exceed 5 s.
