# A series lost its empty end slices without a word

**How it showed.** A series whose files have no suffix was read as a shorter volume when a broken export had left its
first files empty. With the suffix `.dcm`, the same series was refused.

**Cause.** A file without `.dcm` counted as a slice only if it began as DICOM does. A slice that is lost at an end
leaves no gap, so the check of the gaps did not notice.

**Fix.** A file with the slices' suffix is an error if it is named like a slice, is empty, begins with zeros or is a
broken link, and is not DICOM.

**Test.** `tests/scans/test_shades.py`: `test_a_series_whose_end_slice_is_broken_is_refused`.
