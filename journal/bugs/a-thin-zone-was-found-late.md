# Servers on thin links were found late, and a healthy coordinator was blamed

**Who found it.** The strikes on real processes, whose logs we now kept.

**How it showed.** With links of 1 Mbit/s in the coordinator's zone, the speed fell a second time some seconds after the election.
The thin servers were named only after 8 to 18 s. Once the new, healthy coordinator called itself slow, and was replaced.

**Cause.** There were three. The coordinator sends versions to both thin servers, and so had slow transfers with two others. A
suspected server's replica is given up after 0.1 s, and that counted as a quick transfer. And a new coordinator gathered no doubt
about a server that it had never heard.

**Fix.** A server whose transfers are mostly quick is not blamed for the slow ones. A transfer that is given up early repeats what
the last one showed. Doubt grows about any server that the others' transfers name.

**What is left.** We have not shown that a thin zone now leaves 80% of the speed. Before the fixes, three strikes of 22 s had gaps of
3.2 to 4.8 s and kept 78% to 94%, at a load of 53. After the first two fixes, five strikes had gaps of 3.2 to 4.7 s and kept 71% to 109%,
at a load of 178. No healthy server was blamed in those, but the second thin server was still named only after 8 to 13 s. The third fix was
not measured on real processes. Three strikes at one server, before the fixes, kept 97% or more.

The simulator shows the loss once heartbeats queue behind payloads. With the coordinator's zone thin, eight seeds had gaps of 2.8 to 6.6 s, and the worst
kept 39% of the speed. We guessed that the coordinator's thin neighbour delays the election, and let servers of other zones stand first. That failed: the
gaps were again 2.8 to 6.6 s, as a server of another zone had won every election anyway.

[Echoes](../echoes.md) have since ended that in the simulator: none of 300 scenes with two thin servers has a gap over 4.8 s, and the case in
`tests/simulation/test_thin_servers.py` passes. So this is no longer a known issue. The strikes at a whole zone of real processes were not repeated.

**Test.** `tests/trunk/test_timed_transfers.py`. In `tests/protocol/test_stragglers.py`,
`test_a_coordinator_is_not_blamed_for_a_thin_zone_that_only_it_sends_to` and
`test_so_is_one_that_a_new_coordinator_has_never_heard`.
