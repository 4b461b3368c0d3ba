# A test counted relays that were still starting

`test_connections_that_a_deaf_node_gives_up_do_not_pile_up` failed every time on 32 cores, and passed on a few. It summed
the descriptors of all relays, and took its baseline once the hospital's relay had started. On 32 cores there are nine
relays, and each opens three descriptors for its event loop. Three were still starting in the run that was traced, which
added nine against an allowance of four. Nothing had leaked.

The test now counts only the relay that carries the connections, with the same allowance. Both cases still fail with the
relay from before 9bdcc2d2.
