# A spare frame stopped everything

**Found by** an independent test of scans and tables.

**How it showed.** One of 60 DICOM files held two frames and had no `NumberOfFrames`. Training and `predict` crashed,
and nothing named the file.

**Cause.** The second frame's axis was taken for colour, and nothing checked the result's shape.

**Fix.** `images._require_shape` compares every decoder's result with its header and with the network.

**Test.** `test_a_spare_frame_is_the_problem_of_its_own_file` in `tests/scans/test_doubtful_pictures.py`.
