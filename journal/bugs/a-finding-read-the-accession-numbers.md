# A finding read the accession numbers

**Found by** an independent test of the default settings.

**How it showed.** A regression had the finding `Accession`, and the servers read 80 of 80 numbers from the gradients.

**Cause.** Only the columns of files and patients were guarded, and for a `Dataset` only one key.

**Fix.** `data/identifiers.py` guards every column that is known to identify, for tables and `Dataset`s and for jobs of
every release. It also refuses `scans.other_columns`, and serial numbers under any heading.

**Test.** `test_a_known_identifier_is_no_finding` and `test_serial_numbers_are_no_finding_under_any_heading` in
`tests/scans/test_doubtful_tables.py`.

**Cost.** A measurement whose values are all different whole numbers of the same five or more digits needs
[the hospital's word](measurements-were-taken-for-identifiers.md).
