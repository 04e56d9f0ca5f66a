"""Builds a node's working folder at a start: the inputs, and over them the last saved step's files.

The nodes tell each other their indexes. Then the files travel that are small or shared.
"""

import contextlib
import os
import struct
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterator, Mapping
from typing import NamedTuple

import msgspec
from msgspec import structs

from lockstep.model.packs import Chunks
from lockstep.protocol.saved_folder import Entry, Index, Kind, Maker, Pack, Sharing
from lockstep.worker.gang.files import stand_ins
from lockstep.worker.gang.files.stand_ins import StandIns
from lockstep.worker.gang.files.tree import Tree
from lockstep.worker.gang.files.versions import HOLE

SMALL_BYTES = 16 << 20
"""The smallest files travel to all nodes, up to so many bytes together."""

_ROUND_BYTES = 8 << 20  # Of one fence, from all nodes together.
_PART = struct.Struct("<I?Q")  # The node, whether more follows, and the length.


class Peers(NamedTuple):
    node: int
    nodes: int
    fence: Callable[[bytes], bytes]

    def exchange(self, own: Iterator[bytes]) -> Iterator[tuple[int, bytes]]:
        """Gives some bytes to all nodes, and yields those of the others in parts."""
        givers, waiting = self.nodes * (self.nodes > 1), bytearray()
        while givers:
            share = max(1, _ROUND_BYTES // givers)
            while len(waiting) <= share and (more := next(own, None)) is not None:
                waiting += more
            part, waiting = waiting[:share], waiting[share:]
            head = _PART.pack(self.node, bool(waiting), len(part))
            total, at, givers = self.fence(head + part if part else b""), 0, 0
            while at < len(total):
                giver, has_more, nbytes = _PART.unpack_from(total, at)
                at, givers = at + _PART.size + nbytes, givers + has_more
                if giver != self.node:
                    yield giver, total[at - nbytes : at]


class Saved(NamedTuple):
    """What all nodes' pieces have."""

    entries: dict[bytes, Entry]
    holders: dict[bytes, int]  # The partitions that have those.
    nodes: dict[int, int]  # Of the partitions.
    unpublished: set[bytes]  # The output folder has another version of these, or none.
    shelved: set[str]
    sharing: Sharing


def survey(own: Mapping[int, Index], wanted: Sharing, peers: Peers) -> Saved:
    outlines = {partition: _outline(index, wanted) for partition, index in own.items()}
    nodes, parts = dict.fromkeys(own, peers.node), defaultdict[int, bytearray](bytearray)
    for node, part in peers.exchange(iter([msgspec.msgpack.encode(outlines)])):
        parts[node] += part
    for node, packed in parts.items():
        outlines |= (its := msgspec.msgpack.decode(packed, type=dict[int, Index]))
        nodes |= dict.fromkeys(its, node)
    entries, holders, counts = (
        dict[bytes, Entry](),
        dict[bytes, int](),
        Counter[tuple[bytes, int]](),
    )
    for partition, index in sorted(outlines.items()):
        for name, entry in entries_for_later_ranks(index).items():
            counts[name, entry.since] += 1
            if name not in entries or entry.rank() > entries[name].rank():
                entries[name], holders[name] = entry, partition
    for name, entry in entries.items():
        if counts[name, entry.since] > 1:
            entries[name] = structs.replace(entry, is_shared=True)
    unpublished = {name for index in outlines.values() for name in index.marked}
    shelved = {name for index in outlines.values() for name in index.packs}
    sharing = max(index.sharing for index in outlines.values())
    return Saved(entries, holders, nodes, unpublished, shelved, sharing)


def entries_for_later_ranks(index: Index) -> dict[bytes, Entry]:
    return {name: entry for name, entry in (index.entries | index.marked).items() if entry}


def give_inputs(tree: Tree, saved: Mapping[bytes, Entry], as_links: bool = False) -> None:
    tree.path.mkdir(parents=True, exist_ok=True)
    for name in tree.inputs:
        if name not in saved or tree.is_of_a_log(name):
            with contextlib.suppress(FileNotFoundError):  # A task's passing file.
                tree.give_input(name, as_links)


def give_saved(
    tree: Tree,
    saved: Saved,
    own: Mapping[int, tuple[Index, Chunks]],
    peers: Peers,
    guards: StandIns,
) -> None:
    """A start does not find the links and empty folders that earlier starts have made."""
    there = {n: e for n, e in sorted(saved.entries.items()) if e.kind and not tree.is_of_a_log(n)}
    parents = {name[:at] for name in there for at, byte in enumerate(name) if byte == ord("/")}
    files = {n: e for n, e in there.items() if e.kind is Kind.FILE and n not in parents}
    twins = {name: first for name, first in _first_names(files).items() if name != first}
    files = {name: entry for name, entry in files.items() if name not in twins}
    travelling = _travelling(files, saved)

    def contents(name: bytes) -> Iterator[bytes]:
        holder = saved.holders[name]
        return map(own[holder][1].read, entries[holder][name].digests())

    entries = {partition: entries_for_later_ranks(index) for partition, (index, _) in own.items()}
    for name, entry in files.items():
        (path := tree.path_of(name)).parent.mkdir(parents=True, exist_ok=True)
        with path.open("wb") as file:
            if saved.holders[name] in own:
                for chunk in contents(name):
                    file.seek(len(chunk), os.SEEK_CUR) if chunk == HOLE else file.write(chunk)
            if saved.holders[name] in own or name not in travelling:
                file.truncate(entry.nbytes)
    due = defaultdict[int, deque[tuple[bytes, int]]](deque)
    for name in travelling:
        due[saved.nodes[saved.holders[name]]].append((name, files[name].nbytes))
    given = (chunk for name, _ in due[peers.node] for chunk in contents(name))
    for node, part in peers.exchange(given) if travelling else ():
        _write_part(tree, due[node], memoryview(part))
    for name, first in twins.items():
        tree.path_of(name).parent.mkdir(parents=True, exist_ok=True)
        tree.path_of(name).hardlink_to(tree.path_of(first))
    for name, entry in files.items():
        os.utime(path := tree.path_of(name), ns=(entry.changed_ns, entry.changed_ns))
        if entry.nbytes and not (saved.holders[name] in own or name in travelling):
            guards.guard(path)
        path.chmod(entry.mode)
    for name, entry in there.items():
        if entry.kind is not Kind.FILE and entry.maker is not Maker.START:
            tree.give(name, entry)


def _outline(index: Index, wanted: Sharing) -> Index:
    """Without what only its own node needs."""
    entries = {name: structs.replace(each, chunks=b"") for name, each in index.entries.items()}
    marked = {n: each and structs.replace(each, chunks=b"") for n, each in index.marked.items()}
    shelved = {name: Pack({}, True) for name, pack in index.packs.items() if pack.is_shelved}
    return Index(entries, shelved, marked, max(index.sharing, wanted))


def _first_names(files: Mapping[bytes, Entry]) -> dict[bytes, bytes]:
    """For the files with hard links."""
    firsts: dict[tuple[bytes, bytes], bytes] = {}
    linked = ((name, each) for name, each in files.items() if each.link)
    return {name: firsts.setdefault((each.link, each.digest), name) for name, each in linked}


def _travelling(files: Mapping[bytes, Entry], saved: Saved) -> dict[bytes, None]:
    """The same on all nodes, in the same order."""
    names, small_bytes = [], 0
    by_size = sorted((each.nbytes, name) for name, each in files.items() if each.nbytes)
    for at, (nbytes, name) in enumerate(by_size):
        small_bytes += nbytes
        needs = Sharing.ALL if saved.holders[name] else Sharing.FIRST
        is_small = small_bytes <= SMALL_BYTES or len(by_size) - at > stand_ins.COUNT_MAX
        if is_small or files[name].is_shared or saved.sharing >= needs:
            names.append(name)
    return dict.fromkeys(names)


def _write_part(tree: Tree, due: deque[tuple[bytes, int]], part: memoryview) -> None:
    """`due` has the files that its node has yet to give, with the bytes that each lacks."""
    while part:
        name, nbytes = due.popleft()
        with tree.path_of(name).open("ab") as file:
            file.write(part[:nbytes])
        if nbytes > len(part):
            due.appendleft((name, nbytes - len(part)))
        part = part[nbytes:]
