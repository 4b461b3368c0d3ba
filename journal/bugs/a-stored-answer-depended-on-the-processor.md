# A test of stored answers failed on processors with AVX-512

**Who found it.** `make test` on release 0.3.0, on a quiet machine.

**What happened.** `test_every_command_answers_as_the_release_did[stand-in]` got an average precision of 0.23216988109461226,
where release 0.2.0 had stored 0.23216988109461228.

**The cause.** The test was wrong. The average precision and the calibration slope use NumPy's `@`, and OpenBLAS picks that kernel by
processor. The answers were stored on a processor without AVX-512. On one with AVX-512, release 0.2.0 itself differed from its own stored answers in
32 numbers, all of those two figures, by at most 2e-14 of their size. With OpenBLAS held to its AVX2 kernels, it differed in none.
No weight or prediction differed.

**The fix.** The test allows 1e-12 for those two figures, and for the two intervals that use NumPy's logarithm, which is also picked by processor.
Every other number must still have the same bits, but for [the prevalence's interval, which was wrong](intervals-rested-on-other-patients.md). No stored answer was edited. `tests/stored/test_comparing.py` shows that the comparison
still notices one bit of one prediction. A second reader repeated the 32 differences, and agreed that the old test was wrong.

**What we did not do.** Holding OpenBLAS to one kernel in every process could change the bits of a stored job whose own `Dataset` multiplies matrices.
An exact sum in the product would not equal the stored answers either.
