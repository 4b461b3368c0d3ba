"""Sets up, on this machine, the hospitals and servers that an operator has let into the run.

The launcher hears of them as everyone does, from the log. So a newcomer gets its process even if
the command that let it in, or the launcher itself, was killed on the way.
"""

from splitledger.cluster.links import Links
from splitledger.cluster.logbook import Logbook
from splitledger.cluster.preparation import write_node_files
from splitledger.config.folder import RunFolder
from splitledger.config.job import Job
from splitledger.data import sides
from splitledger.data.opening import check_data, open_studies, past_of, pictures_in
from splitledger.identity.authorities import Authorities
from splitledger.identity.credentials import Credentials, write_private
from splitledger.protocol.messages import Status
from splitledger.results.records import with_secret


def grown(job: Job, status: Status) -> Job:
    """Never smaller than `job`, as a server may be catching up."""
    added_servers = max(job.added_servers, len(status.roster.places) - job.trunk_servers)
    return job.grown(job.planned | status.studies_by_hospital, added_servers)


def check_hospital(folder: RunFolder, status: Status, hospital: str, studies: int) -> None:
    """Before it is admitted, since a hospital that cannot start would stop the whole run.

    It may have the studies of any hospital of the earlier runs, so it gets the pictures of all.
    """
    first = folder.job()
    job = first.grown(status.studies_by_hospital | {hospital: studies})
    check_data(job)
    if not job.scans:
        return
    past = past_of(job, credentials := folder.credentials(hospital))
    inherited = past.inherited
    if job.start:
        others = (past_of(job, folder.credentials(name)).inherited for name in first.hospitals)
        inherited = sides.joined([inherited, pictures_in(others)])
    open_studies(job, hospital, with_secret(past._replace(inherited=inherited), credentials))
    if job.start:
        write_private(sides.inherited_path(credentials), inherited.encoded())


def set_up(job: Job, status: Status, folder: RunFolder, logbook: Logbook, links: Links) -> None:
    """Until the run is next resumed, a new node's links are direct: neither paced nor cut."""
    for name in job.nodes:
        if not Credentials(folder.credentials(name)).certificate.exists():
            Authorities(folder.authorities).issue(name, folder.credentials(name))
    if start := Credentials(folder.credentials(job.servers[0])).starting_weights():
        for server in job.servers[job.trunk_servers :]:
            write_private(Credentials(folder.credentials(server)).start, start)
    for server, place in status.roster.places.items():
        if place.address:
            links.listens.setdefault(server, place.address)
    write_node_files(job, logbook.run, folder, links)
    logbook.admitted, logbook.added_servers = job.admitted, job.added_servers
    logbook.save(folder)
