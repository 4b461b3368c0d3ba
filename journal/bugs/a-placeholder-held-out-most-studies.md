# A placeholder picture could hold out most studies

**How it showed.** A developer suspected it. Of 100 patients, 80 also had the same blank picture. With a share of 30%,
164 of the 180 studies were held out.

**Cause.** Related studies are drawn as one, and [a large group has the same chance](copies-shrank-the-held-out-share.md)
as a small one.

**Fix.** A group that has over half of the studies, and is not one patient's, is not drawn but trained on. A warning
names its commonest picture. Within a run, its studies keep their side as before.

**Test.** `tests/scans/test_odd_files.py`: `test_a_placeholder_that_links_most_patients_does_not_hold_them_all_out`.

**Cost.** The share is then taken from the other patients alone. A smaller group is still drawn as one.
