# A grey picture and its copy in colour were trained on and held out

**How it showed.** A tester of the hospital's side found it. Each picture was stored as a grey PNG and as an RGB PNG,
and the network took three channels. Of 73 held-out pictures, 63 were trained on, and random labels scored an AUROC of
0.997.

**Cause.** Pictures were compared as they were decoded, with one channel or with three.

**Fix.** A picture whose channels are all equal is compared as one channel.

**Test.** `tests/scans/test_odd_files.py`: `test_a_grey_picture_and_its_copy_in_colour_are_the_same_picture`.

**Cost.** A cache of decoded scans from before this fix is filled again.
