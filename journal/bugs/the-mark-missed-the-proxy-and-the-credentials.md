# A node file from the operator could change the proxy, or get past the mark altogether

**Found by.** An independent test of the queue, which named the proxy. The second way was found while that was fixed.

**How it showed.** A file without the hospital's `own_mark` could set or remove `proxy`. If it also named another folder as
`credentials`, a running hospital took its whole `[policy]`, and so did a command in a later job's folder.

**Cause.** `proxy` was not among the noted settings. And the note was looked for where the doubtful file said, so it was not found.

**Fix.** The note has a digest of `proxy`, which may hold a password. The gate and `serve` look for the note among the credentials that
they really use. A process that starts from a file with other credentials has no key, and so sends nothing.

**Test.** `test_nor_does_it_take_the_hospitals_proxy_away` and `test_nor_does_it_pass_by_naming_other_credentials`, in
`tests/boundary/test_gate.py`.

**Cost.** None.
