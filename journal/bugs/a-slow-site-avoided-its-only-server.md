# A slow site avoided the only server that would serve it

**Who found it.** Further seeds of the simulator's scene with three slow sites.

**How it showed.** Three sites with passes of 4 s shared one server of one step, which allows gaps of 13 s. One of them saved no
step for up to 21 s.

**Cause.** A site on trial was turned away from the slow sites' server, and then avoided that server for 3 s, although the
scheduler sent it back there. To hide that, a slow step waited 2.4 s at any wrong server. Its turn often passed meanwhile.

**Fix.** A hospital follows the scheduler to a server that only lacked room, once a heartbeat has passed. A step waits at a wrong
server for 0.8 s. In 80 runs the longest gap is now 18 s, and 67 of them have at most 14 s.

**What is left.** A site can still miss one turn if it is on trial at that moment.

**Test.** The last test of `tests/hospital/test_choosing_servers.py`,
`test_a_slow_step_waits_at_the_wrong_server_only_until_the_scheduler_knows_of_it`, and the drill
`test_three_slow_sites_share_one_room_with_any_seed`.
