# A short manual

**The problem.** At beadade7 the manual had 86,625 words in 33 pages. Every fix had added its exception to a page, so a
hospital's administrator met sentences such as "So while any node calls with one, only hospitals whose last certificate
at every server is still valid can count as absent." 48 lines named an old release. The reference was written by hand,
and a test compared only its names and defaults with the code.

**The decision.** A page says what its reader must do or decide, and leaves a rare case to the message that explains it.
The manual now has about 33,000 words. The pages kept their file names, because messages and [the list of
promises](../tests/promises/PROMISES.md) name them. Only the page on upgrading names old releases, which a test checks.

## Where the rest went

`git show beadade7:docs/how-to/runbook.md` prints any page as it was.

| What the manual no longer has | Where it is |
|---|---|
| The exception behind a fix | That bug's file in [the folder of bugs](bugs/README.md) |
| Rules for rare cases that no message explains | [Rare cases](rare-cases.md) |
| Scheduling, memory, flow control and replicas | [A step's path in detail](step-in-detail.md) |
| Joining, bootstrapping and recovering | [The ledger in detail](ledger-in-detail.md) |
| The rule for each entry of the log | [`spec/entries.md`](../spec/entries.md) |
| Single runs, and comparisons with old releases | [Results before release 0.5](results-before-0.5.md) |
| How to run the benchmarks, the simulator and the mutants | The `README.md` of [`benchmarks/`](../benchmarks/README.md), [`tests/simulation/`](../tests/simulation/README.md) and [`tests/mutants/`](../tests/mutants/README.md) |
| The terms of the code's inner workings | [Older words](older-words.md) |

## The reference

[We once rejected a generated reference](documentation.md), because half of the defaults are rules, and because the page
would need a build. Both objections went away with a docstring under each key, which can state a rule, and with pages
that are generated into the repository. A test fails while a page is stale. Only the first option was built.

| Where a key's description lives | Verdict |
|---|---|
| **A docstring under the key** | Editors show it, and the comment above the key is left for maintainers, who need to know why a switch is off. |
| The comment above the key | That comment has measurements and the journal's file names, which would double the reference. |
| `msgspec.Meta(description=...)` | It needs no parsing of the source, but buries each type under its text. |
