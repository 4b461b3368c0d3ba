# The last server of one step keeps slow sites waiting (open)

**Who found it.** The work on [a lone server](a-lone-server-is-kept-idle.md).

**How it showed.** A trial had two servers with memory for one step each, and lost one. A site with passes of 4 s then saved
nothing while a quick site kept the server busy.

**Cause.** The server has one room, and keeps it for the quick site.

**Tried and failed.** We let the last server serve slow passes to their end. The slow site then saved a step every 4.6 s, but so
did the quick one, which had had gaps of under 2 s. That breaks the promise that no hospital holds up the others, so we undid it.
Both cannot hold with one room, as a pass keeps its room from its upload to its download.

**Test.** `test_a_slow_site_trains_beside_a_busy_one_on_the_last_server_of_one_step` in `tests/simulation/test_slow_sites.py`,
which is expected to fail.
