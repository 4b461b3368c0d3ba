# What became of the known bugs of 0.3.0

The journal, the docs and the tests of release 0.3.0 already knew or suspected these faults.

## Losses

| Fault | Outcome |
|---|---|
| A destroyed zone broke a promise once | [Not reproduced](../promises.md) with its seed |
| A retired hospital cannot rebuild | [Fixed](a-retired-hospital-was-not-helped.md) |
| A bootstrap may miss a commit | [Fixed](a-bootstrap-rested-on-a-member-that-had-left.md) |
| A mirror on the state disk counts | [Fixed](a-mirror-on-the-state-disk-counted.md) |
| A waiver outlives its mirror | [Fixed](a-waiver-outlived-its-mirror.md) for a hospital that runs |
| A job is whole although a copy has rotted | [Fixed](whole-rested-on-an-old-reading.md) |
| Earlier epochs' scores are lost | [Fixed](final-scores-had-one-copy.md) |
| Nothing is taken back without a root page | [Fixed](records-that-could-not-be-taken-back.md) |

## Wrong answers

| Fault | Outcome |
|---|---|
| Offsets on probabilities | [Fixed](offsets-wrecked-probabilities.md) |
| An unread study counts as healthy | [Fixed](an-unread-study-counted-as-healthy.md) |
| Two spellings are two patients | [Fixed](two-spellings-parted-a-patient.md) |
| Extreme pixels blank a picture | [Fixed](one-pixel-blanked-a-picture.md) |
| One file is two studies | [Fixed](one-file-was-two-studies.md) |
| CT is stretched | [Fixed](unsigned-ct-was-stretched.md) |
| Other random constants with `[start]` | [Fixed](submit-trusted-another-pytorchs-draws.md) |
| A stored job keeps wrong answers | [Open in part](stored-models-keep-three-faults.md) |
| A held-out study trained the start | [Open](start-scored-on-trained-patients.md), as nothing links the two studies |
| Settling does not always cure a drift | [Measured again](../settling.md), and a limit: in two of 14 cases, one seed's loss still grows about 1.4 times. A constant cannot undo all of a segmentation's drift, and 32 studies cannot fix one exactly. The scores that are reported are true of the settled model. |
| Offsets hardly work at ε = 1 | [Not reproduced](../settling.md) |
| An export ties its surest scores | [Open](an-exported-model-tied-its-surest-scores.md) |
| An export forgets a branch on the batch's size | Fixed |
| `evaluate` and `held-out` trust old records | [Fixed](a-blank-kit-ignored-its-mirror.md) wherever a record is left |
| A step is saved after its lease | [Open](lease-stood-still-in-a-suspended-machine.md) |
| One machine counts as two | [Cannot happen with unedited kits](tried-and-not-found.md) |
| Lost records are blamed on the studies | [Fixed](lost-records-were-blamed-on-the-studies.md) |
| A removed job is blamed on the servers | [Fixed](a-removed-job-was-blamed-on-the-servers.md) |
| Three small false reports | [Fixed](a-server-judged-a-job-without-its-log.md) for `jobs`. The console's advice now names a rebuild too. The unreachable member that says `voting` was not tried again. |

## Privacy and hostile parties

| Fault | Outcome |
|---|---|
| A liar hides a withdrawal | [Open](a-liar-hides-a-withdrawal.md) |
| A liar misleads a server | [Open](a-liar-misleads-a-server-that-catches-up.md) |
| A stolen server key does lasting harm | A [stated limit](../../docs/explanation/privacy.md), unchanged |
| A revoked server writes for 20 s more | A [stated limit](../../docs/explanation/privacy.md), unchanged |
| A revoked operator gives orders | [Fixed](revoked-operator-stops-a-run.md), unless three members have missed the revocation |
| `revoke` from an old backup misses a certificate | [Fixed](revoke-from-an-old-backup-revoked-nothing.md) for any that a server has seen |
| A shared score tells a label | [Stays](../what-privacy-leaves-open.md) |
| `train` runs a planted file | [Fixed](train-ran-a-file-of-the-kit.md) |
| The operator's node file replaces the policy | Fixed, whether the policy is [lost](the-operator-wrote-the-policy.md) or [planted](the-operators-node-file-brought-its-policy.md) |
| A late hostile hospital moves the trunk | A [stated limit](../../docs/explanation/privacy.md), unchanged, and not measured |
| Reconstruction and poisoning | A [stated limit](../../docs/explanation/privacy.md), unchanged |

## Hangs and crashes

| Fault | Outcome |
|---|---|
| Slow disks stop the ledger | [Fixed](slow-disks-stopped-the-ledger.md) |
| A node stopped once in `side-by-side` | [Not reproduced](../promises.md) with its seed |
| Two groups of servers close no round | [Fixed](split-servers-close-no-round.md) |
| Closed jobs keep each other shut | [Fixed](closed-jobs-were-closed-before-they-opened.md) |
| A full server holds up closed jobs | [Fixed](a-bad-disk-held-up-closed-jobs.md) |
| A member missed the first job's removal | [Fixed](a-member-missed-the-first-jobs-removal.md) |
| Snapshots took minutes under overload | [No cause but the load was found](tried-and-not-found.md), by reading. The seeds were not played again. |
| `drain` did not return | [Not reproduced](tried-and-not-found.md) |
| Two members of a zone wait for the fourth | Meant, for safety |
| A cancelled job did not close | [Cannot happen](tried-and-not-found.md) |
| A job stays waiting after a restore | Not reproduced. [A relative](a-job-of-the-lost-time-blocked-the-queue.md) is fixed. |
| Elections without end | [Does not happen](../detours.md) |
| The coordinator's `KeyError` | Was fixed in 0.3.0 |
| `run` hung once, and a hospital once saved nothing for 150 s | Neither was reproduced. [The likely cause of the hang](relay-outrun-by-retries.md) is gone, and [three repeats of the stall](tried-and-not-found.md) held. We ran nothing more. |
| A sector that never reads holds a node up | [Fixed](records-that-could-not-be-taken-back.md), also [in a mirror](an-unreadable-snapshot-held-a-hospital-up.md), unless it has the last copy of the weights |
| A container runs out of memory at every start | [Fixed](records-that-could-not-be-taken-back.md) |
| A slow job loses every turn | [Fixed](a-slow-job-lost-every-turn.md) |
| A job passes its checks and then stops | [Fixed](two-threads-read-one-dataset.md) in part |

