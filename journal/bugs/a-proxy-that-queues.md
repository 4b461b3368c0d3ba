# A proxy that queues connections left a hospital a seventh of its speed

**Who found it.** An independent test of a hospital's program.

**How it showed.** A proxy allowed 12 connections, and made further ones wait. With four servers, the hospital kept 9% to 18% of its speed.

**Cause.** The hospital's own idle connections held the proxy's places for 25 s, while each new connection waited 4 s in vain.

**Fix.** When the proxy is late, the hospital closes its idle connections. That alone failed: the hospital saved 22 to 52 steps in half a minute,
against 233. Every lane now opened in the end, so the hospital kept all its stripes, and waited for most of them. So after three such waits it
also opens no new lane for ten minutes, and closes an idle connection before each new one (`transport/crowding.py`). It then saved 77, 172, 396,
267, 166 and 177 steps in six half minutes, against 161 without a limit, on a machine whose load changed.

**Test.** `tests/contracts/test_queueing_proxy.py`.

**Cost.** Behind a proxy, a call to a silent server closes the connections that have been idle for half a second.
