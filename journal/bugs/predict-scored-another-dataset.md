# `predict` scored another `Dataset`

**Found by** an independent test of the commands that users give.

**How it showed.** In a new cohort's folder, `predict RUN our_data:studies` scored the training cohort.

**Cause.** It looked for the module in the training's `scans.path` first.

**Fix.** The working folder comes first, as it does for an exported model.

**Test.** `test_predict_takes_the_module_in_the_working_folder` in `tests/scans/test_reading_again.py`.
