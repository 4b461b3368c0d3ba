# A hospital never asked the only server that it could reach

**How it showed.** In the simulator, a hospital was cut off from three of four servers. It asked those three in turn for ever.

**Cause.** The fourth shared a zone with the server at which the hospital had last voted. Whenever that zone's turn came, the
hospital preferred that server, whose failure then counted against the whole zone.

**Fix.** A hospital forgets that preference when the server fails.

**Test.** `tests/hospital/test_choosing_servers.py`.
