"""Plays a curious trunk: `wiretap` gets what it receives, and `labels` and `scans` attack that."""
