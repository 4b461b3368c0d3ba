# A server's reserve had no room for a snapshot with frozen weights

The reserve on a server's disk was counted in the weights of a version. Once versions left the frozen weights out, a
snapshot of a large trunk with LoRA no longer fitted into it. Pruning needs a snapshot, so a server that had stopped at its
reserve could not have been pruned.

The reserve now has the frozen weights twice, for the snapshot's part and for its replica.
`tests/learning/test_large_trunks.py` checks that.
