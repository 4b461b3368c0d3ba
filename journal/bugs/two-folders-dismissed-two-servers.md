# Commands from two copies of the alliance's folder left all servers on one machine

**How it showed.** A developer suspected it. In a test, two copies of the folder each retired one of three servers
between jobs, and only one machine was left.

**Cause.** [The lock](two-servers-left-at-once.md) lay in the folder. A suspended command could also have held it for
ever.

**Fix.** The lock is deleted. A command first tells two other machines that the server is leaving, then asks them what
they have heard, and only then says that it has left. Two commands that would leave one machine have both spoken to that
machine, so at least one sees the other, refuses, and takes its word
back. No server counts as leaving while that would leave one machine.

**Test.** `tests/installation/test_operators_slips.py`: `test_two_copies_of_the_folder_do_not_leave_one_machine`.

**Cost.** Both commands may be refused. One that is killed before it takes its word back leaves its server draining, as
an interrupted `drain` does. `Dismissed` has two more fields. Two operators who each retire two machines, on two sides
of a split network, still cannot see each other. Only a majority could prevent that, and `retire` must work when half of
the machines are gone. So the runbook allows `retire` only for a machine that is known to be gone.

**Tried and failed.** At first a refused command's word stayed. A tester of that fix showed that it came to life when a
server was added, so that one machine's loss then made every command fail.
