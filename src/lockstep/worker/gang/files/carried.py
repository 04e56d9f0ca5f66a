"""Makes the working folder part of each step: new entries and packs, and changes to publish.

A file lies in the piece of the rank that wrote it, so it moves with that rank.
See journal/the-folder-is-part-of-the-step.md.
"""

import stat
from collections import defaultdict
from collections.abc import Callable, Iterator

from msgspec import structs

from lockstep.protocol.file_changes import Change, Changes, Claim, with_suffix
from lockstep.protocol.saved_folder import CHUNK_BYTES, DIGEST_BYTES, Entry, Kind, Life, Maker
from lockstep.worker.gang.files import afresh
from lockstep.worker.gang.files.building import Saved, entries_for_later_ranks
from lockstep.worker.gang.files.holding import Holding
from lockstep.worker.gang.files.tree import OUTSIDE, Tree
from lockstep.worker.gang.files.versions import ABSENT, Stamp, Version
from lockstep.worker.gang.files.watch import INPUT, Lacks, Watch
from lockstep.worker.gang.files.writes import Writes

_UNPUBLISHED = (OUTSIDE, b".lockstep/")


class CarriedFolder:
    def __init__(
        self,
        tree: Tree,
        watch: Watch,
        saved: Saved,
        holdings: dict[int, Holding],
        writes: Writes,
        partition_of: Callable[[int], int],
        since: int,
    ) -> None:
        """`partition_of` is for this node's ranks, whose first new step is `since`."""
        self._tree, self._watch, self.holdings, self._writes = tree, watch, holdings, writes
        self._partition_of, self._since = partition_of, since
        self._earlier = {*saved.entries, *tree.inputs}  # Their removal must be saved.
        self._holders: dict[bytes, int] = {}  # Of the names that this node's pieces have.
        self._due: dict[bytes, int] = {}  # Those of the unpublished names that it must publish.
        self._writers: dict[bytes, int] = {}  # The partitions for the names that this step adds.
        self._shared: set[bytes] = set()
        self._claims = {partition: dict[bytes, Claim]() for partition in holdings}
        self._cleared: set[bytes] = set()  # The start has removed them, or begun them afresh.
        self._suspects: dict[bytes, Entry] = {}  # Their next change will tell.
        self._marked: dict[bytes, Version] | None = None
        for partition, holding in holdings.items():
            self._take_over(partition, holding, saved)
        for name in self._due:
            watch.doubt(name)

    def look(self, is_starting: bool = False) -> None:
        """While the ranks sleep."""
        watch = self._watch
        makers = {name: version.entry.maker for name, version in watch.changed.items()}
        differing = watch.look(self._lacks_for)
        if is_starting:
            self._end_start(differing)
            return
        for name in differing:
            maker = makers.get(name, watch.saved.get(name, ABSENT).entry.maker)
            if maker and watch.now(name).entry.kind is not Kind.FILE:
                watch.note_maker(name, Maker.BOTH)

    def mark(self) -> None:
        """Later ranks get the files as they were at the last look, whatever the step still does."""
        self._marked = dict(self._watch.changed)

    def links_of_starts(self) -> list[bytes]:
        """Those that a start finds, since steps have replaced them."""
        entries = ((name, version.entry) for name, version in self._watch.saved.items())
        return [n for n, each in entries if each.kind is Kind.LINK and each.maker is Maker.BOTH]

    def unsaved(self) -> Iterator[bytes]:
        """The files with bytes that no step has saved."""
        for name, (entry, *_) in self._watch.changed.items():
            if entry.nbytes and entry.digest != self._watch.saved.get(name, ABSENT).entry.digest:
                yield name

    def touched(self) -> list[bytes]:
        """The files that may have changed since the last step, without a `look`."""
        watch, found = self._watch, self._tree.scan()
        names = {name for name, _ in found.items() - watch.stamps.items()}.union(self.unsaved())
        files = (name for name in names & found.keys() if stat.S_ISREG(found[name].mode))
        return sorted(n for n in files if not (_is_hidden(n) or watch.is_stand_in(found[n])))

    def has_files(self) -> bool:
        """Whether these ranks or earlier ones on this node have written any."""
        changed = self._watch.changed.values()
        return bool(self._holders) or any(each is not INPUT for each in changed)

    def end_step(self, step: int) -> dict[int, Changes]:
        """After a `look`. It brings the holdings up to date, and returns what each publishes."""
        watch, found = self._watch, defaultdict[int, list[tuple[Change, list[bytes]]]](list)
        for holding in self.holdings.values():
            holding.has_changed |= bool(holding.index.marked)
            holding.index.marked = {}
        contents = {version.entry.digest for version in watch.changed.values()}
        for name in sorted(watch.changed):
            found[self._holder_of(name)] += self._save(name, step, contents)
        claims = {partition: dict(its) for partition, its in self._claims.items()}
        for name in watch.changed:
            if claim := (its := self._claims[self._holder_of(name)]).get(name):
                its[name] = claim._replace(is_new=False)
            if not watch.saved[name].entry.kind and self._may_forget(name):
                self._forget(name)
        for holding in self.holdings.values():
            if holding.has_changed:
                holding.settle(step, watch.read_again)
        watch.changed, watch.chunks, self._writers, self._shared = {}, {}, {}, set()
        self._due, self._marked = {}, None
        return {
            at: Changes(its, [c for c, _ in found[at]], [p for _, data in found[at] for p in data])
            for at, its in claims.items()
            if its or found[at]
        }

    def _take_over(self, partition: int, holding: Holding, saved: Saved) -> None:
        """It keeps only the entries that count."""
        index, had = holding.index, entries_for_later_ranks(holding.index)
        gone = (name for name in index.marked if name not in saved.entries)
        self._due |= dict.fromkeys(gone, partition)
        index.entries, index.marked = {}, {}
        index.sharing = saved.sharing if partition == min(self.holdings) else index.sharing
        for name, entry in had.items():
            if saved.holders[name] != partition:
                continue
            if name in saved.unpublished:
                self._due[name] = partition
            if entry.kind or entry.maker or name in self._tree.inputs:
                index.entries[name] = structs.replace(saved.entries[name], chunks=entry.chunks)
                self._holders[name] = partition

    def _end_start(self, differing: set[bytes]) -> None:
        """What it has made again gives way to what steps had made of that."""
        watch = self._watch
        for name, saved in watch.saved.items():
            is_withheld = saved.entry.maker is Maker.START and name not in watch.stamps
            if is_withheld or (saved.entry.maker is Maker.BOTH and name in differing):
                self._tree.give(name, saved.entry)
        for name in differing | watch.look(self._lacks_for):
            saved, now = watch.saved.get(name, ABSENT), watch.now(name)
            if now.entry.kind is not Kind.FILE and now.entry.is_like(saved.entry):
                watch.changed[name] = saved
            elif now.entry.kind in (Kind.LINK, Kind.FOLDER):
                watch.note_maker(name, Maker.START)
            if now.entry.kind is not Kind.FILE or not now.continues:
                self._cleared.add(name)

    def _holder_of(self, name: bytes) -> int:
        known = (each[name] for each in (self._holders, self._due, self._writers) if name in each)
        return next(known, min(self.holdings))

    def _lacks_for(self, name: bytes, stamp: Stamp) -> Lacks | None:
        if (rank := self._writes.writers.get(stamp.inode)) is not None:
            self._writers.setdefault(name, self._partition_of(rank))
        if stamp.inode in self._writes.shared:
            self._shared.add(name)
        if name not in self._holders:
            return None
        holding = self.holdings[self._holders[name]]
        return lambda digest: not holding.has(digest)

    def _save(
        self, name: bytes, step: int, contents: set[bytes]
    ) -> Iterator[tuple[Change, list[bytes]]]:
        """`contents` has the digests of all changed files."""
        watch, holder = self._watch, self._holder_of(name)
        saved, now = watch.saved.get(name, ABSENT), watch.changed[name]
        holding, claims = self.holdings[holder], self._claims[holder]
        is_changed, is_published = not now.entry.is_like(saved.entry), not _is_hidden(name)
        old = self._begun_afresh(name, saved, now, name not in claims) if is_changed else None
        old = old if old and is_published and old.digest not in contents else None
        before = holding.index.entries.get(name)
        if self._marked is not None:
            marked = self._marked.get(name, saved)
            if not marked.entry.is_like(now.entry):
                is_old = marked.entry.is_like(saved.entry)
                entry = before if is_old else self._entry(name, saved, marked, step, holding)
                holding.index.marked[name], holding.has_changed = entry, True
        if is_changed or now.entry.maker != saved.entry.maker:
            entry = self._entry(name, saved, now, step, holding)
            entry = structs.replace(entry, life=Life.GROWN) if old else entry
            holding.index.entries[name], self._holders[name] = entry, holder
        else:
            entry = structs.replace(saved.entry, changed_ns=now.entry.changed_ns)
            entry = structs.replace(entry, is_shared=entry.is_shared or name in self._shared)
            if before:
                holding.index.entries[name] = structs.replace(entry, chunks=before.chunks)
        holding.has_changed |= holding.index.entries.get(name) != before
        watch.saved[name] = now if now is INPUT else now._replace(entry=entry)
        if old:
            aside = with_suffix(name, f".before-step-{self._since}")
            yield Change(aside, old.digest, old.nbytes, _is_executable(old), (), source=name), []
        is_spent = saved is INPUT and not entry.kind and name not in watch.unpublished
        if is_published and (is_changed or name in self._due) and not is_spent:
            if is_changed:
                claims[name] = self._claim(name, claims.get(name), saved, now)
            yield self._change(name, ABSENT if now is INPUT else now)
            watch.unpublished.discard(name)

    def _begun_afresh(
        self, name: bytes, saved: Version, now: Version, is_first: bool
    ) -> Entry | None:
        """The version that these ranks have dropped, where an unbroken run would have kept it."""
        old, is_file = saved.entry, now.entry.kind is Kind.FILE
        if not is_first:  # One step's file that then grows was no file to rewrite.
            suspect = self._suspects.pop(name, None)
            return suspect if now.entry.nbytes > old.nbytes else None
        if not old.nbytes or name not in self._earlier or (is_file and now.continues):
            return None
        if name in self._cleared or self._tree.is_of_a_log(name):
            return old
        if is_file and afresh.breaks_habit(old, now.entry, name in self._watch.open):
            return old
        if is_file and old.life is Life.NEW:
            self._suspects[name] = old
        return None

    def _entry(
        self, name: bytes, saved: Version, now: Version, step: int, holding: Holding
    ) -> Entry:
        """The holding gets its chunks."""
        old, new = saved.entry, now.entry
        for digest in new.digests():
            if not holding.has(digest):
                holding.add(digest, self._watch.chunks[digest])
        life = afresh.life_after(old, now, name not in self._claims[self._holder_of(name)])
        is_shared = old.is_shared or name in self._shared
        born = old.born if old.kind is new.kind or new.maker else step
        new = structs.replace(new, life=life, is_shared=is_shared, born=born)
        return structs.replace(new, since=self._since, step=step)

    def _claim(self, name: bytes, last: Claim | None, saved: Version, now: Version) -> Claim:
        had_earlier = saved.entry.nbytes > 0 and name not in self._cleared
        builds = last.builds_on_earlier if last else had_earlier
        builds = builds and now.entry.kind is Kind.FILE and now.continues
        nbytes = now.entry.nbytes if now.entry.kind else -1
        return Claim(nbytes, now.entry.digest, builds, is_new=last is None)

    def _change(self, name: bytes, now: Version) -> tuple[Change, list[bytes]]:
        entry, spans, data = now.entry, now.spans, []
        if entry.kind is not Kind.FILE:
            return Change(name, b"", 0, False, (), entry.link if entry.kind else None), []
        if name in self._watch.unpublished:
            spans = ((0, entry.nbytes),) * (entry.nbytes > 0)
        for at, nbytes in spans:
            for number in range(at // CHUNK_BYTES, -(-(at + nbytes) // CHUNK_BYTES)):
                digest = entry.chunks[number * DIGEST_BYTES : (number + 1) * DIGEST_BYTES]
                start = at - number * CHUNK_BYTES
                data.append(self._watch.chunks[digest][max(start, 0) : start + nbytes])
        return Change(name, entry.digest, entry.nbytes, _is_executable(entry), spans), data

    def _may_forget(self, name: bytes) -> bool:
        return name not in self._earlier and not self._watch.saved[name].entry.maker

    def _forget(self, name: bytes) -> None:
        """So that a name that has come and gone costs later steps nothing."""
        del self._watch.saved[name]
        if (holder := self._holders.pop(name, None)) is not None:
            self.holdings[holder].index.entries.pop(name, None)
            self._claims[holder].pop(name, None)


def _is_hidden(name: bytes) -> bool:
    return (name + b"/").startswith(_UNPUBLISHED)


def _is_executable(entry: Entry) -> bool:
    return bool(entry.mode & stat.S_IXUSR)
