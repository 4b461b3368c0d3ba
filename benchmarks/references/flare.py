"""The step on NVIDIA FLARE's cell network, under mutual TLS.

Cells are the layer under FLARE's jobs. Its split-learning example reaches them through auxiliary
requests, `Shareable`s and a relaying server; here a hospital asks its server directly, with bare
bytes. Words: `grpcs` or `satcp` choose another driver than TLS sockets, and `streamed`
sends in chunks, as FLARE does for a job's messages.
"""

import threading
from pathlib import Path

from benchmarks.references import command_line, parties

# isort: split
from filelock import FileLock
from nvflare.fuel.f3.cellnet.cell import Cell
from nvflare.fuel.f3.cellnet.defs import MessageHeaderKey, ReturnCode
from nvflare.fuel.f3.cellnet.utils import make_reply
from nvflare.fuel.f3.message import Message
from nvflare.lighter import utils as pki

from splitledger.config.node import NodeConfig
from splitledger.protocol.models import Buffer

_ROUTE = {"channel": "split", "topic": "step"}


def _credentials(config: NodeConfig, side: str) -> dict[str, str]:
    """FLARE wants certificates of its own making. Whichever node comes first is the authority."""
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
    signed = pki.generate_cert(subject, issuer, signer, public, server_default_host="127.0.0.1")
    key.write_bytes(pki.serialize_pri_key(private))
    certificate.write_bytes(pki.serialize_cert(signed))
    files = {"ca_cert": root, f"{side}_cert": certificate, f"{side}_key": key}
    return {name: str(path) for name, path in files.items()} | {"connection_security": "mtls"}


def main() -> None:
    role, config, job, words = command_line()
    server = config.name if role == "trunk" else parties.server_of(job, config.name)
    scheme = min(words & {"grpcs", "satcp"}, default="stcp")
    name, side = ("server", "server") if role == "trunk" else (config.name, "client")
    url, names = f"{scheme}://{config.servers[server]}", {"server": server}
    cell = Cell(name, url, True, _credentials(config, side), auth_identity_map=names)
    carrier = cell if "streamed" in words else cell.core_cell
    if role == "trunk":
        trunk = parties.Server(job)

        def answer(request: Message) -> Message:
            body = trunk.answer(request.get_header("lane"), request.payload)
            return make_reply(ReturnCode.OK, body=body)

        carrier.register_request_cb(**_ROUTE, cb=answer)
        cell.start()
        threading.Event().wait()
    connected = threading.Event()
    cell.core_cell.set_cell_connected_cb(lambda _: connected.set())
    cell.start()
    hospital = parties.Hospital(config, job)
    connected.wait()

    def ask(lane: int, data: Buffer) -> Buffer:
        request = Message({"lane": f"{name}/{lane}"}, data)
        reply = carrier.send_request(**_ROUTE, target="server", request=request, timeout=120)
        assert reply.get_header(MessageHeaderKey.RETURN_CODE) == ReturnCode.OK, reply.headers
        return reply.payload

    parties.side_by_side(job.in_flight, lambda n: hospital.train(lambda data: ask(n, data)))


if __name__ == "__main__":
    main()
