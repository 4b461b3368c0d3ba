"""What a hospital's link allows: a program that only moves a step's bytes, over plain TCP.

    python benchmarks/moving.py                       # on each server's machine
    python benchmarks/moving.py HOST HOST HOST HOST   # on a hospital's

Each host gets one connection, which stands for one step in flight: 16 MiB go up, and then as many
come down. Uploads take turns, which is quicker than letting them overlap.
"""

import argparse
import contextlib
import socket
import threading
import time

PAYLOAD_BYTES = 16 << 20
BACKLOG_BYTES = 1 << 19
WARMING_S = 5


def receive(connection: socket.socket, payload: bytearray) -> bool:
    return connection.recv_into(payload, 0, socket.MSG_WAITALL) == len(payload)


def echo(connection: socket.socket) -> None:
    payload = bytearray(PAYLOAD_BYTES)
    with connection, contextlib.suppress(ConnectionError):
        while receive(connection, payload):
            connection.sendall(payload)


def serve(port: int) -> None:
    with socket.create_server(("", port)) as listener:
        while True:
            threading.Thread(target=echo, args=[listener.accept()[0]], daemon=True).start()


def steps_per_s(hosts: list[str], port: int, seconds: float, most_per_s: float) -> float:
    began_s, ends_s, uplink = time.monotonic(), list[float](), threading.Lock()

    def keep_moving(host: str, due_s: float) -> None:
        payload = bytearray(PAYLOAD_BYTES)
        with socket.create_connection((host, port)) as connection:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, BACKLOG_BYTES)
            while True:
                time.sleep(max(0, due_s - time.monotonic()))
                due_s += len(hosts) / most_per_s
                with uplink:
                    connection.sendall(payload)
                if not receive(connection, payload):
                    return
                ends_s.append(time.monotonic())

    for place, host in enumerate(hosts):
        first_s = began_s + place / most_per_s
        threading.Thread(target=keep_moving, args=[host, first_s], daemon=True).start()
    time.sleep(WARMING_S + seconds)
    return sum(end_s > began_s + WARMING_S for end_s in ends_s) / seconds


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hosts", nargs="*")
    parser.add_argument("--port", type=int, default=7444)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--most-per-s", type=float, default=1000, help="for a smaller site")
    given = parser.parse_args()
    if given.hosts:
        print(
            f"{steps_per_s(given.hosts, given.port, given.seconds, given.most_per_s):.2f} steps/s"
        )
    else:
        serve(given.port)
