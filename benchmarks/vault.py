"""Measures vaults alone: python -m benchmarks.vault MODE FOLDER"""

import argparse
import os
import tempfile
import time
from collections import deque
from pathlib import Path

import psutil
import xxhash

from benchmarks.probes import disk_bytes_per_s
from lockstep.board import bytes_of
from lockstep.protocol import vault as v
from lockstep.protocol.layout import Layout, pack_indices
from lockstep.protocol.record import Kind, Plan
from tests.vault.harness import BUNDLE, RUN, Lab, copy_of, key, packed_result, record

GB = 10**9


def cpu_s(nodes):
    return sum(sum(psutil.Process(node.process.pid).cpu_times()[:2]) for node in nodes)


def footprint(node):
    process = psutil.Process(node.process.pid)
    memory = process.memory_info()
    return (
        f"{(memory.rss - memory.shared) / 1e6:.1f} MB private, {process.num_fds()} descriptors, "
        f"{process.num_threads()} threads, {len(node.segments())} segments"
    )


def random_blob(node, nbytes):
    view = bytes_of(blob := node.room(nbytes))
    for start in range(0, nbytes, 1 << 24):
        view[start : start + (1 << 24)] = os.urandom(min(1 << 24, nbytes - start))
    blob.digest = xxhash.xxh3_128_digest(view)
    return {"a": blob}


def renamed(blobs, step):
    """Under its old name, a block would count as unchanged, and would not be sent."""
    return {f"{name}{step}": blob for name, blob in blobs.items()}


def save(nodes, step, kind, pieces, send=True, unchanged=False):
    """Each node that has pieces writes them, and sends them to the other."""
    futures = []
    for index, own in enumerate(pieces):
        for number, piece in enumerate(own):
            blobs = piece if unchanged else renamed(piece, step)
            name = key(step, index * len(own) + number, kind=kind)
            futures.append(nodes[index].ask(v.Write(name, blobs)))
            if send:
                futures.append(nodes[index].ask(v.Send(name, 1, nodes[1 - index].member, blobs)))
    return futures


def finish(futures):
    assert all(future.result(600) == v.Done() for future in futures)


def bulk(lab, options):
    nodes = lab.node(), lab.node()
    size = int(options.gb * GB) // options.pieces
    pieces = [
        [random_blob(n, size) for _ in range(options.pieces)] for n in nodes[: options.senders]
    ]
    total = size * options.pieces * options.senders
    written = total if options.local else 2 * total
    limit = disk_bytes_per_s(lab.folder, 2, written)
    for step in range(options.steps or 7):
        for node in nodes:
            node.keep(step - 2 if step > 1 else -1)
        began, used = time.monotonic(), cpu_s(nodes)
        finish(save(nodes, step, Kind.PIECE, pieces, not options.local, options.unchanged))
        wall_s, core_s = time.monotonic() - began, cpu_s(nodes) - used
        print(
            f"step {step}: {wall_s:.2f} s, {core_s / total * GB:.2f} core-s/GB, "
            f"{written / wall_s / GB:.2f} GB/s to disk, "
            f"{written / wall_s / limit:.2f} of its limit"
        )
    began = time.monotonic()
    copies, _ = nodes[1].survey()
    print(f"survey: {sum(c.nbytes for c in copies) / (time.monotonic() - began) / GB:.1f} GB/s")
    print(footprint(nodes[1]))


