"""What the processes of all nodes have in common.

process.py  a state folder, and threads
crashes.py  trying a user's network in a child process first
"""
