# Four kinds of file got the wrong shades

**How it showed.** A 16-bit PNG with three channels was nearly black. An enhanced CT file of one frame was not rescaled.
An 8-bit DICOM file with a slope was stretched. An 8-bit PNG ignored `scans.window`.

**Cause.** Pillow keeps the high bytes of such a PNG. The functional groups were not read. The depth was taken from the
type after rescaling. Each reader had its own rule for shades.

**Fix.** The low bytes are read in a second pass (`data/flat.py`). The groups of a single frame are read. `BitsStored`
gives the depth. DICOM in colour and all flat pictures share one rule. TIFF and JPEG 2000 files, which the documents
never promised, are refused if bits or pages would be lost.

**Test.** `tests/scans/test_images.py`: `test_twelve_bits_in_a_png_with_several_channels`,
`test_an_enhanced_file_of_one_frame_has_its_rescale_and_window`,
`test_eight_bits_are_not_stretched_because_they_are_rescaled`, `test_the_hospitals_window_applies_to_eight_bits_too`.

**Cost.** These files give other pixels than before.
