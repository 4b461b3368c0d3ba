# A column `Held_Out` was ignored, and the test set was trained on

**How it showed.** 34 of the 40 studies that a hospital had marked were trained on, with no warning.

**Cause.** This column alone was looked up by its exact spelling.

**Fix.** It is found like any other column, and also as `held-out` or `heldout`.

**Test.** `tests/scans/test_sides.py`: `test_the_column_of_held_out_studies_is_spelt_as_freely_as_any`.

**Cost.** None.
