# Keeping the documentation true

**The problem.** Each feature came with a page of its own. The job file's keys were in tables on four
pages, one of which had a row twice and none of which had them all. No page led from installing to a
model, and almost no command on a page was ever run.

**The decision.** The pages are written by hand, and tests type their commands into real shells and
compare the reference with the code (9465a46, a2671db).

## Options

| | |
|---|---|
| generate the reference from the schemas | Not built. Half of the defaults are rules ("6 rounds, and at least 16"), which no schema holds, and the page would not be readable in the repository without a build. |
| a test that does what the tutorial does, in Python | Not built. It passes when the page is wrong. |
| **type the pages' own blocks into shells, and hold the hand-written reference to the schemas** | |

A machine is a folder, a `bash` that stays open and a loopback address, and `scp` is a shell function that
copies between the folders. So `&`, `wait` and `kill $(jobs -p)` mean what they do for a reader. It is not
a test of separate machines: all share one installation, and no firewall is in the way.

A block is typed unless the page says why not, and a test fails if one is left out. That caught a new block
in the hospital's guide within minutes. Seven changes made on purpose (a default, a new key, an option, a
heading, a function's name, a key in an example, an option's arguments) each failed `test_pages.py`.

| `time pytest tests/docs/…`, one run on a shared machine, at 41076ff | processor seconds |
|---|---|
| `test_typing.py -k tutorial` | 245 |
| `test_typing.py -k guides` | 65 |
| `test_typing.py -k other` | 102 |
| `test_examples.py` | 21 |

The jobs are tiny, so that is nearly all the starting of processes. That is why the examples that no page
runs are only checked and trained in one process, and `demo.py` is only loaded.

## The tutorial's order

A job that is quick enough for a tutorial (1,600 steps in 37 s, to an AUROC of 0.85) is over before anyone
has enrolled a second hospital by hand. A longer one would make its replay as long. So the tutorial pauses
the run before any hospital starts, and resumes it when all three are there.

## What following it showed

- A paused hospital said nothing, and a finished one left without a word. Both now say so.
- A hospital on too slow a link said to raise `lease_s`, but not where or how far.
- The seven usual mistakes all had their messages. But a wrong cut was tested only inside one process, and a
  slow link and a blocked port only through `preflight`. `tests/alliance/test_mistakes.py` now makes all
  seven in one run, follows each mend, and ends with `verify` and `replay`.
