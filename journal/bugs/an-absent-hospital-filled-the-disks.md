# One absent hospital filled the servers' disks, and so stopped all the others

**How it showed.** A review of the promises found it in the runbook, where it stood as a limit. A job with `disks.history_mib` is let in because its pruned history fits.
One hospital then goes away. Nothing more is pruned, the disks fill, and training stops everywhere.

**Cause.** The log kept one number, the oldest version that anybody may need. Everything after that version stayed.

**Fix.** A hospital can only need the versions that its own saved steps have read. The log now keeps the newest of those too. A new entry, `PruneAround`, prunes all
but the stretch between the two numbers of each hospital. The state machine works that stretch out itself, so no server's opinion can cost a model. A server proposes
the entry once a hospital has saved no step for 20 s, and holds back three quarters of the limit. That time doubles whenever pruning overtakes a step of a hospital that is only slow.

| Other option | Why it lost |
|---|---|
| Prune past the hospital after a time | Its last steps are in no mirror, so a lost disk would cost its model. |
| The coordinator names the stretch | One server's mistake could not be undone. |

**Test.** `test_an_absent_hospital_fills_no_disk_and_keeps_its_model` in `tests/simulation/test_room_for_history.py`, and
`test_only_what_a_hospital_may_need_is_spared` in `tests/protocol/test_pruning.py`.

**Cost.** A new kind of entry. In a job of an earlier release, a hospital that was already absent at the upgrade keeps all history up to the upgrade.
The operator's `prune` was [mended later](prune-needed-every-hospital.md).
