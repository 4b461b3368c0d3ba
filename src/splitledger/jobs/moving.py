"""`splitledger move`: lets a copy of a hospital's kit train although a trunk server is silent.

A copy looks just like a backup, which may lack a withdrawal that only the silent server holds
(`restores.py`). Only the old kit knows that it has every answer. So it leaves a sealed note, which
names the hospital's last starts in the queue. The first start of any copy makes the note void.
"""

from splitledger.errors import BadInputError, FatalError
from splitledger.jobs import commands
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.storage.files import is_in_use


async def hand_over(copy: QueueReplica) -> None:
    if is_in_use(copy.kit.queue):
        raise BadInputError(
            f"{copy.config.name} is running. Stop `splitledger serve`, and run this command again."
        )
    async with commands.up_to_date(copy) as contacts:
        if not contacts.has_heard_all or contacts.may_lack_a_withdrawal:
            awaited = ", ".join(contacts.silent) if contacts.has_heard_all else contacts.awaited
            raise FatalError(
                f"This kit may lack a withdrawal, as there is no answer from {awaited}. Nothing "
                "has changed. Run this command on the old machine, before you copy the kit."
            )
        copy.hand_over()
