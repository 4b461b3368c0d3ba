"""The forms in which other programs read how a node is doing: logs, metrics and curves."""
