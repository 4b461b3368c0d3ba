# An interrupted `provision` was not mended by giving it again

**How it showed.** An independent test of power cuts and failing calls found it. A draft stayed in a hospital's kit, and
`certificate request` took it for a planted file. A kill at another moment made the second `provision` refuse its own
folder.

**Cause.** Nothing deleted drafts, and the operator's node file was loaded together with a job file that is written
later.

**Fix.** `provision` deletes the drafts of each kit that has no certificate, and reads the node file alone. A draft of a
generation is no longer taken for a declared one. A `certificate request` that fails after it has made the secret still
needs `--used-kit`, as no file can show who made a secret.

**Test.** `test_provisioning_again_mends_what_a_kill_has_left` in `tests/operating/test_trying_again.py`.

**Cost.** None.
