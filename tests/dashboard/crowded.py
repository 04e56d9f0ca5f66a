"""A made-up survey of 1,000 nodes, behind the real server."""

import asyncio
import contextlib
import math
import queue
import threading
import time

from lockstep.dashboard import server
from lockstep.protocol.client import ClusterStatus, NodeStatus, RunStatus, StepStats
from lockstep.protocol.record import Member, Phase, RunRecord, RunSpec

SILENT, SLOW = 617, 240
STEPS = 100_000


class Crowded:
    """Also counts what it is asked for."""

    credential = None
    spent = False

    def __init__(self, steps=STEPS):
        self.watches = self.surveys = 0
        self.read, self.others = [], []
        self.nodes = list(map(_node, range(1000)))
        spec = RunSpec(name="long", bundle=b"", partitions=4000, steps=2 * steps)
        ends = {"saved": steps, "published": steps - 1}
        record = RunRecord(id="a", user="u", submitted_at=0, spec=spec, phase=Phase.RUNNING, **ends)
        stats = [StepStats(n, 3.0 * n, 1, 5, 3, 20_000, 12_000, 1) for n in range(steps)[-2000:]]
        self.status = RunStatus(record, steps, 1000, (20_000, 12_000), "a reason", [], stats)

    def survey(self):
        self.surveys += 1
        runs = [self.status, *self.others]
        return ClusterStatus("controller-0", 1, self.nodes, runs, [])

    def watch(self, run):
        self.watches += 1
        while True:
            yield from (each for each in (self.status, *self.others) if each.record.id == run)
            time.sleep(0.2)

    def results(self):
        return self

    def last_step(self, status):
        return status.record.published

    def origin(self, status, step):
        return None

    def line(self, status, step):
        self.read.append(step)
        return b'{"step": %d, "energy": %f}' % (step, math.sin(step / 9000))

    def close(self):
        pass


def _node(number):
    member = Member(f"node-{number:03}", f"rack-{number // 40}", 1, "", 0, 0)
    state, speed = "silent" if number == SILENT else "up", 0.25 if number == SLOW else 1.0
    busy = 0.75 + 0.25 * math.sin(number / 70)
    return NodeStatus(member, state, 32, (20, 12), busy, speed, 1.0, 0, 0, 0, ["a"])


@contextlib.contextmanager
def serving(source):
    """Yields the address and the pass."""
    ready, loop = queue.Queue(), asyncio.new_event_loop()
    task = loop.create_task(server.serve(source, server.Options(port=0), lambda *a: ready.put(a)))
    thread = threading.Thread(target=loop.run_until_complete, args=(asyncio.wait([task]),))
    thread.start()
    try:
        yield ready.get(timeout=60)
    finally:
        loop.call_soon_threadsafe(task.cancel)
        thread.join()
        loop.close()
