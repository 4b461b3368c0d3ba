# One hospital beside the servers was enough to have all the others retired

**How it showed.** The servers' uplink was down for longer than `retire_after_s`, and one hospital was on their side of
it. All the other hospitals were retired for good. So they were if that hospital stored its final part meanwhile.

**Cause.** [Any one hospital](hospitals-retired-while-servers-unreachable.md) was taken as proof that the servers could
be reached.

**Fix.** An absence counts only while at least half of the hospitals that are not retired are connected, or have stored
their final parts.

**Test.** `tests/simulation/test_retiring.py`, `test_nobody_is_retired_on_the_word_of_a_hospital_beside_the_servers`.

**Cost.** If most hospitals vanish, the job ends only with `retire`, which the coordinator asks for. If half of the
hospitals are beside the servers, as one of two may be, the servers see exactly what they would see if the others had
vanished. No rule can tell those two cases apart, and the others are retired as `retire_after_s` promises.
