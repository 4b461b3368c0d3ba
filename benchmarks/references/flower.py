"""The step on Flower's gRPC stream, with a client for each step in flight.

In Flower the server asks and the client answers. So the answer to one `fit` carries what the
hospital has to say, and the next `fit` what the trunk makes of it: two round trips a step, and no
barrier between clients. The bytes go in as they are, without NumPy's serialisation.
Words: `numpy` serialises them as Flower's examples do, and `tls` encrypts the link and proves the
server's name, on one machine.
"""

import logging
import os
import socket
import time
from pathlib import Path

from benchmarks.references import command_line, parties

# isort: split
os.environ["FLWR_TELEMETRY_ENABLED"] = "0"

import flwr
import numpy
from flwr.common import Code, FitIns, FitRes, Parameters, Status, bytes_to_ndarray, ndarray_to_bytes

from splitledger.config.folder import RunFolder
from splitledger.config.node import split_address
from splitledger.identity.authorities import Authorities
from splitledger.protocol.models import Buffer

role, config, job, words = command_line()


def _pack(data: Buffer) -> Parameters:
    if "numpy" in words:
        return Parameters([ndarray_to_bytes(numpy.frombuffer(data, numpy.uint8))], "numpy.ndarray")
    return Parameters([bytes(data)], "raw")


def _unpack(parameters: Parameters) -> Buffer:
    (data,) = parameters.tensors
    return bytes_to_ndarray(data).data if "numpy" in words else data


class Lane(flwr.client.Client):
    def __init__(self, hospital: parties.Hospital) -> None:
        self._lane = hospital.lane()

    def fit(self, ins: FitIns) -> FitRes:
        request = self._lane.send(_unpack(ins.parameters) or None)
        return FitRes(Status(Code.OK, ""), _pack(request), 0, {})


class Driver(flwr.server.Server):
    def __init__(self, server: parties.Server, lanes: int) -> None:
        super().__init__(client_manager=flwr.server.SimpleClientManager())
        self._server, self._lanes = server, lanes

    def fit(self, num_rounds: int, timeout: float | None) -> None:
        clients = self.client_manager().sample(self._lanes)
        parties.side_by_side(self._lanes, lambda lane: self._drive(clients[lane]))

    def _drive(self, client: flwr.server.client_proxy.ClientProxy) -> None:
        answer = b""
        while True:
            said = client.fit(FitIns(_pack(answer), {}), None, None)
            answer = self._server.answer(client.cid, _unpack(said.parameters))


def _keys() -> tuple[bytes, ...]:
    authorities = Authorities(RunFolder(Path(config.job).parent).authorities)
    own = authorities.issue(config.name, Path(config.credentials), ["127.0.0.1"])  # gRPC checks it
    return tuple(path.read_bytes() for path in (own.core_authority, own.certificate, own.key))


def main() -> None:
    logging.getLogger("flwr").setLevel(logging.ERROR)
    keys = _keys() if "tls" in words else None
    if role == "trunk":
        lanes = max(1, job.in_flight * len(parties.hospitals_of(job, config.name)))
        flwr.server.start_server(
            server_address=config.listen,
            server=Driver(parties.Server(config, job), lanes),
            certificates=keys,
        )
    hospital = parties.Hospital(config, job)
    address = config.servers[parties.server_of(job, config.name)]
    while socket.socket().connect_ex(split_address(address)):  # a client tries only once
        time.sleep(0.5)
    parties.side_by_side(
        job.in_flight,
        lambda _: flwr.client.start_client(
            server_address=address,
            client=Lane(hospital),
            root_certificates=keys and keys[0],
        ),
    )


if __name__ == "__main__":
    main()
