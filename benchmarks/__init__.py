"""Measures splitledger and its references side by side. See README.md beside this file."""
