# One package, an extra for each role, and a range of PyTorch

**The problem.** Every machine installed PyTorch 2.13.0, matplotlib and pydicom, and the package had been tried with Python 3.11 alone.
A ledger member uses none of the three. A site that already had another PyTorch could not install the package beside it.

**The decision.** The package alone is a ledger member's, and takes 150 MB with all that it needs. The extras `trunk`, `operator` and
`hospital` each add to the one before. PyTorch 2.11 to 2.14 is accepted, and `constraints.txt` is the lock file.

## Extras

An extra for each library (`torch`, `plots`, `dicom`) would let a hospital without DICOM leave out one package. But then its IT would
have to know which command needs which library, and would find out at the end of a job. We only reasoned this through. A node checks
for all of its role's packages as it starts, without importing them. Any other command names the extra when an import fails.

## Which versions

Each row is a fresh environment on one AMD EPYC. The small job has two hospitals and 30 steps, and is verified and replayed.
The 270 tests are `tests/learning` and `tests/tasks/test_tasks.py`.

| Python | PyTorch | the small job | the 270 tests |
|---|---|---|---|
| 3.12.1 | 2.9.1 | trains; it was not replayed | 7 fail |
| 3.13.0 | 2.11.0 | passes | 1 fails, which compares bits that were recorded with 2.13.0 |
| 3.13.0 | 2.12.1 | passes | all pass |
| 3.12.1 | 2.13.0, PyPI's build for CUDA | passes | not run |
| 3.11.7 | 2.14.1 | passes | all pass |

We first accepted 2.9, because the small job trained. That was wrong. With 2.9.1 some random operations escape our keyed generator, so a
network that uses one would not replay, and a trunk with native kernels does not start. We did not try 2.10. The range has an upper end
because we call some private functions of PyTorch. To raise it, run those tests with the new version.

## Does the fingerprint guard the bits?

We ran an alliance on 2.13.0, and gave it nodes with another version: a new hospital, a hospital that was restarted with its disk and
without it, a restarted trunk server, and a replay. The ledger members had Python 3.13 and no PyTorch.

| the other node has | its fingerprint's digest | what happens |
|---|---|---|
| 2.11.0 | differs | It stops, and names the version to install. |
| 2.14.1 | is the same | It stops too. One step on four studies does not show that two versions agree on every shape. |
| 2.13.0 for CUDA, under Python 3.12 | is the same | It trains with the others, and either machine replays all 800 steps to the same bits. |

One case was not guarded: [a hospital that was restarted from a checkpoint](bugs.md#a-hospital-trained-on-after-its-pytorch-was-changed)
trained on under the other version. Our first trial missed that, because it restarted the hospital before its first checkpoint.

## The lock file

A full lock, with hashes of all packages, would also freeze `cryptography` and `aiohttp`, which a hospital must be free to update.
It would need one file for each role and each build of PyTorch too. So the file lists only the nine packages that compute weights,
decode scans or write digested bytes. It is a constraints file of pip's, and `make install` and the container use it.

## Two hand-written parts stay

**The writer of TensorBoard's files** has 65 lines. tensorboardX 2.6.5 offers two ways to replace it. The times are for one scalar,
in three runs of 5,000 on a busy machine, and a hospital writes one scalar for each step from its event loop.

| writer | time for a scalar | import | what stands in the way |
|---|---|---|---|
| ours | 7 µs | 3 ms | |
| `SummaryWriter` | 60 to 86 µs | 26 ms | One failed write ends its thread. Its queue then fills, and the next call blocks for ever, as we saw with a limit on the file's size. |
| `RecordWriter` | 272 to 328 µs | 21 ms | Each flush syncs the disk, so a slow disk would stall the event loop. Without flushes, a killed process loses its last points. |

We built the second (90f1342). It saved 20 lines for two more dependencies, and we took it out again. TensorBoard's own writer
[brings gRPC and a web server](console.md#at-a-hospital).

**The client for a proxy's CONNECT** has 30 lines, half of which are its error messages. python-socks 3.2.2 reads the proxy's answer with
a single `recv`. When a test proxy sent its answer in two parts, the second part was left in the tunnel in 10 of 10 trials, where it would
break the TLS handshake. The library also looks the proxy's name up on asyncio's shared threads, [which we avoid](kits.md).
`http.client` blocks, and aiohttp does not hand over the socket, so we did not try those.
