# On an overloaded server, the repair of a closed job lost its turn just before its end

**How it showed.** The checker's scenario `new-servers` broke Q8 with seed 1503, at a load of 130 to 180. Three minutes after a server had lost
its disk, `jobs` still listed the repair of two small jobs. All their replicas had been fetched within 70 s. Nothing was lost.

**Cause.** A repair waits for up to three process starts in a row: the server's own, that of a peer with the log, and those of the other peers. Each
took 6 to 39 s, and a job's first turn lasts 30 s. Both repairs were therefore ended seconds before they were done, and began again.

**Fix.** A job that has gained replicas during its turn keeps the turn. One that is beyond help gains none, and makes way as before.
The three starts remain, and a hospital's rebuild still has turns of a fixed length.

**Test.** `tests/installation/test_heirs.py::test_a_repair_keeps_its_turn_only_while_it_gains_replicas`.
