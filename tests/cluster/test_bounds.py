"""A number that the log has taken is read back from every file into which it is written."""

from pathlib import Path

import msgspec
from msgspec.structs import replace

from splitledger.cluster.logbook import Logbook
from splitledger.config.files import write_toml
from splitledger.config.folder import RunFolder
from splitledger.config.job import Job
from splitledger.config.node import load_node
from splitledger.config.zones import NO_ZONES
from splitledger.operations.provision import node_config
from splitledger.protocol.entries import Admit, encode


def test_the_files_hold_as_many_studies_as_the_log(tmp_path: Path) -> None:
    admit = msgspec.msgpack.decode(encode(Admit("late", 2**31 - 1)), type=Admit)
    folder, admitted = RunFolder(tmp_path), {admit.hospital: admit.studies}
    folder.launcher.mkdir()
    folder.node_file("late").parent.mkdir()
    Logbook("0" * 32, Job(studies=(8,)).identity(), "", admitted=admitted).save(folder)
    config = node_config(
        "late", "0123abcd", {"trunk-0": "localhost:1"}, {}, NO_ZONES, None, None, 2
    )
    write_toml(folder.node_file("late"), replace(config, admitted=admitted))
    assert Logbook.load(folder).admitted == load_node(folder.node_file("late")).admitted == admitted
