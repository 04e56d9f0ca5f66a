"""What a network alone needs for a timestep's halos: plain TCP, and no computing.

    python -m benchmarks.md.bare_halos NUMBER HOST HOST ...

Start it on all the hosts within a minute, each with its own place in the list. Like `md`'s domains,
a host begins an exchange only when it has all its partners' messages of the one before.
"""

import contextlib
import os
import socket
import time

import click

_PARTNERS, _BYTES = (2, 6, 16), (128, 135_000, 540_000)
_EXCHANGES, _WARM_UP, _PATIENCE_S = 100, 20, 60


def connect(here: int, hosts: list[str], port: int, reach: int) -> dict[int, socket.socket]:
    """By their distance along a ring. Each host listens on `port` plus its number."""
    links = {}
    with socket.create_server((hosts[here], port + here), backlog=reach) as server:
        server.settimeout(_PATIENCE_S)
        for distance in range(1, reach + 1):
            other = (here + distance) % len(hosts)
            links[distance] = _call((hosts[other], port + other))
            links[distance].sendall(bytes([distance]))
        for _ in range(reach):
            link, _ = server.accept()
            links[-link.recv(1)[0]] = link
    for link in links.values():
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        link.setblocking(False)
    return links


def _call(address: tuple[str, int]) -> socket.socket:
    deadline = time.monotonic() + _PATIENCE_S
    while time.monotonic() < deadline:
        with contextlib.suppress(ConnectionRefusedError):
            return socket.create_connection(address)
        time.sleep(0.1)
    raise click.ClickException(f"{address[0]} has not started")


def exchange(links: list[socket.socket], size: int) -> None:
    data = memoryview(bytes(size))
    unsent, missing = dict.fromkeys(links, size), dict.fromkeys(links, size)
    while any(unsent.values()) or any(missing.values()):
        for link in links:
            with contextlib.suppress(BlockingIOError):
                unsent[link] -= unsent[link] and link.send(data[: unsent[link]])
            with contextlib.suppress(BlockingIOError):
                if missing[link]:
                    if not (arrived := link.recv(missing[link])):
                        raise click.ClickException("a partner has left")
                    missing[link] -= len(arrived)
        os.sched_yield()


@click.command(help=__doc__)
@click.argument("number", type=int)
@click.argument("hosts", nargs=-1, required=True)
@click.option("--port", default=7500, help="The first. Each host has one.")
def main(number: int, hosts: tuple[str, ...], port: int) -> None:
    links = connect(number, [*hosts], port, max(_PARTNERS) // 2)
    for count in _PARTNERS:
        partners = [link for distance, link in links.items() if abs(distance) <= count // 2]
        for total in _BYTES:
            for exchanges in (_WARM_UP, _EXCHANGES):
                began = time.perf_counter()
                for _ in range(exchanges):
                    exchange(partners, total // count)
            each_ms = (time.perf_counter() - began) / _EXCHANGES * 1000
            click.echo(f"{count} partners, {total:,} bytes in all: {each_ms:.2f} ms")


if __name__ == "__main__":
    main()
