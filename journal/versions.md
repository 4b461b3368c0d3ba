# Versions for stored runs

**The problem.** A run could be opened only by the very release that began it. With `PROTOCOL = 15`, `evaluate` and
`export` failed on a run of 90df1a5. With one new key that had a default, `verify` failed too, because a job's identity spelt
out every default.

**The decision.** The wire, the log's rules and the arithmetic each have a number. A job carries the last two in
`[versions]`, and they are part of its identity, which the log's first entry records. The identity leaves out any later key
while that has its default. [CONTRIBUTING.md](../CONTRIBUTING.md#versions-and-formats) has the rules, and `tests/stored`
holds every commit to folders that 90df1a5 wrote.

**Options,** all reasoned through and not built.

| we chose | over | because |
|---|---|---|
| versions in the job | new fields of `Begin` | A hospital needs them before it has heard of any log, to read its studies. And all code that differs is handed the job already. |
| reading files is part of the arithmetic | a fourth number for the readers | A mended reader changes the weights just as a mended optimiser does, and an old model must go on seeing scans as it learned them. |
| a new kind of entry raises only the wire | raising the rules | A running job of 0.2.0 must be able to take zones. No node of an older wire can be in the run to read the entry differently. |
| the launcher's logbook names a run's versions | a file of their own | A user's own `job.toml` may lie in the run's folder, and `run` never writes to that. The logbook has the identity already, also in folders of 0.2.0. |
| a new run always takes the newest | obeying the job file | A job file that was copied from an old run would bring back that release's wrong answers. |

**What it costs.** Each mended rule leaves its old form in the code, behind one test. A state folder of release 0.1 in a
newer kit is no longer refused by name, since only the job file's format is checked.
