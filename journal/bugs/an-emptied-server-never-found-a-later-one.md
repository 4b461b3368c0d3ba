# A server that had lost its disk never asked a server that was added later

**How it showed.** An independent test of the core found it. Every other server in one server's node file had been
replaced. When that server lost its disk, it dialled only the drained server, and no step was saved.

**Cause.** It knew of later servers only from the queue that it had lost, and the ledger had trimmed their notices.

**Fix.** Each trim also leaves the later servers' addresses in the ledger. A server that lacks the queue asks those
servers, and any whose notice is still there. Their answers must fit the ledger's hash of the queue, as before. A ledger
that release 0.3.0 has trimmed gets the addresses with its next trim.

**Test.** `tests/installation/test_scribe.py`: `test_an_emptied_server_finds_one_that_its_node_file_lacks`.
