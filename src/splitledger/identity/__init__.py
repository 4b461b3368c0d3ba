"""Who each node is: its key, the certificate that names it, and who has signed or revoked that.

    certificates.py  what a certificate says
    credentials.py   a node's own folder of keys, and how it gets a certificate
    authorities.py   the operator's side: signing and revoking
    renewals.py      how a node renews its own certificate, and when that is allowed
    new_kits.py      the files that a hospital's new kit may have
    revocations.py   a node's copy of the lists of revoked certificates
    succession.py    which generation of the ledger a node belongs to

Nothing here opens a connection. `transport/` uses these to decide whom to talk to.
"""
