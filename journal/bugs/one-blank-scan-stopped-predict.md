# One scan that gave NaN made `predict` score nothing

**Found by.** An independent test of the clients.

**How it showed.** A network standardised each picture, and one of six files was all black. `predict` scored none, named none, and blamed the snapshot.
An exported model did the same.

**Cause.** A result that was not finite ended the command, whichever rows it was in.

**Fix.** Such a row is that scan's problem, as an unreadable file is. A server refuses a whole batch, so its scans then go one by one. That also covers a head that
gives NaN, which was written out as a prediction. `evaluate` still refuses, since figures without some studies would mislead. For an exported model it names
the studies, and otherwise it says that `predict` names them.

**Test.** `tests/evaluation/test_scans_that_give_nan.py`.

**Cost.** A batch with such a scan is sent once more.
