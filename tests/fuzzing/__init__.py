"""Spoils frames and records, and feeds them to the code that reads them in a real node."""
