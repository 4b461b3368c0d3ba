# Replicating each step's gradient, or only the sums

**The problem.** A step's trunk gradient goes to two more servers and three disks, and is deleted a second
later, once it has been added into its round's sum. Why not replicate only the sum?

**The decision.** We built both, and kept a copy of each gradient (9e9f30f). Sums alone save a twentieth
of the processor time, but let one server's restart hold up everyone.

## Both, side by side

In 57f21ec a gradient stays on the server that made it, and a hospital is told of a saved step only once
its round has closed. 9e9f30f is the same code with three copies.
`python -m benchmarks splitledger --steps 2400`, 40 hospitals and 16 servers on 32 cores, two runs each:

| | sums only | each gradient |
|---|---|---|
| steps a second, in the middle of the job | 58.8, 62.4 | 56.3, 66.2 |
| processor time a step, ms | 388, 372 | 421, 401 |
| of that, replication (the hospital's record included) | 13.4, 13.2 | 35.6, 35.0 |
| and rounds | 9.4, 9.8 | 6.9, 7.3 |
| from submission to outcome, median | 1.9 s, 1.8 s | 1.9 s, 1.7 s |
| staleness, median | 56, 56 | 90, 85 |

Sums alone save a twentieth of the processor time, and gained no speed that two runs can show. We had not
expected the lower staleness: steps in flight now spend part of their time waiting for their round, and
so fewer are being computed at once.

## Why each gradient

With sums alone, a step in the log rests on one disk until its round closes. If that server so much as
restarts, no round can close, and no hospital hears of any step until it is back. If its disk is lost, the
hospital must compute the step again, and may itself be gone. The log would need a way to unsave a step,
which 57f21ec does not have. A twentieth does not pay for that. The saving grows with the trunk's weights
for each unit of arithmetic, so a trunk of large linear layers may deserve another look.

## What a copy costs

Writing 1.15 MB durably and dropping it later, on ext4: processor time in a loop of 200, twice. Rows
without a commit were only timed.

| | ms |
|---|---|
| a new file, renamed, its folder synced, unlinked later (2636a40) | 0.96, 0.82 |
| the same with `O_DIRECT` | 0.54, 0.48 |
| an old file written over, renamed, its folder synced (chosen, 01eda89) | 0.47, 0.50 |
| that with `O_DIRECT` | 0.35, 0.39 |
| a fixed slot, `O_DIRECT`, one `fdatasync` | 0.18, 0.15 |
| its BLAKE3 digest, for comparison | 0.20, 0.26 |

Slots are cheapest, but need a format of their own, which `verify` would have to learn. Writing over old
files gets half of the gain, and a blob is still a plain file named by its digest. We had taken the disk
for the main cost. It is the two transfers. We have since moved to [slots](slots.md).
