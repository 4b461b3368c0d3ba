"""An installation: nodes that are enrolled once, and run one job after another.

A job is a run like any other, with its own folder, log and weights. `splitledger serve` is a small
process at each node that starts that node's part of each job as its child. It imports no PyTorch
and none of a job's code. `protocol/notices.py` and `protocol/queue.py` say what the queue is.

    copy.py      this node's copy of the queue
    contacts.py  how copies are compared, and how a job's code is fetched
    restores.py  whether a hospital's copy may have come from a backup
    code.py      a job's code: what may be in it, and whether it is still what was offered
    folders.py   a job's folder in a kit, and the snapshot that the job starts from
    keeping.py   whether the node still holds all of a job that has ended
    backups.py   how the ledger of a job that has stopped outlasts the members' disks
    children.py  the process of one job at this node
    duties.py    keeping a process for each of the node's duties, and all of a member's `serve`
    serving.py   what a hospital and a trunk server do besides, and which duties they have
    desk.py      what a trunk server answers about the queue
    wishes.py    which closed jobs it opens for its callers
    steward.py   how a trunk server begins a job, and finds that it has ended
    consent.py   a site's answer to a job, and the label privacy that its jobs have spent
    offers.py    from a job file to what the sites are offered
    commands.py  `submit`, and the other commands
    leaving.py   how a trunk server leaves all the jobs
"""
