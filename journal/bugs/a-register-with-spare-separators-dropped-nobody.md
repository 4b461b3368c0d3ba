# A register with spare separators dropped only some of its patients

**How it showed.** An independent test of hospitals' studies gave `drop --list --anyway` lines such as `099995;`. The command missed them, and allowed
the deletion.

**Cause.** A whole line was taken for an ID.

**Fix.** Spare separators are removed, and a line with two cells is refused. With `--anyway`, the command says how many IDs have no study.

**Test.** `test_a_register_may_have_spare_separators_but_no_second_column` in `tests/scans/test_drop_command.py`.

**Cost.** An ID that contains a separator needs quotation marks.
