# A healthy hospital was passed over again and again

**How it showed.** On 16 servers with memory for one step each, beside one site on a link of 60 Mbit/s, a healthy hospital
was turned away as `no-room` for 13 s. In the simulator, a small site was turned away four times in a gap of 8.2 s.

**Cause.** A server that a slow pass filled ran only one step, so the scheduler took it for the least loaded, and sent
steps there. The server turned them away. But a site's turn was used up when it got its credit, so a small site then
waited for a whole turn more, and could be sent to such a server again.

**Fix.** A server reports that a slow pass fills it, and the scheduler sends no quick step there. It also reports each
step that it turns away, whose site then has its turn back.

**Test.** `test_a_small_site_is_not_passed_over_where_each_server_holds_one_step` in `tests/simulation/test_slow_sites.py`,
and `test_a_step_that_finds_no_room_has_not_used_up_its_sites_turn` in `tests/protocol/test_scheduler.py`.

**Cost.** `Report` has the fields `memory` and `turned_away`.
