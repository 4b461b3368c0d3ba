# Moving a hospital while a server is down

## The problem

A trial copied a hospital's kit to a new machine while one of four servers was down. The copy did not train until that server was back, or a person approved
the job again. A copy looks like a backup, and a backup may lack a `decline`. If the ledger was down then, only two servers hold that withdrawal. One may be the
silent one, and the other may lie.

## Options

| Option | Result |
|---|---|
| Accept a quorum of zones once the ledger has all withdrawals | This was the plan. But no server that answers can know what the silent one took just before it failed. `test_a_restored_site_waits_for_the_only_honest_server_that_holds_its_withdrawal` is that very case. Not built. |
| Have three machines hold a withdrawal | `decline` would then fail while the ledger and one of three servers are down. Stopping must be easier than moving. Not built. |
| **Let the old kit vouch for its copy** | Built, as `splitledger move`. |

Only the old kit knows that it has every answer. `move` leaves a note that is sealed with the secret, and names the hospital's starts in the queue. A copy that has
heard from the servers of all zones but one trusts the note, unless the queue has a later start. So a backup of the moved kit is void from the first start on.
Until then, `decline` in such a kit exits 1 unless the ledger has the answer.

## What is left

A kit that was copied without `move`, or restored because its machine was lost, still waits for the silent server or for `approve`. So does one whose files' times
of change were reset, as by a recursive `chgrp`. From where the hospital stands, those cannot be told from the case above.
