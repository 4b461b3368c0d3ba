"""Names this release of splitledger. Every node of a run must have exactly the same name.

Two releases may read an entry differently, or compute other bits, and neither would notice.

All of an alliance's jobs use the same certificates and ports. So a connection's handshake names a
*label*, which is the release and the job, and no message of one job can be heard in another.
"""

VERSION = "0.2.0"
PROTOCOL = 14  # raised with every change to a message, an entry, or the rules that decide one
RELEASE = f"splitledger {VERSION} (protocol {PROTOCOL})"
QUEUE = "queue"  # in place of a job, on the connections that tell which jobs there are


def label_of(job: str) -> str:
    """`job` is a run ID, or empty for the job that was provisioned."""
    return f"{RELEASE} for {job}" if job else RELEASE


def job_in(label: str) -> str | None:
    """None if the label is of another release."""
    release, _, job = label.partition(" for ")
    return job if release == RELEASE else None
