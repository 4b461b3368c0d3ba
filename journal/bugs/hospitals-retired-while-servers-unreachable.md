# Healthy hospitals were retired when it was the servers that could not be reached

**How it showed.** The servers' certificates expired together, and were renewed after more than `retire_after_s`. The
hospital had been up all the time. It was retired for good, and the job ended after 164 of 10,000 steps. An outage of the
data centre's uplink would have done the same.

**Cause.** The coordinator counted time whenever the ledger worked and it heard another server. Neither shows that a
hospital could connect.

**Fix.** Time counts only while the coordinator's certificate is valid and some hospital is connected. If none is, the
coordinator says so after `retire_after_s`, and names the command that retires one by hand. There is one exception.
Hospitals leave once they have filed their final parts, so from the first such part on, time counts without a witness.
All steps are saved by then, and the other hospitals' models would otherwise wait for ever. It now takes
[half of the hospitals](a-hospital-beside-the-servers-retired-the-rest.md) in both cases.

**Test.** The three tests in `tests/simulation/test_retiring.py` whose names begin with `test_nobody_is_retired`.

**Cost.** A job all of whose hospitals vanish during training now ends only with `retire`. `run` gives that command itself.
The servers still cannot tell an absent hospital from one whose own route to them is broken while another's works.
