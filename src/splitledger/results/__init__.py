"""Uses a snapshot: scores new scans with it, or joins its parts into one model."""
