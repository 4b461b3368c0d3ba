"""A connection keeps its host's congestion control, and only our own pace spares it BBR's pause."""

import asyncio
import math
import socket

import pytest

from splitledger.transport import routes, tuning

CONGESTION = socket.IPPROTO_TCP, socket.TCP_CONGESTION


class Watched(socket.socket):
    chosen: tuple[bytes, ...] = ()

    def setsockopt(self, *words) -> None:
        super().setsockopt(*words)
        self.chosen += words[2:] if words[:2] == CONGESTION else ()


@pytest.mark.parametrize(
    ("algorithm", "bytes_s", "is_renewed"),
    [
        (b"bbr", 10**6, True),
        (b"bbr", 10**15, False),  # the kernel goes far below our pace
        (b"bbr", math.inf, False),
        (b"reno", 10**6, False),
    ],
)
def test_bbr_starts_afresh_only_at_our_pace(monkeypatch, algorithm, bytes_s, is_renewed):
    monkeypatch.setattr(tuning, "RENEW_BBR_S", -1)
    with socket.create_server(("127.0.0.1", 0)) as listener, Watched() as plain:
        try:
            plain.setsockopt(*CONGESTION, algorithm)
        except OSError:
            pytest.skip("this kernel does not offer that algorithm")
        plain.connect(listener.getsockname())
        tuning.Tuning(plain).spare_it_the_pause(bytes_s)
        assert plain.chosen[1:] == ((b"reno", b"bbr") if is_renewed else ())
        assert plain.getsockopt(*CONGESTION, 16).rstrip(b"\0") == algorithm


def test_a_local_connection_never_begins_with_the_host_s_algorithm() -> None:
    """If that is BBR, the connection would stay paced for good."""
    chosen: list[bytes] = []

    def note(plain: socket.socket) -> None:
        chosen.append(plain.getsockopt(*CONGESTION, 16).rstrip(b"\0"))

    with routes.listener_at("127.0.0.1:0") as listener:
        dialling = routes.Routes(None, note).connect("{}:{}".format(*listener.getsockname()))
        with asyncio.run(dialling), listener.accept()[0] as accepted:
            note(accepted)
    assert chosen == [b"reno", b"reno"]
