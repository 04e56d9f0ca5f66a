"""A task's own waits are its cost. Waiting for its core is the node's."""

import os
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest

from lockstep.board import WorkerHandle
from lockstep.model import builder, pickling
from lockstep.node.boards import shared_board
from lockstep.protocol.work import Call
from lockstep.worker.execute import Runner
from lockstep.worker.values import Heap


def compute_and_join():
    thread = threading.Thread(target=time.sleep, args=(0.001,))
    thread.start()
    thread.join()
    until = time.thread_time() + 0.2
    while time.thread_time() < until:
        pass


@pytest.mark.skipif(not Path("/proc/self/schedstat").exists(), reason="the kernel does not say")
def test_a_task_that_waits_once_does_not_hide_a_crowded_core():
    board, cpus = shared_board(1), os.sched_getaffinity(0)
    call = Call(pickling.dumps((compute_and_join, (), {}, None), builder.references), [], 0, [])
    os.sched_setaffinity(0, {min(cpus)})
    spin = [sys.executable, "-c", "print(flush=True)\nwhile True: pass"]
    rivals = [subprocess.Popen(spin, stdout=subprocess.PIPE) for _ in range(4)]
    try:
        for rival in rivals:
            rival.stdout.readline()
        _, usage = Runner(Heap(board.source)).call(WorkerHandle(board.seat(0)), call)
    finally:
        os.sched_setaffinity(0, cpus)
        for rival in rivals:
            rival.kill()
            rival.communicate()
    assert usage.cost_s < usage.wall_s - usage.useful_s
