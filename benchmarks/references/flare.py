"""The step on NVIDIA FLARE's cell network, under mutual TLS.

Cells are the layer under FLARE's jobs. Its split-learning example reaches them through auxiliary
requests, `Shareable`s and a relaying server; here a hospital asks its server directly, with bare
bytes. Words: `grpcs` or `satcp` choose another driver than TLS sockets, `streamed` sends
in chunks, and `shareable` also wraps the bytes as the example does.
"""

import threading
from pathlib import Path

from benchmarks.references import command_line, parties

# isort: split
from filelock import FileLock
from nvflare.apis.dxo import DXO, DataKind, from_shareable
from nvflare.apis.utils.decomposers import flare_decomposers
from nvflare.fuel.f3.cellnet.cell import Cell
from nvflare.fuel.f3.cellnet.defs import MessageHeaderKey, ReturnCode
from nvflare.fuel.f3.cellnet.utils import make_reply
from nvflare.fuel.f3.message import Message
from nvflare.lighter import utils as pki

from splitledger.config.node import host_of
from splitledger.protocol.models import Buffer

_ROUTE = {"channel": "split", "topic": "step"}
role, config, job, words = command_line()


def _pack(data: Buffer) -> object:
    if "shareable" in words:
        return DXO(DataKind.WEIGHTS, {"data": bytes(data)}).to_shareable()
    return data


def _unpack(message: Message) -> Buffer:
    return from_shareable(message.payload).data["data"] if "shareable" in words else message.payload


def _credentials(side: str) -> dict[str, str]:
    """FLARE wants certificates of its own making. Whichever node comes first is the authority.

    On separate machines, copy that node's `credentials/flare.*` into the other kits.
    """
    own, issuer = Path(config.credentials), pki.Identity("flare")
    root_key, root = own.parent / "flare.key", own.parent / "flare.pem"
    key, certificate = own / "flare.key", own / "flare.pem"
    with FileLock(own.parent / "lock"):
        if not root.exists():
            private, public = pki.generate_keys()
            root_key.write_bytes(pki.serialize_pri_key(private))
            signed = pki.generate_cert(issuer, issuer, private, public, ca=True)
            root.write_bytes(pki.serialize_cert(signed))
    private, public = pki.generate_keys()
    signer, subject = pki.load_private_key_file(root_key), pki.Identity(config.name)
    host = host_of(config.servers[config.name]) if role == "trunk" else None
    signed = pki.generate_cert(subject, issuer, signer, public, server_default_host=host)
    key.write_bytes(pki.serialize_pri_key(private))
    certificate.write_bytes(pki.serialize_cert(signed))
    files = {"ca_cert": root, f"{side}_cert": certificate, f"{side}_key": key}
    return {name: str(path) for name, path in files.items()} | {"connection_security": "mtls"}


def main() -> None:
    flare_decomposers.register()
    server = config.name if role == "trunk" else parties.server_of(job, config.name)
    scheme = min(words & {"grpcs", "satcp"}, default="stcp")
    name, side = ("server", "server") if role == "trunk" else (config.name, "client")
    url, names = f"{scheme}://{config.servers[server]}", {"server": server}
    cell = Cell(name, url, True, _credentials(side), auth_identity_map=names)
    carrier = cell if words & {"streamed", "shareable"} else cell.core_cell
    if role == "trunk":
        trunk = parties.Server(config, job)

        def answer(request: Message) -> Message:
            body = trunk.answer(request.get_header("lane"), _unpack(request))
            return make_reply(ReturnCode.OK, body=_pack(body))

        carrier.register_request_cb(**_ROUTE, cb=answer)
        cell.start()
        threading.Event().wait()
    connected = threading.Event()
    cell.core_cell.set_cell_connected_cb(lambda _: connected.set())
    cell.start()
    hospital = parties.Hospital(config, job)
    connected.wait()

    def ask(lane: int, data: Buffer) -> Buffer:
        request = Message({"lane": f"{name}/{lane}"}, _pack(data))
        reply = carrier.send_request(**_ROUTE, target="server", request=request, timeout=120)
        assert reply.get_header(MessageHeaderKey.RETURN_CODE) == ReturnCode.OK, reply.headers
        return _unpack(reply)

    parties.side_by_side(job.in_flight, lambda n: hospital.train(lambda data: ask(n, data)))


if __name__ == "__main__":
    main()
