# `predict` prepared pictures otherwise than a job on `data.npz` did

**How it showed.** On the same test pictures, 47 of 100 probabilities were on the other side of 0.5.

**Cause.** `data/medmnist.py` had a scale of its own, and resampled to 128×128 with aligned corners.

**Fix.** It prepares a picture with the function that files go through, at the network's own size.

**Test.** `tests/scans/test_images.py`: `test_a_picture_in_an_npz_file_is_prepared_as_predict_prepares_it`.

**Cost.** A job on `data.npz` gives other bits than before. The published figures on PneumoniaMNIST were measured with
the old resampling.
