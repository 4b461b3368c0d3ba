# A finished hospital gave up telling of its new mirror

**How it showed.** A tester of the fix for [late waivers](a-late-waiver-speaks-for-a-new-mirror.md) found it. A finished
hospital was started with a new mirror that could not be written, while its link was down. It exited with 0, `prune`
trusted the old mirror, and the loss of the state disk then lost the model.

**Cause.** The hospital gave up its `Join` after 8 s, without a word.

**Fix.** While its mirror lacks a part, a finished hospital waits until the log has its `Join`, and says what it waits
for.

**Test.** `tests/simulation/test_mirror_losses.py`:
`test_a_finished_hospital_tells_of_a_failing_mirror_however_long_that_takes`.

**Cost.** Such a hospital does not exit while no server answers.

**What is left.** If such a hospital is stopped before any server answers, the log keeps the old waiver. The servers
cannot tell that from a hospital that is merely off and has a sound mirror, as they have heard the same from both. Only a
fresh word from every hospital before each pruning would close this, and a hospital under `start` has exited by then. We
reasoned this through, and did not try it.
