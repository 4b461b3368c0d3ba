# Release 0.5 on separate machines

**The question for separate machines** is whether the new step's path is quicker than that of 0.4.0 where it was meant to be: with 40 hospitals and 16 servers, each on its own link. One machine
[is short of processors](full-machine.md), and shows no difference. 0.4.0 has run beside it on 60 machines for only 50 s. We also want the hospitals' pause in a renewal of the ledger, which needs the whole job,
and what a failure every 30 s costs. Fewer machines would share the links that the job waits for.