## Other promises

| Fault | Outcome |
|---|---|
| A mended hospital fails its job | [Fixed](a-mended-hospital-fails-a-paused-job.md) |
| A running hospital is retired | [Fixed](a-running-hospital-was-retired-as-absent.md) |
| A thin link at the leader | [Shortened from 12 s to 5.4 s](a-thin-link-at-the-leader.md) |
| Thin links at servers | [Fixed](a-thin-zone-was-found-late.md), as far as the simulator shows |
| Limits of time broke under overload | They broke again under overload, and [all held](../promises.md) in 0.4.0 at loads of up to 33 on 32 cores |
| A proxy that queues | [Fixed](a-proxy-that-queues.md) |
| Slow hospitals add up with one or two steps | [Open](slow-hospitals-add-up-at-servers-of-one-room.md) |
| They add up with nine steps | [Fixed](slow-downloads-crowd-out-the-workspaces.md) |
| Gaps of 5.5 s on separate machines | Not measured again, for want of separate machines. Both came before [the rules for slow nodes](../slow-nodes.md). The calm one fits [a thin link at two servers](a-thin-zone-was-found-late.md). |
| A lone server starves slow hospitals | [Open](the-last-server-of-one-step-starves-slow-sites.md) |
| A slow hospital misses its turns | [Fixed](a-slow-site-avoided-its-only-server.md) |
| An older copy stops the newer | [Fixed](an-older-copy-stopped-the-newer.md) |
| A server exceeds its memory | [Open in part](a-full-disk-costs-memory.md) |
| A restart grows with the snapshots | [Fixed](a-restart-grows-with-the-snapshots.md) |
| A retired hospital cannot `replay` | [Fixed](a-retired-hospital-was-not-helped.md). So is [the bound on a feed](server-exhausted-verify.md). |
| Some slow nodes are not named | [Fixed in part](some-slow-servers-were-not-named.md), and such a server still costs speed for some seconds |
| An election without a fault under ViT | Never traced, and [three later runs](../large-trunks.md) had none. The run with [the gap of 33 s](../busy-cores.md) had no election and no refused step. We ran nothing more. |
| Two members lose a request as they change IDs | Reproduced, and [fixed](etcd-dropped-a-change-of-members.md) |
| No clear error beyond the fault model | [Fixed](a-run-waited-for-a-lost-log.md) for the servers. The members' case is a [stated limit](../../docs/explanation/ledger.md). |
| A waiting hospital logs errors | [Fixed](a-waiting-hospital-logged-errors.md) |
| Small faults of messages | [Fixed](status-knew-no-releases-between-jobs.md) |
| The targets for speed | [Missed](../missed-targets.md), and not worked on |

## Promises and tests that were eased

| Fault | Outcome |
|---|---|
| The README hid the last audit's failures | It now says so. |
| Two broken promises were filed as limits | One is fixed, and the other is a known issue. |
| Pruning was the default | [Fixed](a-passing-full-disk-pruned-every-server.md) |
| Three known issues were deleted too soon | Two are fixed, and the lone server is listed again. |
| The tests of slow sites had few seeds | Restored, as drills |
| Two scenarios were made easier | [Restored](../promises.md) |
| The promises on stalled hospitals had exceptions | L1 and L20 have their full wording again, and name their open bugs. The checker still allows L1 gaps of 5 s. The lying server is [a bug of its own](a-liar-hides-a-withdrawal.md). |
| Three checks were changed after they failed | The changes stay. Seeds 500014071 and 1000000776 pass. The drill `queue-1` has not been played again. |
| The drill of upgrades leaves out a hospital's own restart | Meant, as a hospital that is down is not healthy. [The time until it is stopped counts.](../upgrades.md) |
| The seeds missed two planted bugs | Each has its own test, in `test_scribe.py` and `test_window.py`. The simulator still has no hand-over in Raft and no real mounts. |
| The promises on thefts | A falsely finished job goes on by itself again. The operator must still undo a thief's other notices. |
| The check that one model's bottom gets no gradient leaves out handshakes | Sound. Only the count of a link's bytes has that allowance. `test_an_operator_exports_the_whole_model_without_any_hospital` demands that every saved step has exactly 0 bytes of gradient. |
| The test of stopping early lets the last epoch be the best | Sound. Training goes on while epochs are scored, as the guide says, so the last epoch can win. The test still demands that the patience was spent before the stop, and `tests/protocol/test_epochs.py` checks the rule exactly. |
| The weights equal plain PyTorch's only with splitledger's convolutions | That is true of the last bits. `tests/learning/test_as_plain_pytorch.py` now compares with a process that never imports splitledger, to within 0.2% of each weight's movement. No processor but AMD's was at hand, which is [a stated limit](../../docs/reference/known-issues.md). |
| Much was not checked on the release | The folders of 0.3.0 are stored. The drills and mutants have run only in part. |
