# A series was read head first

**Found by** an independent test of scans and tables.

**How it showed.** An AUROC of 1.00 fell to 0.00 if one slice lacked its position, if all lacked their orientation, or
if the volume was a SPECT in one file.

**Cause.** Whatever was not wholly placed was taken for a clip, in the order of its numbers.

**Fix.** A series or a multi-frame file that shows any sign of being a volume is refused unless its geometry is read. So
is a slice that lacks the others' rescale. A flat picture is turned by its orientation even without a position.

**Test.** `test_a_dropped_tag_changes_no_volume_or_is_refused` and `test_a_volume_in_one_file_is_no_clip` in
`tests/scans/test_doubtful_pictures.py`.

**Cost.** A SPECT must be converted to NIfTI. The standard gives its direction as "behind" or "in front of" the first
slice, and we had no real file to test a reading on. A model of an earlier release still reads wholly unplaced volumes
as it may have learned them.
