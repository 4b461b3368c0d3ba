"""Measures splitledger and its references side by side. See docs/reference/measurements.md."""
