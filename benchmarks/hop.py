"""The time of one halo exchange between two nodes, beside the same bytes over a bare TLS link.

    python -m benchmarks.hop              # on four idle cores

Two partitions, one on each node, swap a block and run an empty task, thousands of times a step.
"""

import multiprocessing
import socket
import statistics
import tempfile
import time
from itertools import pairwise
from pathlib import Path

import click

import lockstep
from lockstep.net import tls
from lockstep.net.authority import Authority
from lockstep.net.credentials import Credential, Role

_ROUNDS = 2000
_PROGRAM = """
import numpy as np
import lockstep

@lockstep.task
def answer(theirs):
    return np.zeros({nbytes}, np.uint8)

def simulate(step):
    def swap(mine, turn):
        return answer(step.exchange(mine, to=[other], sources=[other]))

    other = 1 - step.partition
    step.save("block", step.repeat({rounds}, swap, answer(None)))

program = lockstep.Program(simulate=simulate, analyse=lambda step: None, partitions=2, steps=8)
"""


def through_lockstep(folder: Path, nbytes: int) -> float:
    (file := folder / "swap.py").write_text(_PROGRAM.format(nbytes=nbytes, rounds=_ROUNDS))
    with lockstep.run(file, nodes=2, cores=2, out=folder / f"out-{nbytes}", policy="lend") as run:
        seen = [time.monotonic() for _ in run]
    return statistics.median(later - one for one, later in pairwise(seen)) / _ROUNDS


def over_bare_tls(credential: Credential, nbytes: int) -> float:
    with socket.create_server(("127.0.0.1", 0)) as listener:

        def serve() -> None:
            plain = listener.accept()[0]
            tls.tune(plain, 10)
            _swap(credential.server_context().wrap_socket(plain, server_side=True), nbytes)

        (server := multiprocessing.get_context("fork").Process(target=serve)).start()
        hop_s = _swap(tls.connect(credential, *listener.getsockname(), Role.NODE, 10), nbytes)
    server.join()
    return hop_s


def _swap(link: socket.socket, nbytes: int) -> float:
    link.settimeout(None)
    link.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4 << 20)  # Both sides send first.
    mine, theirs, began = bytes(nbytes), memoryview(bytearray(nbytes)), time.monotonic()
    for _ in range(_ROUNDS):
        link.sendall(mine)
        at = 0
        while at < nbytes:
            at += link.recv_into(theirs[at:])
    return (time.monotonic() - began) / _ROUNDS


@click.command(help=__doc__)
@click.option("--bytes", "sizes", type=int, multiple=True, default=(1024, 102_400))
def main(sizes: tuple[int, ...]) -> None:
    with tempfile.TemporaryDirectory(prefix="lockstep-hop-") as scratch:
        folder = Path(scratch)
        credential = Credential(Authority(folder / "authority").issue(Role.NODE, "bare"))
        for nbytes in sizes:
            bare, ours = 1e6 * over_bare_tls(credential, nbytes), through_lockstep(folder, nbytes)
            click.echo(f"{nbytes} bytes: Lockstep {1e6 * ours:.0f} µs, bare TLS {bare:.0f} µs")


if __name__ == "__main__":
    main()
