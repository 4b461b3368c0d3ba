# A clock that was wrong at boot ended a node for good

**Who found it.** A reader of the code, on release 0.3.0.

**What happened.** `serve` took its certificate for expired, and exited with the status after which systemd does not restart it. The node
stayed down after the clock had been set.

**The cause.** An expired certificate counted as a problem that only a person can mend.

**The fix.** `serve` still exits with status 2, but no longer tells the service manager to give up.

Two lines of the unit changed with it, both from reading and neither tried under systemd: a drained server, which exits with 0, is not
restarted, and the kernel's killing of one fork does not stop the whole node.

**The test.** `tests/alliance/test_mistakes.py`: `test_a_service_manager_is_not_told_to_give_up_on_a_wrong_clock`.
