# `provision` counted a retired server, and called a fatal loss harmless

**Who found it.** An independent test of the operator's tools, on release 0.3.0.

**What happened.** Both remaining servers were in one zone, and `provision` said that nothing is lost with that zone.

**The cause.** A server that has left must stay in the alliance file, and the check counted every server of the file.

**The fix.** `provision` leaves out the servers that the folder's copy of the queue calls gone.

**The test.** `test_a_server_that_has_left_protects_no_zone`.
