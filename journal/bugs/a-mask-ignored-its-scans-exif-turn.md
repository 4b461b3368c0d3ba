# A mask ignored its scan's EXIF turn

**Found by** an independent test of scans and tables.

**How it showed.** With the orientation 3 and a mask in the stored order, Dice fell from 0.97 to 0.00.

**Cause.** The reader turned the scan, and forgot that it had.

**Fix.** A picture remembers its tag. A mask without one is taken if only one reading fits, and is refused otherwise: to
turn it in silence would harm those whose tool draws on the turned picture. `predict --masks` writes the stored order
and the tag.

**Test.** `test_a_mask_follows_its_scans_exif_turn` in `tests/scans/test_doubtful_pictures.py`.
