# A trunk in bfloat16 trained thin volumes on wrong gradients

**How it showed.** An independent test of users' models found it. A depthwise 3×3×3 convolution on maps of two slices moved by 81% of its
step in the wrong way, and the run could not be replayed. Some such trunks gave NaN, and a traceback in the estimate of the run's time.

**Cause.** oneDNN's bfloat16 gradient of the weights is wrong if a map is smaller than its filter along some axis. Our own sweep of random
layers died of a corrupt heap in such a case. The trial asked only that results were finite and repeated.

**Fix.** Such a backward pass is computed in float32. A second sweep found no error among 1,242 layers with larger maps, nor in the outputs
of 822 with smaller ones. Each server also computes every convolution and product of a trial again in float32, at the job's sizes, and
refuses a difference of over 25%. It compares single operations, since the gradients of a whole new network are too ill-conditioned: a nudge
of 1e-4 moves MobileNet's by up to half.

**Test.** `tests/learning/test_thin_maps.py`.

**Cost.** Those layers go back at float32's speed, and a server's start takes a pass in each precision for each of at most two sizes. A
stored job keeps its kernels, and so its wrong gradients.
