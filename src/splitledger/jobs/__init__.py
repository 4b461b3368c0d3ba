"""An installation: nodes that are enrolled once, and run one job after another.

A job is a run like any other, with its own folder, log and weights. `splitledger serve` is a small
process at each hospital and trunk server that starts that node's part of each job as its child. It
imports no PyTorch and none of a job's code. `protocol/alliance.py` says what the queue is.

At every node:
    serving.py          where `serve` and `start` begin
    start.py            all that `start` does differently
    queue_replica.py    this node's copy of the queue
    contacts.py         how it hears the queue from the servers, hands a notice in, and fetches code
    code.py             a job's code: what may be in it, and whether it is still what was offered
    folders.py          a job's folder in a kit, and the snapshot that the job starts from
    duties.py           keeping a process for each of the node's duties
    children.py         one process, from its start to its end, also for `run`
    keeping.py          whether the node still holds all of a job that has ended
    switching/          how it switches to a later release that its site has installed

At a hospital:
    site.py             its `serve`
    consent.py          its answer to a job, and the label privacy that its jobs have spent
    answers.py          its own record of those answers
    models.py           its finished models
    twins.py            which of two copies of the hospital goes on
    restores.py         whether its kit may have come from a backup

At a trunk server:
    server.py           its `serve`
    queue_follower.py   how it reads the queue from the ledger, and adds to it
    queue_api.py        what it answers about the queue
    withdrawals.py      what it holds for the ledger while that is down
    lifecycle.py        how it opens and closes jobs, as `protocol/job_life.py` decides
    reopen_requests.py  which closed jobs it starts for its callers
    upgrade/            how it takes over the jobs of release 0.2.0

For the commands:
    commands.py         `submit`, and the others
    final_orders.py     what an operator must order again if the servers have lost it
    stops.py            how `stop` becomes one of those orders
    offers.py           from a job file to what the sites are offered
    newcomers.py        how a hospital joins a job that is running
    moving.py           how a hospital hands over to a new machine
    drop.py             how a hospital drops patients
    renewing.py         how the operator signs the nodes' own renewals
    leaving.py          how a trunk server leaves all the jobs
"""
