"""Holds real processes to PROMISES.md from outside, and imports nothing of splitledger."""
