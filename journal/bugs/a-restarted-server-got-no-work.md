# A restarted server never got work again

**Who found it.** An independent test of overload.

**How it showed.** With 56 hospitals on three servers, a server that had crashed and restarted computed nothing, and the job stayed at 18 steps a second instead of 26.

**Cause.** A hospital moved only if that took 4% off the busy server's work. Among 26 equal hospitals none does, however idle another server is.

**Fix.** The 4% are of the idler server's work, as the finder suggested.

**Test.** `test_an_idle_server_gets_its_share_however_many_hospitals_the_others_have`.
