# A hospital that had withdrawn from a job was never renewed

**How it showed.** An independent test of the operator's tools found it. After `decline`, `certificate renew` said that
the hospital had been retired.

**Cause.** A job's log records a withdrawal as a retirement.

**Fix.** A site that stays away is renewed, unless the queue had heard of its retirement before. So a retired hospital
gains nothing by declining. `Retirements` leaves out the sites that only stay away.

**Test.** `test_a_withdrawal_is_no_retirement_and_undoes_none` in `tests/alliance/test_renewal_rules.py`.

**Cost.** None.
