"""What a check has to go by: a folder with every node's records, or a kit and the live servers.

source.py   reads whichever it is given, for `verify` and `replay` alike
servers.py  the log and the blobs, which an operator fetches from the trunk servers
feed.py     a hospital's feed, which is all that it is ever told of the log
telling.py  that feed as one server tells it, who may be hostile
"""
