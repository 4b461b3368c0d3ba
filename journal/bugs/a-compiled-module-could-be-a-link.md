# A compiled module in `network.files` could be a link

**How it showed.** A tester suspected it from reading the code. A reviewed network imported such a module, and put the
folder in which the module really lay on Python's path. A file there then ran, although no digest covered it.

**Cause.** The gate refused a link only if its name ended in `.py`.

**Fix.** It refuses a link with any suffix that Python imports.

**Test.** `test_nor_may_a_compiled_module` in `tests/scans/test_own_code.py`.

**Cost.** None.
