# Two jobs' batch orders gave the trained labels away

**Who found it.** An independent test of the boundary, on release 0.5.0.

**How it showed.** A hospital kept its scans in `NORMAL/` and `PNEUMONIA/`, and added ten between two jobs with one seed. From the two
orders alone, a server guessed 99% of 400 labels, where ε allowed 73%.

**The cause.** The secret shuffled the places of a list that is sorted by name. Studies before an insertion kept their turns, and all later
ones got new turns.

**The fix.** A new job shuffles the studies as they are sorted by the digests of their pictures. So do the draws of stand-ins and the ranks
of copies. The fingerprint and the manifest each keep that first order, so a picture can still be corrected. The same attack now guesses
49%. See [the design](../what-a-server-sees.md).

**The test.** `tests/boundary/test_one_label_apart.py`.

**The cost.** A job that an earlier release began keeps its order, as it keeps its bits. A hospital that has corrected a picture needs
either its fingerprint or its manifest to go on.
