# A capital letter in a heading made another column name the patients

**How it showed.** A tester of the clients and connectors found it. With the headings `Patient` and `subject id`, 16 of
40 patients were both trained on and held out.

**Cause.** Every usual heading was tried in its exact spelling before any was tried in another.

**Fix.** The usual headings are tried in their order, each in any spelling.

**Test.** `test_the_case_of_a_heading_does_not_decide_which_names_the_patient` in `tests/scans/test_sides.py`.

**Cost.** None.
