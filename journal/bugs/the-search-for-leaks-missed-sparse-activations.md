# The search for leaks missed sparse activations

`test_a_planted_leak_is_found` failed once: the activations that it spills to a server's disk were in the file, and were
not found. The search ignored any eight bytes with three or more zeros, and needed two such words in a row. At the spill's
offset, that takes four neighbouring numbers that are not zero. About 63% of the activations were zero, in a pattern that
repeats with the channels, so whether any four qualified depended on the run's weights. For the same reason, the test of
a run without a planted leak could have overlooked activations on a disk.

Each file is now searched a second time with its zero bytes left out. That search ignores words with fewer than seven
different bytes, as a row of ones would otherwise match anybody's weights. It finds the activations in the folder of the
failed run. Planting denser activations would have passed too, and would have left the search as blind as it was.

`test_activations_are_found_when_every_other_channel_is_dead` fails at all eight offsets with the old search.
