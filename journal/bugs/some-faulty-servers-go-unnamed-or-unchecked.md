# Some faulty servers go unnamed or unchecked (open)

**How it showed.** The work on [second opinions](../second-opinions.md) and on [one wrong server](../one-wrong-server.md) left the first two. The simulator
found the third, with seed 707503113 on commit efdece05: it retired one of two servers, and the other then flipped a bit.

| What happens | Cause | Test in `tests/simulation/` |
|---|---|---|
| `status` does not name a server that errs only in forward passes. The hospital uses none of its results, and logs its name. | `status` reads the log, and a hospital's verdict is not in it. | `test_the_log_names_a_server_that_errs_only_in_forward_passes` in `test_second_opinions.py` |
| Nor does it name one that only spoils payloads, as their receipts show. Those steps are refused. | A false receipt outvotes nobody, or a hostile hospital could remove every server. | `test_the_log_names_a_server_that_keeps_spoiling_payloads` in `test_one_wrong_server.py` |
| A job's only sound server files a wrong part of a snapshot, after one flipped bit. `status` does say that the job is unchecked. | `PartChecks.confirmed` has nobody to ask, and makes the part once. | `test_the_only_server_files_no_part_that_it_has_spoilt_once` in `test_one_wrong_server.py` |

**Fix.** None yet, and the three tests are expected to fail. A lone server could make its part twice, as it does a pass that settles. That would catch a
slip, but not a lasting fault.
