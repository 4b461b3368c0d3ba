"""Measures splitledger and its references side by side. See docs/how-to/benchmarks.md."""
