# `recover` cut off saved steps, and reported success

**How it showed.** The servers had lost their logs, or set them aside. `recover` said "The ledger is recovered, with 0
saved steps". That cut is final.

**Cause.** It began the new ledger at the end of the longest log, and compared that with nothing.

**Fix.** Each server reports how much of the log is known to have been stored: by itself, according to a note beside its
credentials, or by others, according to the ledger's trimmed position. `recover` refuses to cut below that, or below the
start of the present generation, unless it is given `--accept-loss-after POSITION`. It checks before it declares
anything, and again before it cuts.

**Test.** `tests/ledger/test_recovery_rules.py::test_what_had_been_stored_is_cut_off_only_by_name`, and
`tests/ledger/test_recover.py::test_no_recovery_hides_that_every_disk_has_been_lost`.

The script that first showed the bug, `recover_drops_steps`, emptied one server's disk and flipped a bit in an index of the
other's log. [A later fix](hospital-name-overwrites-records.md) has made that set-up impossible, as it renamed the index
that the script looks for. The tests above replace the script, together with
`tests/ledger/test_recover.py::test_a_server_takes_its_log_back_from_records_whose_index_is_damaged`. We also ran the script
with the new name, on f52a2bc. The server [took its log back](damaged-records-not-taken-back.md) with all 20 saved steps, and
`recover` had nothing to do.

**Cost.** `Status` has the new field `once_stored`, and a server writes the file `stored-RUN-GENERATION` every 5 s.
After a stray compaction of entries that no server had read, the operator now needs the option too, as nothing tells
that case from a loss.
