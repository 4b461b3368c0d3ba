"""The coordinator, and every server's link to it.

The log names one server as the coordinator (`Elect`). That server plans homes, commits entries
in groups and closes rounds. It decides no step. With none, or with two, steps are only slower.

coordinator.py  its end of the links: heartbeats, the plan, and who is slow
commits.py      its group commits
attachment.py   a server's end of its link
election.py     how another server takes its place
attendance.py   which hospitals are there
"""
