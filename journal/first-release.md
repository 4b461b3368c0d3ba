# Refusing what release 0.1 has left

**The problem.** Release 0.1 wrote its name only in its log, and its other files look like ours. A hospital's `owner` file is
the same to the byte, so a hospital in its old kit would have taken a state folder of 0.1 for its own. A trunk server would have
moved its folder aside as a stranger's.

**The decision.** `config/first_release.py` recognises those folders before anything is opened for writing (ba867d2). It is
asked wherever a node file, a kit or a run's folder is read, so no command needs a check of its own.

| what | how it is known |
|---|---|
| a run's folder, or a kit | Its `job.toml` has `added_servers`, so a command wrote it, but has no `[timing]`. |
| a hospital's state | It has the file `memo`. |
| a ledger member's state | The name of its etcd's folder has no generation. |
| a trunk server's state | It has no `owner` file, and its records hold the words "splitledger 0.1.0". |

We made a real run and real kits with 0.1 (d777db3), and gave them to the commands in 131 ways. Each ended with status 2 and
named the release, and no file's content or time changed.

**Options that lost.**

- A release mark in every folder, and refusing any without it. An empty disk, a damaged mark and a node file that was
  written by hand have none either, and a node must start on those.
- Reading the log's first entry. A hospital's kit has no log, and SQLite writes beside a database when it opens one.
