"""The step on `torch.distributed.rpc`, over sockets and without TLS, which it has not got.

A server and its hospitals are one group. Bytes travel as tensors, which TensorPipe sends from
their own memory. Words: `multiplexed` spreads each tensor over several connections. On separate
machines, name each one's network interface in `TP_SOCKET_IFNAME`.
"""

import os
import threading

from benchmarks.references import command_line, parties

# isort: split
import torch
from torch.distributed import rpc

from splitledger.protocol.models import Buffer

_server: parties.Server


def answer(lane: str, request: torch.Tensor) -> torch.Tensor:
    return _tensor(_server.answer(lane, request.numpy().data))


def _tensor(data: Buffer) -> torch.Tensor:
    return torch.frombuffer(data, dtype=torch.uint8)


def main() -> None:
    global _server
    role, config, job, words = command_line()
    server = config.name if role == "trunk" else parties.server_of(job, config.name)
    group = [server, *parties.hospitals_of(job, server)]
    os.environ["GLOO_SOCKET_IFNAME"] = os.environ.setdefault("TP_SOCKET_IFNAME", "lo")
    options = rpc.TensorPipeRpcBackendOptions(
        init_method=f"tcp://{config.servers[server]}",
        rpc_timeout=600,
        num_worker_threads=16 if "crowded" in words else config.threads,
        _transports=["uv"],
        _channels=["mpt_uv" if "multiplexed" in words else "basic"],
    )
    if role == "trunk":
        _server = parties.Server(config, job)
    rank = group.index(config.name)
    rpc.init_rpc(config.name, rank=rank, world_size=len(group), rpc_backend_options=options)
    if role == "trunk":
        threading.Event().wait()
    hospital = parties.Hospital(config, job)

    def ask(lane: int, request: Buffer) -> Buffer:
        arguments = f"{config.name}/{lane}", _tensor(request)
        return rpc.rpc_sync(server, answer, arguments).numpy().data

    parties.side_by_side(job.in_flight, lambda n: hospital.train(lambda data: ask(n, data)))


if __name__ == "__main__":
    main()
