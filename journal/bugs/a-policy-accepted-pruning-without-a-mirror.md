# A hospital's policy accepted pruning without a mirror

**How it showed.** A check of [the consent to pruning](prune-did-not-ask-a-hospital-without-a-mirror.md) looked at
submitted jobs. With `answer_automatically`, a hospital without a mirror approved a job that had `disks.prune_unmirrored`,
although nobody there had seen that key. And `prune` told a hospital to edit a job file that `serve` writes anew.

**Cause.** The consent is a key in the hospital's own job file, but a submitted job's file is the operator's.

**Fix.** Such a job waits for a person, to whom `jobs` shows the risk. `prune` says that a submitted job needs a mirror.

**Test.** `test_only_a_person_accepts_pruning_without_a_mirror` in `tests/installation/test_consent.py`.

**Cost.** None.
