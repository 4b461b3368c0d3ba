# Open: one late step costs a small hospital eight turns

**Who found it.** An independent test of overload. Nothing is lost.

**How it shows.** Where hospitals queue for grants, a small hospital that saves a step every 2.4 s had gaps of 14 to 17 s after one step that was 0.5 s late. With 400 hospitals and no
fault, 266 had a gap of over 5 s.

**Cause.** `protocol/timetable.py` counts a hospital's last pass as up to eight turns, and only its next pass can clear that. The turns stretch its deadline as well as its rank.

**Why it is open.** To go by the hospital's best lag gave gaps of about 1 s in the finder's trial, but favours a hospital that has turned slow for good. The fix is a deadline in seconds for every hospital, in place of
the spacings and turns. That belongs with the work on speed.

**Test.** `test_one_late_step_leaves_a_small_site_no_long_gap`, which is expected to fail.
