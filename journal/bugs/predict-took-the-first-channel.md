# `predict` scored only the first channel of a scan without a label

**How it showed.** A tester of the clients and connectors found it. A `Dataset` of new scans gave bare tensors of three
channels. None of 100 scans was called positive, against 49 when they came with labels.

**Cause.** An item was always taken for a pair, so its first channel was taken for the scan.

**Fix.** An array of two or more axes is the scan itself. Training refuses it, as it has no label.

**Test.** `test_a_scan_without_a_label_keeps_all_its_channels` in `tests/scans/test_users_datasets.py`.

**Cost.** None.

**Tried and failed.** That refused a scan and its mask that were stacked in one array, as a tester of the fix saw. An
array of two is still a pair, unless the network takes two channels.
