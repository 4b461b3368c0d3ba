# The egress record is sealed in segments

**The problem.** An idle hospital's record grows by 0.5 GB a year, and a busy one's by 1 kB a step. It was one file, which could be
moved away only as a whole, while the hospital was stopped. The new record then proved nothing about the old one.

**The decision.** The record stays one chain, and is only cut. At 64 MiB the open file becomes a segment in `sealed/`, and a sealed
index lists each cut. No line and no anchor has changed, so an earlier release's record is one that has not been cut yet.

## Where the cuts are written down

We weighed these on paper.

| option | verdict |
|---|---|
| Each file begins with a line that names the one before | A segment whose successor is archived could be cut short unseen, and nobody could say how many are absent. |
| Each file begins with a list of all earlier ones | One rename would do. But scripts would meet lines that are no messages, and the lists grow as a square. |
| **An index beside the open file** | Two files must agree after a crash. The old open file is known by its size and its last seal. |

**The file is linked, and not renamed.** A rename leaves a moment with no open file, which a reader would report as a loss. The order is:
link, sync, write the index, put an empty file in place, sync. If the link fails, lines go on into the long file. After it, every error is tried again, and no message leaves meanwhile.

64 MiB is ten times the largest hospital's epoch, so scripts that read only the open file still see a whole job of that size.

## What it costs

One core of a shared AMD EPYC (Zen 5, AVX-512), with a shared disk. One record was written to three full segments.

| | |
|---|---|
| a line and its sync, the median just before each cut | 0.46, 0.48, 0.49 ms |
| the line that seals a segment | 4.3, 3.5, 4.4 ms |
| checking all 192 MiB, or 1.95 million lines | 10.8 CPU s |

## What we got wrong

**A wait for the disk can be given up while its thread goes on.** The next write then repeated those lines at their old place, which was harmless.
With segments, that place could lie before the new file's beginning, and the hospital stood still for good. Now the thread itself notes how far it has synced.

**An empty open file hid a wrong secret.** That check needs two seals, and the anchor was the only one left. It now reads the index too.

`tests/boundary/test_segments.py` restarts from every state of the names that a power cut could leave. It fails without either sync of a folder, and if a restart does not finish the sealing.

## What is left, and what has not been run

- `verify` has never read the egress record, and still does not. It only writes to it.
- Without the archive, a segment that was deleted looks like one that was moved. Both give status 3. A break in an absent segment is not reported either.
- `status` and the console leave out a hospital's bytes if a segment is absent that they have not read.
- A compressed archive must be unpacked first. A disk without hard links gets a warning, and no segments.
- The history and the losses are not cut.
- `tests/independent` reads only the open file. The drill in `tests/promises` reads segments of 64 KiB. Nothing writes 64 MiB.
