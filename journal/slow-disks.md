# Large trunks on a busy disk

**The problem.** With a large trunk and cheap passes, healthy servers refused steps as `not-ready`: 63 in one run of ResNet-50, and most of
ViT-B/16's. [We had guessed](shared-sums.md#why-steps-are-refused-as-not-ready) that each server's own log waited behind its gradients.

**The decision.** A large file goes to the disk a chunk at a time, and only as many chunks are there as the disk writes in 0.1 s
(`storage/pacing.py`). A server whose log waits for its disk begins no step, but finishes those that it has. **That ends nearly all of these
refusals, and gains no speed.** A busy disk still makes leases expire, for the reason under [What binds now](#what-binds-now).

## Where the time went

`python -m benchmarks.networks vit-b16 --side 32 --batch 4 --measure cluster --warm-rounds 1 --seconds 20 --set disks.history_mib=13306`, and
`resnet50` with 15 s and 5400, on 32 quiet cores of an AMD EPYC whose model we did not record. All nodes shared one virtual disk of about 1 GB/s.
Both commits had throw-away timers in the servers, and ran in turn. The ViT ran once with each, and its first run was cut after 150 s.

| ViT-B/16 | before | after |
|---|---|---|
| seconds from the first saved step to the end | 95 | 74 |
| steps saved, and rounds closed | 34, 0 | 75, 2 |
| steps refused | 177, nearly all `not-ready` | 2 `not-ready`, 41 `lease-expired` |
| a write to the ledger in s: median, 90th percentile, longest | 1.0, 2.9, 5.3 | 0.6, 1.1, 1.6 |
| a write of a server's log, likewise | 0.2, 1.0, 2.6 | 0.3, 0.5, 0.8 |
| the longest write of one chunk, with any sync, in s | 15.1 | 3.3 |
| the longest stall of an event loop in s | 0.7 | 0.7 |
| seconds out of touch, summed over three servers: had not heard the ledger | 64.4 | 0 |
| the same: only its own log's write, or only a lag behind the coordinator | 0.8 | 0.2 |

**So the guess was half wrong.** Syncs did queue behind gradients, which went through the page cache and reached the disk whole, at their `fsync`.
But the syncs that mattered were etcd's. The servers heard nothing from the ledger for 2.5 s, and took themselves to be cut off.

| ResNet-50, three runs each | before | after |
|---|---|---|
| steps a second | 16.1, 19.6, 17.7 | **4.3**, 18.8, 19.2 |
| steps refused | 0, 0, 0 | **12** `lease-expired`, 0, 0 |
| the longest write to the ledger in s | 1.1, 0.4, 0.6 | 1.6, 0.1, 0.1 |
| gradients that were stored alone | 14, 9, 11 | 71, 11, 12 |
| MB written for a step | 58, 43, 51 | 184, 42, 51 |
| median staleness | 138, 136, 138 | 71, 124, 135 |

ResNet-50 had no `not-ready` refusal here with either commit. **We do not know what began the bad run, and cannot rule out the pacing.**
0.4.0 made 2.4 and 3.2 steps a second in earlier runs that were cut short. It has not run in turn with these, so four times its speed is still not shown.

## What each change gains by itself

**Pacing.** Nine threads wrote files of 340 MB beside one that synced 4 KiB, once for 3 s in each way, on a Zen 5 with AVX-512 at a load of 80.

| | MB/s | the small sync in ms: median, longest |
|---|---|---|
| through the page cache, with one `fsync` | 756 | 2, 510 |
| the same with `sync_file_range` after each chunk, which we chose | 1,279 | 44, 241 |
| `O_DIRECT`, after which a round would read each gradient from the disk | 1,022 | 40, 171 |
| `O_DIRECT` with 3 threads | 836 | 25, 107 |
| `O_DIRECT` with 24 threads and files of 100 MB | 866 | 126, 387 |

The wait grows with the chunks that are at the disk, so their number follows its speed. Our first rule added one after each quick write and took one away
after each slow one. In a model of a queue it swung between 1 and 7, so the number now comes from the last write's time and its place in the queue.
`Pacer` has not been timed apart from `write_out`, nor on a really slow disk.

**Finishing steps.** A step needs no write of its server's log, which yet dropped it after 2 s. In the simulator, three servers trained for 60 s with one seed.

| Every write of a server takes about | saved a second, before | after | refused, before | after |
|---|---|---|---|---|
| 1.2 s | 1.05 | 1.25 | 5 | 0 |
| 2.4 s | 0.45 | 0.67 | 21 | 0 |
| 4 s | 0.03 | 0.27 | 34 | 0 |
| 2 s, and the members' disks are 200 times as slow as usual | 0.48 | 0.70 | 17 | 3 |

With writes of 2.4 s or more, the servers still elect a coordinator about every two seconds.

## What binds now

**Steps that go alone keep a disk busy, and a busy disk makes steps go alone.** In the ViT's run, and in the bad one of ResNet-50, about four gradients were
stored alone for each group, and the disk was busy for nine tenths of the time. A lone gradient took up to 34 s and 14 s, where a lease may have 10 s.
We read the loop from `trunk/passes/groups.py`, and have not traced it. While one step waits to be stored alone, its hospital's later steps are not in turn for a
group, so each goes alone too at the middle of its lease. The ViT makes 0.6 steps a second, with 24 cores idle.

Those two runs also read 300 MB a second from the disk, where good runs read 4 to 38. A gradient that is over 5 s old is dropped from the page cache before it is read.

In the good runs of ResNet-50, rounds bind. Applying a round takes nearly all of its 2.2 s, rounds have their largest size, and the disk is idle half of the time.

## Accuracy at the bound on staleness

Rounds that bind hold the staleness near its bound of six rounds. We ran `python -m benchmarks.finetuning pneumoniamnist.npz resnet --batch 4 --group-steps 4
--seeds 1 2 3 4 5`, and `dino`, with `round_ticks` changed from 2 to 40. That job is shorter, so its staleness stops at about 38 steps.

| Mean AUROC on the test split | median staleness | seed 1 | 2 | 3 | 4 | 5 | mean |
|---|---|---|---|---|---|---|---|
| ResNet-18 | 12 | 0.970 | 0.960 | 0.955 | 0.972 | 0.964 | 0.964 |
| ResNet-18 at the bound | 38 | 0.966 | 0.970 | 0.961 | 0.972 | 0.966 | 0.967 |
| DINOv2, [measured earlier](shared-sums.md#accuracy) | 12 | 0.956 | 0.958 | 0.964 | 0.951 | 0.945 | 0.955 |
| DINOv2 at the bound | 38 | 0.952 | 0.954 | 0.956 | 0.955 | 0.950 | 0.953 |

The differences are smaller than those between seeds. No job has been scored at a staleness of 146 steps itself.

## What is left

- Break the loop of lone steps. A voted step should keep waiting for a group while its earlier steps are all voted and at the same server.
- Let a large gradient count as new for longer (`_NEW_S` in `storage/blobs.py`), so that a late round reads it from the page cache.
- Run ResNet-50 more often with and without pacing, to see whether pacing makes the bad run likelier. Then run both networks in turn with 0.4.0.
- Deleting a round's gradients took up to 8 s on a file system with `discard`. Freeing large buffers stalled event loops for up to 0.7 s.
- Neither change has met the tests with faults on real processes, `make promises` or the mutants.
