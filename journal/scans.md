# A hospital's own scans

**The problem.** Replay and rebuilding need a batch to be the same whenever it is read, and files are not:
they get corrected, moved and cut short. They are also slow. The real radiograph in pydicom-data takes
about 1 s of processor time to decode from lossless JPEG 2000, so a batch would take half a minute.

**The decision.** Every scan is decoded into a cache before training, in several processes, and the
hospital records a digest of each and refuses to start if one has changed (e22091a, 07a1023).

## Decode first, and trust the cache for nothing

Every study is decoded before training, to a file of its own at the network's input shape. That pass is
also the check, so all bad files are known before the first step. The hospital then holds each scan's
digest, and a read that does not give it is decoded again. So the cache needs no sync and no lock, and
`preflight` and the hospital share it. One large mapped file or SQLite would have needed one or both; they
were not built.

The first version (e22091a) decoded on threads, on the guess that Pillow lets go of Python's lock. For
JPEG 2000 it hardly does: eight threads kept 1.3 cores busy. `python -m benchmarks.scans`, one run each,
on a machine that was busy with other work:

| | 8 threads (056e46d) | 8 processes (07a1023) |
|---|---|---|
| first start, 33 radiographs in lossless JPEG 2000 | 25.9 s | 5.8 s |
| the same, uncompressed | 1.7 s | 0.9 s |
| first start, 20,000 small PNGs | 77.6 s | 20.7 s |
| restart with those 20,000 | 7.3 s | 1.0 s |
| a batch from the cache | 4 to 6 ms | 4 to 7 ms |

The restart gained because it no longer goes through a pool at all. Processes also mean that a file which
crashes its decoder is named like any other.

## Fingerprint what the network sees

A digest of each file would mean reading them all at every restart, would refuse a header that an archive
has rewritten, and would miss a new decoder that changes a bit. So the digest is of the decoded scan. A
file is decoded again when its size or its times change. A `Dataset` has no such stamp, and is read whole.

The digests of saved steps would have caught a change anyway, but only at a rebuild, perhaps weeks later
and with no copy of the old file left, and they name a batch and not a file.

## Who says where

The node file, alone. If a hospital heeded the job's `[scans]`, whoever wrote the job could choose which
files it trains on or, with `dataset`, run code that its policy has not allowed.

`studies` stays in the job, as the log and the rates follow from it. A site that has to drop a few bad files
would then need a new job for everyone, so the error offers the held-out share that makes the count fit.

## It reads, and it learns

Of the 146 DICOM test files of pydicom and pydicom-data, 89 are read, 25 have several frames and 15 no
picture. Nine need lossless JPEG or JPEG-LS, which `python-gdcm` adds (two were tried). The other eight are
malformed, or in a kind of JPEG that Pillow lacks. Each of the 57 gets a line, and none a traceback.

PneumoniaMNIST as mixed DICOM, PNG and JPEG files at four hospitals gave a test AUROC of **0.947**, and
0.933 at the worst site (one run, 1,184 steps):

```sh
python examples/make_scans.py pn --npz pneumoniamnist.npz --hospitals 4 --studies 1177 --epochs 8
splitledger run pn/job.toml --dir pn-run
```
