"""Two boards, joined by a real TLS link and its two threads."""

import contextlib
import ctypes
import os
import socket
import sys
import threading
import time

import pytest

from lockstep.board import Receiver, Sender, bytes_of, pack
from lockstep.net import streams
from lockstep.net.authority import Authority
from lockstep.net.credentials import Credential, Role
from lockstep.node.boards import shared_board
from lockstep.node.core.scheduling.partition_graph import Flow, Part
from lockstep.protocol.graph import Blob, Export, Graph, Imports, Side, Task
from tests.waiting import eventually

SIZES = [0, 1, 63, 5000, 300_000, 3_000_000, *range(100, 200)]


def post(board, here, step, graph, piece):
    flow = Flow(board, Side.SIMULATION, step, here, 1, ["giver", "taker"].__getitem__)
    assert Part(flow, here == "taker", pack(graph), piece).post(10**6)[1]


def give(board, step, contents):
    blobs = [Blob(b"form %d" % len(each), len(each), 0, len(each)) for each in contents]
    assert board.make_room(blobs)
    for blob, content in zip(blobs, contents, strict=True):
        bytes_of(blob)[:] = content
    slots = range(len(blobs))
    graph = Graph(len(blobs), groups=[[1]], given={str(slot): slot for slot in slots})
    graph.exports = [Export(slot, slot, 0) for slot in slots]
    post(board, "giver", step, graph, {str(slot): blobs[slot] for slot in slots})


def take(board, step, count):
    graph = Graph(count + 1, [Task("read", b"", [*range(count)], count, 1, 0)], groups=[[0]])
    graph.imports = [Imports(slot, slot, 0, "a block") for slot in range(count)]
    post(board, "taker", step, graph, {})


@contextlib.contextmanager
def linked(folder, giver, taker, senders=None):
    """A sender that is to join `senders` comes back often, as those of a node do."""
    credential = Credential(Authority(folder).issue(Role.NODE, "node"))
    ends, nudges = socket.socketpair(), os.pipe()

    def serve(server):
        with contextlib.closing(streams.opener(credential, server)(ends[server])) as stream:
            stream.shake_hands()
            with contextlib.suppress(OSError):
                if server:
                    Receiver(stream, taker).receive(nudges[1], "giver", 0)
                elif senders is None:
                    Sender(stream, giver).send("taker", 600, 1 << 40)
                else:
                    sender, senders[stream] = Sender(stream, giver), 0
                    while None not in senders:
                        senders[stream] += sender.send("taker", 0.05, 200_000)

    threads = [threading.Thread(target=serve, args=[server]) for server in (False, True)]
    for thread in threads:
        thread.start()
    try:
        yield nudges[0]
    finally:
        ends[0].shutdown(socket.SHUT_RDWR)
        give(giver, 99, [b"wakes the sender"])
        for thread in threads:
            thread.join()


@pytest.mark.parametrize("portable", [False, True])
def test_blocks_of_any_size_arrive_whole_and_are_let_go(tmp_path, monkeypatch, portable):
    if portable:
        monkeypatch.setattr(streams, "lib", None)
    giver, taker = shared_board(0), shared_board(0)
    contents = [os.urandom(size) for size in SIZES]
    give(giver, 0, contents)
    with linked(tmp_path, giver, taker) as nudges:
        take(taker, 0, len(contents))
        jobs = []
        while not jobs:  # An acknowledgement's link takes a nudge too.
            assert os.read(nudges, 1)
            jobs, _, _ = taker.collect()
        [job] = jobs
        inputs = job.call().inputs
        assert [bytes(bytes_of(blob)) for blob in inputs] == contents
        assert [(b.form, b.rows) for b in inputs] == [(b"form %d" % n, n) for n in SIZES]
        eventually(lambda: giver.used == 0)
        giver.deliver(acknowledged := taker.take("giver"), "taker", 0)
        assert len(acknowledged) == 1
        assert giver.in_flight() == -taker.in_flight() == len(SIZES) - 1


def test_several_links_to_one_node_share_its_blocks(tmp_path):
    giver, taker, senders = shared_board(0), shared_board(0), {}
    give(giver, 98, [b"makes the outbox"])
    with contextlib.ExitStack() as stack:
        for _ in range(3):
            stack.enter_context(linked(tmp_path, giver, taker, senders))
        stack.callback(senders.setdefault, None)
        eventually(lambda: len(senders) == 3)
        for step in range(5):
            give(giver, step, contents := [os.urandom(20_000 + each) for each in range(500)])
            take(taker, step, len(contents))
            [job] = eventually(lambda: (taker.collect() or [[]])[0])
            assert [bytes(bytes_of(blob)) for blob in job.call().inputs] == contents
            giver.deliver(taker.take("giver"), "taker", 0)
        eventually(lambda: giver.used == 0 and all(senders.values()))


def test_no_block_waits_for_the_agents_interpreter(tmp_path):
    """Also not one for a closed step, or one that finds the zone for small blocks full."""
    giver, taker = shared_board(0), shared_board(0)
    assert taker.make_room(crowd := [Blob(b"", -1, 0, 1 << 18) for _ in range(300)])
    taker.close_through(Side.SIMULATION, 0)
    give(giver, 1, [b"first"])
    keep_the_gil, interval_s = ctypes.PyDLL(None).usleep, sys.getswitchinterval()
    with linked(tmp_path, giver, taker):
        eventually(taker.in_flight)
        used, deadline = taker.used, time.monotonic() + 20
        sys.setswitchinterval(60)
        try:
            give(giver, 0, [b"too late"])
            give(giver, 2, [b"in time"])
            while taker.used == used and time.monotonic() < deadline:
                keep_the_gil(1000)
            assert taker.used == used + 64
        finally:
            sys.setswitchinterval(interval_s)
    assert not taker.broken and crowd
