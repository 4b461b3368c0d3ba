# `predict --masks` wrote a `Dataset`'s masks at the network's size

**How it showed.** A tester of the clients and connectors found it. The guide promises the scan's own size.

**Cause.** Only a file was read again for its size.

**Fix.** An item is read again too.

**Test.** `test_the_mask_of_an_item_has_the_items_size` in `tests/scans/test_users_datasets.py`.

**Cost.** None.
