"""Makes `stop` outlast a restore of all servers.

`stop` writes to the job's log, which a restore takes back. So it also tells the queue at which step
it came, as one of the operator's final orders. Once that notice is repeated, the hospitals train
the lost steps again, and the servers stop the job where the operator had stopped it.
"""

import asyncio
import contextlib
import logging

from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.config.timing import QUEUE_PATIENCE_S
from splitledger.errors import BadInputError, FatalError
from splitledger.jobs import commands, final_orders, leaving
from splitledger.protocol.notices import StopAt

log = logging.getLogger(__name__)


async def remember(folder: RunFolder, saved: int) -> None:
    """The job has stopped already, so nothing here may fail the command."""
    order = StopAt(folder.node(OPERATOR).run, saved)
    try:
        copy = await leaving.installation_of(folder)
    except (BadInputError, OSError) as error:
        log.warning("This order cannot be noted, so repeat it after any restore: %s", error)
        return
    if not copy:
        return
    try:
        async with asyncio.timeout(QUEUE_PATIENCE_S), commands.up_to_date(copy) as contacts:
            await commands.say(copy, contacts, order)
    except (BadInputError, FatalError, OSError):  # under `start`, the servers may have exited
        final_orders.note(copy, order)  # so a later command tells the queue, if the job needs that


async def repeat_if_lost(folder: RunFolder) -> None:
    """For `resume`, since a backup is of a paused job."""
    copy = None
    with contextlib.suppress(BadInputError, OSError):  # then `stop` could note nothing either
        copy = await leaving.installation_of(folder)
    if copy and final_orders.was_stopped(copy, folder.node(OPERATOR).run):
        async with commands.up_to_date(copy):
            pass
