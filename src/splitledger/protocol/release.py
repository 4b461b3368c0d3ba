"""Which splitledger this is. Every node of a run must say the same, to the letter.

Two releases may read an entry differently, or compute other bits, and neither would notice.
"""

VERSION = "0.2.0.dev0"
PROTOCOL = 10  # raised with every change to a message, an entry, or the rules that decide one
RELEASE = f"splitledger {VERSION} (protocol {PROTOCOL})"
