# `[start]` at another input size held out a `Dataset`'s trained pictures

**How it showed.** A tester of the hospital's side found it. A `Dataset` without patient IDs gained one item, and the
next run had a larger `input_shape`. Of its 18 held-out pictures, 12 had trained the starting weights, and the AUROC on
random labels was 0.944.

**Cause.** An item was known only by its pixels after resizing, and by its number, which had shifted.

**Fix.** An item is also known by its image as the `Dataset` gives it.

**Test.** `tests/scans/test_odd_files.py`: `test_an_item_is_known_again_at_another_place_and_size`.

**Cost.** Each item is digested once more at a start. At another size the sides are drawn anew, so fewer items are held
out, and a warning says how many are trained on instead.
