"""A whole alliance on one machine, as `splitledger run` starts it. Begin with `launcher`.

launcher       starts the parts below, and says when the run is over
preparation    checks the job, and makes the run's folder (`from_snapshot` if it has a `start`)
processes      one node's process: started again when it dies, and never left behind
forking        the process of which the hospitals' first processes are forks
progress       how far the run has come, as the trunk servers tell it
new_nodes      sets up the nodes that an operator lets in while it runs
logbook        what the launcher keeps on disk, to resume and to report
machine        this machine's processors and ports
drill          fires the job's events, which `random_faults` can draw
disks          what an event does to a state folder
links, relay   the links that are slowed or cut, and the process that carries them
"""
