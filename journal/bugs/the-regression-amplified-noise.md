# The variables' regression amplified the labels' noise

**Found by** a lead of an independent test, which we reproduced in one process.

**How it showed.** A protected `Regression` with a variable and 60% missing labels had an R² of -1.3. With 1,600 made-up studies
and four epochs, we got 0.06 to 0.42 at ε = 2, and -0.67 to 0.29 at ε = 1, over four seeds.

**Cause.** From the second epoch on, the network learns the noise of each study by heart. The regression is trained on the same
studies, so it scaled the network's logits up, by as much as 1.6.

**Fix.** A protected job does not train that gain. R² is then 0.35 to 0.44 at ε = 2, and -0.12 to 0.31 at ε = 1. With one epoch,
or without missing labels, no R² changed by more than 0.02.

**Test.** `tests/learning/test_what_users_mean.py`.

**Cost.** A stored job keeps its bits. So few and so noisy labels can still overfit the network itself, as the held-out score then
shows.
