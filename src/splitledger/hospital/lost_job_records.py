"""Takes lost job records back from the mirror before any study is read.

The records of studies decide which studies are held out, and the census decides the labels' noise.
So to read without them is to misread.
"""

import asyncio
import functools
import logging
from pathlib import Path

from splitledger.config.node import NodeConfig
from splitledger.config.timing import MIRROR_EVERY_S
from splitledger.data import drops
from splitledger.hospital.copies import Seals
from splitledger.hospital.dropping import spread_lists
from splitledger.hospital.job_records import OF_THE_STUDIES, JobRecordFiles, matching
from splitledger.hospital.keeping import first_look, mirror_of
from splitledger.identity.credentials import Credentials
from splitledger.protocol.steps import private_digest
from splitledger.system.concurrency import both

log = logging.getLogger(__name__)

_READING_TURNS = 75  # for one job record, as the starting weights may be large and the share slow


async def take_back_lost_job_records(config: NodeConfig) -> None:
    names, _ = await both(first_look(config), spread_lists(config))
    if not (files := mirror_of(config)):
        return
    own = Credentials(Path(config.credentials))
    seals = Seals(config.run, config.name, functools.partial(private_digest, own.secret()))
    job_records = JobRecordFiles(own.folder)
    try:
        for name in matching(OF_THE_STUDIES, names):
            async with asyncio.timeout(_READING_TURNS * MIRROR_EVERY_S):
                may_be_old = name == drops.REPLACED or await job_records.lacks(name)
                if may_be_old and (data := await seals.read(files, name)):
                    await job_records.take_back(name, data)
    except OSError as error:
        log.warning("starts without its mirror: %s", str(error) or "it does not answer")
