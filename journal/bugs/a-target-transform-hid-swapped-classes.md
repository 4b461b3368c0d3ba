# A `target_transform` hid swapped classes

**Who found it.** An independent test of users' datasets.

**What happened.** An `ImageFolder` with `target_transform=torch.tensor` trained each class under the other's name, without a warning. So did the
folders `effusion/` and `normal/` in a job with the one finding `effusion`. A subclass or a wrapper that gave the right numbers could be refused.

**The cause.** The check believed `class_to_idx`, gave up on any transform, and ran only for `Classes`.

**The fix.** The check fetches 32 items, watches which picture of the folder each one comes from, and compares the label that it really has.
A class that those items do not show is taken at its transformed number, if the other classes bear that out.

**A fault of the fix.** It believed `targets`, which go stale when a user thins `samples`, and so accepted swapped classes. An independent test found that.
It now reads `samples` first, as torchvision does. `test_a_folder_s_stale_targets_are_not_believed` shows it.

**Limit.** A wrapper that never fetches the folder's items cannot be watched. It is judged by `class_to_idx` as before, and only for `Classes`.

**The test.** `test_a_folder_is_judged_by_the_labels_that_its_items_really_have` in `tests/scans/test_users_datasets.py`.
