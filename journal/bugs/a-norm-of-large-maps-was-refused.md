# A sound network with a norm of large maps was refused

**Who found it.** The reproduction of [an earlier bug](large-volumes-were-normalised-wrongly.md), run again for 0.5. Nothing was lost or wrong.

**What happened.** With GroupNorm on volumes of 128³, `run` said that "the parts give other gradients of `bottom.0.bias` than plain PyTorch does".
BatchNorm on pictures of 2048² exceeded the same limit.

**The cause.** That bias comes before the norm, so its true gradient is zero. The parts, whose norms are now compiled, gave a gradient of norm 0.14.
Plain PyTorch gave 26.5, as it adds millions of equal values in float32. The test before training allows for rounding by nudging the scans, but
that moved PyTorch's result by only 0.09.

**The fix.** The nudged pass also pulls 1% harder on the outputs, and its gradients are divided by as much. That changes only the rounding of a backward
pass, and moved PyTorch's result by 34. A comparison in float64 would be more direct, but PyTorch's convolutions then unfold each volume into 27 copies.

**The test.** `tests/learning/test_every_pass.py`: `test_a_norm_of_large_maps_is_not_refused_for_the_rounding_of_plain_pytorch`, which failed before.
