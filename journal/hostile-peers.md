# Hostile peers

**The problem.** At first the code took a peer to be slow, dead or right. But a hospital may be in hostile
hands, and send enormous gradients, take a server's memory and send nothing, flood it, or send malformed
messages.

**The decision.** A step whose gradient is far larger than the median site's counts for next to nothing,
and no site gets more than a share of anything (4beec98, 26c258d). Messages and records are fuzzed
(8bc6404). [The threat model](../docs/explanation/privacy.md#a-hostile-hospital) has the limits.

## Enormous gradients

Non-finite ones were refused already, but a norm of 10¹⁸ was accepted. The plan was to clip at a fixed
norm. Honest norms are too varied for a tight one: on the synthetic studies their median was 0.14 to
0.29 over a short run, and 0.5 to 0.8 with `label_epsilon = 1`, with a largest of 4.6; a user's network
may be anywhere.

So `Save` names the norm, and the log's reader weighs the step by it, as it does by staleness. No
gradient is changed, and replay needs nothing new. The bound follows the median *site*, not the median
step, or the fastest site would set it.

`python -m benchmarks.poison JOB --scale S --rule R` plays each rule. At 8e1fe2c, with
examples/pneumonia.toml at 4 epochs. The largest of 8 sites, a quarter of all steps, sends noise. Mean
AUROC of the other seven, one run each:

| noise, as a multiple of the true gradient | no rule | fixed bound of 100 | **8 × the median site** |
|---|---|---|---|
| honest | 0.934 | | 0.934 |
| 5 | 0.928 | | 0.928 |
| 30 | 0.925 | 0.925 | 0.926 |
| 10⁶ | 0.749 | 0.927 | 0.935 |

We expected noise at 30 times to do real harm, and the fixed bound to fail. Neither happened: Muon
takes a step of the same length whatever it is given, and the task is easy. The median's gain over a
fixed bound is thus small here; it is kept because it needs no number that suits the network.

It does not quite leave honest training alone. With nobody hostile it weighed down 1 step of 592, which
moved the AUROC by 0.00001. Beside an attacker it weighed down none of 444 honest steps.

## A low score that was not the attacker's doing

`tests/boundary/test_hostile.py` once gave an honest site an AUROC of 0.83, against a bound of 0.9. Sixteen
runs with nobody hostile had given 0.901 at least, so the poisoner was suspected. We doubled the job (8ea3d0a)
and raised the bound to 0.99 (796e4e7), and only later looked for the cause. **The job was too short for its
staleness.**

We played the old job (`studies = [1024, 1024, 1024, 640, 32]`, 117 steps) again at 667b29d, on six cores of a
busy machine, and in `benchmarks/poison.py`'s simulation, without the flooder. Each run has new secrets, and so
other first weights for the bottoms and another order of studies. Simulated rows share their 24 sets of secrets.
A run's score is that of the worst of the three honest sites:

| | job | hostile sites | median staleness | runs | at 0.9 or less | lowest |
|---|---|---|---|---|---|---|
| real processes | old | yes | 9 to 17 | 11 | 2 | 0.781 |
| | old | no | 15 to 18 | 8 | 6 | 0.756 |
| | old, `in_flight = 1` | no | 3 to 4 | 8 | 0 | 1.000 |
| | **doubled** | yes | 12 to 18 | 8 | 0 | 1.000 |
| simulated | old | yes / no | 19 | 24 each | 5 / 7 | 0.813 / 0.767 |
| | old | yes / no | 13.5 | 24 each | 0 / 0 | 1.000 / 0.997 |
| | old | yes / no | 3 | 24 each | 0 / 0 | 1.000 / 1.000 |
| | **doubled** | yes | 20 | 24 | 0 | 1.000 |

So low scores come with nobody hostile, and go when steps are fresh or the job is longer. The loss stays near
that of a guess until the network finds the stripes, and stale steps put that off. With one set of secrets it
was below 0.6 in the third tenth of the job at a staleness of 3, in the fifth at 14, and reached 0.60 only in the
last at 18, when the rates had fallen to almost nothing. Both the staleness and the secrets differ from run to
run, which is why the failure came and went. A real run that scored 0.814 passed `verify` and replayed to the
same bits. The run that first failed was not examined, so its own staleness is unknown.

Wrong guesses: that the poisoner's steps, which count for nothing, starve the trunk (the table shows no harm),
and that scoring differs from training (the scores were the same in both modes).

To see it, put the test's `stripes.npz` in a job with `seed = 2`, two servers and the first four sites.
`python benchmarks/staleness.py JOB --pass-ticks 8 --round-ticks 3` gives a worst AUROC of 0.78, and
`--pass-ticks 4 --round-ticks 2` gives 1.0. Seeds 1, 3, 4 and 5 give 0.93, 1.0, 1.0 and 1.0 for the first.

## Taking room and sending nothing

A server rations both its memory and its *slots*, the passes that it works on at once: see
[room](room.md). We first gave each site at most half of a server's memory, and thought that enough. On a
real cluster with a flooding site the others did finish, on a machine too busy to tell what it cost them.
The simulator could tell. A site borrows 16 passes at each server, ticks, and hangs up after a while.
Seconds for the other three to save 300 steps, 7.7 without it
(`pytest -s tests/boundary/test_squatting.py`, at 26c258d and with its rules taken out):

| it holds each pass for | no share | half of the bytes (4beec98) | **and half of the slots** |
|---|---|---|---|
| 0.3 s | over 600 | over 600 | 9.2 |
| 0.9 s | over 600 | over 600 | 9.3 |
| 9 s | 13.2 | 8.6 | 7.8 |

The brief squatter is the dangerous one. A pass counts against the slots for its first second, and the
site with the most work left gets in most easily, which one that never trains soon is. Now one site
counts against the others for half of the slots at most, and can be overtaken in the queue.

## Floods

A site over its rate is kept waiting, not refused: a refusal closes the connection, and the next
handshake costs the server more than the request did. `Propose` was not the only way to write to the
ledger. So were a failed `Ask`, a `Follow` from a position in the future, and any message from a
hospital that is not admitted. All four draw on one allowance.

Denormal activations or gradients, which slow some processors a hundredfold, made no difference to a
pass on ours (30 to 33 ms either way), so nothing is done about them.

## Fuzzing

Spoilt frames sent cold rarely get past a conversation's first message. So real hospitals talk to a
real server, and a share of what each says is spoilt on its way into TLS. Most spoilt frames end their
connection, and a frame costs some 10 ms for that; this is why only a tenth of the cases are frames.

| found | mend |
|---|---|
| One frame of 3 KB from any hospital **stopped any server**: msgspec skips an unknown field by recursion, and `RecursionError` was not caught. In a log entry, it would have depended on each reader's stack. | Unknown fields are errors (8bc6404). |
| `Failure("non-finite")` in answer to a `Propose` stopped a hospital with a traceback. | It counts only in a pass (7f9ef1b). |

Facts that no log could hold, and a list of servers without end, were found by reading the code,
not by the fuzzer. The second bug was missed by the first 18,000 frames, as a valid
`Failure` was seldom drawn. One now is in 6% of them.

After both mends, `python -m tests.fuzzing --cases 1000000 --jobs 8` at 8d29313 took 513 s. Nothing
failed, and no process took more than 116 MiB. The nodes train hashes there, so PyTorch is not fuzzed.

| frames to a server | to a hospital | log entries | SQLite files | blobs | memos | egress records |
|---|---|---|---|---|---|---|
| 57,691 | 44,627 | 500,000 | 100,000 | 50,000 | 100,000 | 150,000 |
