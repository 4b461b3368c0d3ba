"""Measures splitledger and its references side by side. docs/benchmarks.md has the method."""
