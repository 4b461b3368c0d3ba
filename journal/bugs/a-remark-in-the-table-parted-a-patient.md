# A remark in the table put one patient on both sides

**How it showed.** A test of [the rule for placeholders](../reading-tables.md) tried other tables beside right DICOM
headers. Trained patients were held out, without a warning, in three cases:

- A cell had a word that stood only once, such as a remark or a mistyped pseudonym.
- One patient had two such cells.
- The patient's other study was a file without a header, and had the right ID in the table.

**Cause.** The rule had to recognise the placeholder, and knew it only by its standing for several headers.

**Fix.** To keep two patients together costs the draw nothing, so it no longer asks which ID is wrong. A header or folder
links all drawn studies that have it, unless more than ten of the table's patients share it, or such links would join most
studies. If the table mostly agrees with the headers, a header also links to that ID in the table. A hospital's own
division keeps the narrower rule, because a wrong link would refuse it.

**Test.** `test_the_draw_parts_no_studies_that_a_header_may_link` in `tests/scans/test_patients.py`.

**Cost.** The studies are grouped twice if there is such a link.
