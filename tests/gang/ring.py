"""A gang on a ring, whose results follow from every rank's every step."""

import contextlib
import json
import os
import signal
import socket
import sys
import time
from pathlib import Path

import numpy as np

import lockstep

SETTINGS = json.loads(lockstep.input_file("settings.json", may_change=True).read_text())


def reset_own_connection():
    with socket.create_server(("127.0.0.1", 0)) as server:
        near, far = socket.create_connection(server.getsockname()), server.accept()[0]
    with far:
        for _ in range(3):
            near.send(b"half is never read")
            far.send(far.recv(9))
            near.recv(9)
    with near, contextlib.suppress(ConnectionResetError):
        raise AssertionError(f"no reset, but {near.recv(1)}")


def misbehave(rank, step):
    flaw = SETTINGS.get("flaw")
    if not flaw or (rank.number, step.number) != (rank.count - 1, SETTINGS["flawed_step"]):
        return
    if once := SETTINGS.get("once"):
        if Path(once).exists():
            return
        Path(once).touch()
    if flaw == "dawdles":
        reset_own_connection()
        time.sleep(3)
        return
    if flaw == "raises":
        raise ValueError("the last rank's own words")
    if flaw == "leaves":
        sys.exit(0)
    print("the last rank's own words", file=sys.stderr)
    if flaw == "aborts":
        sys.modules["mpi4py.MPI"].COMM_WORLD.Abort(3)
    victim = os.getppid() if flaw == "kills its launcher" else os.getpid()
    os.kill(victim, signal.SIGSTOP if flaw == "is stopped" else signal.SIGKILL)


def main(rank):
    from mpi4py import MPI

    world = MPI.COMM_WORLD
    assert (world.rank, world.size) == (rank.number, rank.count)
    shown = rank.restored.get("shown", np.full(100, rank.number, np.uint64)).copy()
    hidden = rank.restored.get("hidden", np.ones(100, np.uint64)).copy()
    ballast = np.zeros(SETTINGS.get("state_bytes", 0), np.uint8)
    for step in rank.steps():
        if step.is_replay:
            print(f"rank {rank.number} replays step {step.number}")
        misbehave(rank, step)
        for _ in range(SETTINGS.get("rounds", 3)):
            until = time.thread_time() + SETTINGS.get("round_s", 0.0)
            while time.thread_time() < until:
                pass
            halo = shown.copy()
            world.Sendrecv_replace(halo, (rank.number + 1) % rank.count)
            hidden = hidden * 5 + halo
            world.Allreduce(hidden, total := np.empty_like(hidden))
            shown = shown * 3 + total + (hidden >> 7)
        step.save("shown", shown)
        step.save("log", time.time(), checked=SETTINGS.get("checks_log", False))
        step.save_state("hidden", hidden)
        step.save_state("ballast", ballast)


@lockstep.task
def first(shown):
    return int(shown[0])


def analyse(step):
    assert step.names == ("log", "shown")
    step.publish("firsts", step.gather(first(step.snapshot("shown"))))


program = lockstep.Program(
    simulate=lockstep.Gang(main, replay="state_bytes" in SETTINGS),
    analyse=analyse,
    partitions=SETTINGS.get("ranks") or lockstep.rank_count(),
    steps=SETTINGS["steps"],
    keep_every=SETTINGS.get("keep_every", 0),
)
