"""What every other package needs of Python and the machine. It knows nothing of training.

clock.py, concurrency.py, threads.py       time, and waiting for tasks and threads
allocator.py, buffers.py, collector.py     memory
whole_files.py, memory_files.py            files
control_groups.py, extras.py               this process's limits, and the packages that it has
outcomes.py                                how a child process tells its parent why it ended
"""
