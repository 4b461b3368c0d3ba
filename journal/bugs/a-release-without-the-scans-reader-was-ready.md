# A release that could not read the scans was called ready

**How it showed.** An independent test of the operator's tools found it. A hospital's `Dataset` imported nibabel, which
the new environment lacked. The hospital switched for good, and stopped.

**Cause.** The rehearsal tried only the role's extra and the network.

**Fix.** It now makes the hospital's `Dataset`s and reads an item of each. It looks for the client of a PACS, and for
nibabel if the folder has NIfTI files. The later release runs the rehearsal, so this also holds for an order from 0.5.0.
It decodes no file of a folder, so a missing plug-in for compressed DICOM is not noticed, and the manual asks for the
same packages.

**Test.** The tests of a rehearsal that finds a lack, in `tests/operating/test_later_releases.py`.

**Cost.** A rehearsal takes as long and as much memory as the `Dataset` needs to be made, within its limit of ten
minutes.