def steps(lab, options):
    """Four steps in flight, each with pieces, carried state, a result and two records."""
    nodes = lab.node(), lab.node()
    pieces = [[random_blob(node, 64) for _ in range(options.pieces)] for node in nodes]
    for node in nodes:
        node.keep(nodes=nodes)
        with node.client() as client:
            client.upload_bundle(RUN, lab.file("bundle.zip", BUNDLE))
    flying, count = deque(), options.steps or 3000
    began, used, last = time.monotonic(), cpu_s(nodes), 0
    for step in range(count + 1):
        name, blobs = key(step, kind=Kind.RESULT), nodes[0].blobs(result=packed_result(step))
        futures = save(nodes, step, Kind.PIECE, pieces) + save(nodes, step, Kind.CARRY, pieces)
        futures += map(
            nodes[0].ask, (v.Write(name, blobs), v.Send(name, 1, nodes[1].member, blobs))
        )
        flying.append(futures)
        if len(flying) == 4:
            finish(flying.popleft())
            for node in nodes * 2:
                flying[-1].append(node.ask(v.KeepRecord(record(step - 3, nodes=nodes))))
        for node in nodes:
            while not node.arrived.empty():
                node.arrived.get()
        if step and (step == 1000 or step % (count // 5) == 0):
            wall_s, core_s = time.monotonic() - began, cpu_s(nodes) - used
            print(
                f"step {step}: {(step - last) / wall_s:.0f} steps/s, "
                f"{core_s / 2 / (step - last) * 1000:.1f} core-ms a vault, {footprint(nodes[0])}"
            )
            began, used, last = time.monotonic(), cpu_s(nodes), step
    began = time.monotonic()
    nodes[0].restart().survey()
    print(f"restart and survey: {time.monotonic() - began:.2f} s, {nodes[0].opened.disk.archived}")


def paced(lab, options):
    """Each half second, six pieces of 1.1 MB and six empty carries come one by one."""
    nodes = lab.node(), lab.node()
    names = tuple(node.name for node in nodes)
    plan = Plan(layouts=(Layout(0, names, pack_indices([0] * 6 + [1] * 6), names[::-1]),))
    pieces = [random_blob(node, 1_100_000) for node in nodes]
    count = options.steps or 12
    for step in range(-4, count):
        if not step:
            used = cpu_s(nodes)
        futures = []
        for kind in (Kind.PIECE, Kind.CARRY):
            for node in nodes:
                node.keep(step + 2 + kind, plan=plan)
            for number in range(6):
                for index, node in enumerate(nodes):
                    name = key(step + 5, 6 * index + number, kind=kind)
                    blobs = renamed(pieces[index], step) if kind is Kind.PIECE else {}
                    send = v.Send(name, 1, nodes[1 - index].member, blobs)
                    futures += node.ask(v.Write(name, blobs)), node.ask(send)
                time.sleep(0.04)
            finish(futures)
    print(f"{(cpu_s(nodes) - used) / 2 / count * 1000:.1f} core-ms a step and vault")


def huge(lab, _):
    here, there = lab.node(), lab.node()
    blobs = random_blob(here, (4 << 30) + 12345)
    began = time.monotonic()
    finish(save((here, there), 0, Kind.PIECE, [[blobs]], unchanged=True))
    print(f"saved one block of over 4 GiB in {time.monotonic() - began:.1f} s; {footprint(there)}")
    copy = copy_of(key(0), blobs)
    room = there.room(copy.nbytes)
    loaded = there.restart().call(v.Load(copy, room.offset)).blobs["a"]
    assert xxhash.xxh3_128_digest(bytes_of(room)[: loaded.nbytes]) == blobs["a"].digest
    print(f"loaded it; {footprint(there)}")


def idle(lab, _):
    began = time.monotonic()
    nodes = [lab.node() for _ in range(20)]
    print(f"start: {(time.monotonic() - began) / 20:.2f} s, {cpu_s(nodes) / 20:.2f} core-s")
    used = cpu_s(nodes)
    time.sleep(20)
    rss = psutil.Process(nodes[0].process.pid).memory_info().rss
    print(f"idle: {(cpu_s(nodes) - used) / 400:.5f} cores, {rss / 1e6:.0f} MB resident")
    print(footprint(nodes[0]))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["bulk", "steps", "paced", "huge", "idle"])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--gb", type=float, default=1.5, help="a step, for each sender")
    parser.add_argument("--senders", type=int, choices=[1, 2], default=2)
    parser.add_argument("--pieces", type=int, default=8, help="a step, for each sender")
    parser.add_argument("--steps", type=int)
    parser.add_argument("--local", action="store_true", help="make no second copies")
    parser.add_argument("--unchanged", action="store_true", help="the same blocks in each step")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.folder) as folder, Lab(Path(folder)) as lab:
        globals()[options.what](lab, options)
