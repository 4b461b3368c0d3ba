# Checking the promises

A list of promises that follows the docs loses a row whenever the docs gain an exception. So
[the list](../tests/promises/PROMISES.md) was frozen at e50d3e7, and [a checker](../tests/promises/README.md) holds real
processes to it. Someone who did not write the code runs it, each time with a new seed.

## e50d3e7, seeds 1 to 6

47 runs of a scenario, with 60,128 saved steps and 445 faults, checked 71 of the 94 rows. Six were broken.

| Rows | Scenario | Bug |
|---|---|---|
| R1, N2 | `lost-part` | [A damaged part was never mirrored](bugs/a-damaged-part-was-never-mirrored.md) |
| C1, C3 | `prune-by-hand` | [Pruning overtook the mirror](bugs/prune-overtook-the-mirror.md) |
| L1 | `stall-one-step` | [Slow hospitals hold the memory](bugs/slow-hospitals-hold-the-memory.md) |
| Q1 | `old-queues` | [An old queue stops the running job](bugs/old-queue-stops-running-job.md) |
