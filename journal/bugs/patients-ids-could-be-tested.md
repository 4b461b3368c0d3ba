# Whoever read a mirror could test patients' IDs

**How it showed.** The record of studies had the plain digest of each patient's ID and of each file's name, and the mirror
holds that record. IDs are short, so every one of them could be found by trying.

**Cause.** The record was designed for the credentials folder, beside the secret, and was mirrored later.

**Fix.** Those digests are keyed by the hospital's secret. The key goes over the plain digest, so a record of 0.2.0 can be
keyed without its IDs. A hospital does that for a job's records whenever it starts for that job or checks its mirror, but
only with a secret that some log has taken. The record names its key, so another secret is refused and does not look like
an empty past. Encrypting the whole record was rejected: a lost secret would then lose the pictures' digests too, which
protect a hospital that takes over another's studies.

These digests stay plain:

| Digest | Why |
|---|---|
| Of pictures, in the record | `fit` and a run on one machine compare them between hospitals. To test one takes the very scan. |
| Of all held-out pictures with their labels, in the record and the checkpoint | To test it takes every one of those scans. |
| Of a header's ID and a file's name, in the cache | The cache holds the scans themselves, is not mirrored, and is filled before a secret exists. |

**Test.** `tests/scans/test_keyed_records.py`, and `test_its_records_of_studies_are_keyed` in `tests/stored`.

**Cost.** A hospital that has lost its secret cannot continue from weights that it has trained. The records of a finished
run on one machine stay as they are, since no hospital starts for it again.
