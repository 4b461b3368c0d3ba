"""Takes lost papers back from the mirror before any study is read.

The records of studies decide which studies are held out, so to read without them is to misread.
"""

from pathlib import Path

from splitledger.config.node import NodeConfig
from splitledger.data import sides
from splitledger.hospital.keeping import keep_model
from splitledger.identity.credentials import Credentials


async def take_back_lost_papers(config: NodeConfig) -> None:
    own = Credentials(Path(config.credentials))
    if config.mirror and own.studies.exists() and not sides.own_path(own.folder).exists():
        await keep_model(config)
