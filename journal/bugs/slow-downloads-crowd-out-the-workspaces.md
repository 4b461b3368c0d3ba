# A hundred slow downloads delayed a quick hospital at a server of nine steps

**Who found it.** The measurements of [rooms and workspaces](../rooms-and-workspaces.md).

**How it showed.** In the simulator, 100 sites that turned slow together added up to 3.2 s to the quick site's gap. Three of eight
seeds were over 2 s.

**Cause.** While many sites turned slow, rooms took all the memory but one workspace. A slow download shows only after the
computing, so the server tried sites more slowly than it had served them.

**Fix.** Rooms leave a third of the workspaces, as in d9f5d28. The same eight seeds now add at most 1.2 s. With 24 sites, 24 runs
add at most 0.9 s.

**What is left.** [Servers of one or two steps](slow-hospitals-add-up-at-servers-of-one-room.md).

**Test.** `test_the_rooms_of_many_late_sites_leave_a_third_of_the_workspaces` in `tests/protocol/test_memory_budget.py`, and the
drill `test_nor_do_a_hundred_with_any_seed`.
