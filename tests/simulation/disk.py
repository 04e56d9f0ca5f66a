"""What a node's disk holds for certain: the copies and records that no power cut can take.

It reads the files by docs/internals/formats.md and asks no vault, so a vault cannot claim a copy
into being.
"""

import functools
import struct

import msgspec
import xxhash

from lockstep.protocol.bulk import Manifest
from lockstep.protocol.deletions import Deletions
from lockstep.protocol.record import RunRecord, Term
from lockstep.protocol.result import Kept
from tests.simulation.file_system import FOLDER, Volume

ROOT = "/data"

_REGISTER = struct.Struct("<16s8sHQI")
_SEGMENT = struct.Struct("<8sHH")
_ENTRY = struct.Struct("<?IQQQ")
_HEAD_BYTES, _ALIGNMENT = 512, 64
_WHERE = "WHERE step = ? AND generation = ? AND partition = ?"
_MANIFEST = msgspec.msgpack.Decoder(Manifest)


class Disk(Volume):
    def __init__(self):
        super().__init__()
        self.files = {}  # By key: the manifest of each good piece or carried state.
        self.results = {}  # And all else that has homes.
        self.inherited = set()  # Of an image: the copies that its original had yet to sync.
        self._copies = {}  # By file and key.
        self._on_stored = self._on_deleted = lambda _: None

    @property
    def term(self):
        return self._register(f"{ROOT}/term", Term) or Term()

    @property
    def deletions(self):
        return self._register(f"{ROOT}/deletions", Deletions) or Deletions()

    @property
    def records(self):
        stems = dict.fromkeys(path[:-2] for path in self.below(f"{ROOT}/records"))
        return {each.id: each for stem in stems if (each := self._register(stem, RunRecord))}

    @property
    def bundles(self):
        """The runs whose program it has."""
        return {path.split("/")[3] for path in self.inodes if path.endswith(".zip")}

    def seals(self, run):
        return self._register(f"{ROOT}/runs/{run}/seals/seals", list[Kept]) or []

    def watch(self, on_stored, on_deleted):
        self._on_stored, self._on_deleted = on_stored, on_deleted
        self._read_all()

    def image(self):
        twin = Disk()
        inodes = filter(None, (*self.inodes.values(), *self.unsynced.values()))
        twins = {inode: inode.copy() for inode in inodes} | {FOLDER: FOLDER, None: None}
        twin.inodes = {path: twins[inode] for path, inode in self.inodes.items()}
        twin.unsynced = {path: twins[inode] for path, inode in self.unsynced.items()}
        twin.files, twin.results = self.files.copy(), self.results.copy()
        twin._copies = self._copies.copy()
        segments = (inode for path, inode in self.inodes.items() if path.endswith(".segment"))
        written = {each.key for inode in segments for each, _, _ in _entries(bytes(inode.data))}
        twin.inherited = written - self.files.keys()
        return twin

    def lose_power(self, random):
        super().lose_power(random)
        self._read_all()

    def corrupt(self, keys):
        """Flips a bit in the bytes of each of these pieces and carried states."""
        self._damage(set(keys), lambda inode, head, at: _flip(inode, at))

    def rot(self, random):
        """Flips a bit anywhere in a segment, heads included. Returns the keys that are lost."""
        held, paths = list(self.files), [path for path in self.inodes if path.endswith(".segment")]
        if paths and (inode := self.inodes[path := random.choice(paths)]).durable:
            _flip(inode, int(len(inode.durable) * random.random() ** 2))
            self._note(path, self._read_segment(path), tell_of_losses=False)
        return [key for key in held if key not in self.files]

    def erase(self, keys):
        """As if these copies had never come. A vault that is running may still list them."""
        self._damage(set(keys), _unmark)
        for key in (key for key in list(keys) if key in self.results):
            path = next(path for path, copies in self._copies.items() if key in copies)
            self.inodes[path].database.execute(f"DELETE FROM results {_WHERE}", _row_id(key))
            self.inodes[path].database.commit()
            self._note(path, self._read_archive(path), tell_of_losses=False)

    def on_change(self, path):
        if path.endswith(".segment"):
            self._note(path, self._read_segment(path))
        elif path.endswith(".block"):
            for each in [each for each in self.inodes if each.endswith(".segment")]:
                self.on_change(each)
        elif path.endswith(".db"):
            self._note(path, self._read_archive(path))
        elif self.inodes.get(path) is FOLDER:
            for each in self.below(path):
                self.on_change(each)

    on_commit = on_change

    def _damage(self, keys, spoil):
        for path, copies in list(self._copies.items()):
            if path.endswith(".segment") and not keys.isdisjoint(copies):
                inode = self.inodes[path]
                for manifest, head, at in list(_entries(inode.durable)):
                    if manifest.key in keys:
                        spoil(inode, head, at)
                self._note(path, self._read_segment(path), tell_of_losses=False)

    def _read_all(self):
        for path in [*self._copies, *self.inodes]:
            if path.endswith((".segment", ".db")):
                read = self._read_archive if path.endswith(".db") else self._read_segment
                self._note(path, read(path), tell_of_losses=False)

    def _note(self, path, copies, tell_of_losses=True):
        if (before := self._copies.get(path, {})).keys() == copies.keys():
            return
        self._copies[path] = copies
        held = self.results if path.endswith(".db") else self.files
        for key in before:
            if key not in copies and not any(key in each for each in self._copies.values()):
                del held[key]
                if tell_of_losses:
                    self._on_deleted(key)
        for key, manifest in copies.items():
            if key not in held:
                held[key] = manifest
                self._on_stored(manifest.copy)

    def _read_segment(self, path):
        """A copy is gone as soon as its file is reused, although a power cut may bring it back."""
        inode = self.durable(path)
        if inode is None:
            return {}
        if inode.parsed[0] is not inode.durable:
            found = {manifest.key: manifest for manifest, _, _ in _entries(inode.durable)}
            inode.parsed = inode.durable, found, _salt(inode.durable)
        _, found, salt = inode.parsed
        if not found or _salt(inode.data) != salt:
            return {}
        return {key: whole for key, each in found.items() if (whole := self._whole(path, each))}

    def _whole(self, segment, manifest):
        """With the blocks that lie in files of their own. None unless those are on the disk."""
        key, blobs = manifest.key, {}
        for name, reference in manifest.blobs.items():
            if reference.form.startswith(b"@"):
                blob = blobs[name] = msgspec.msgpack.decode(
                    reference.form[1:], type=type(reference)
                )
                file = f"{key.generation}-{key.partition}-{blob.digest.hex()}.block"
                inode = self.durable(f"{segment.rpartition('/')[0]}/{file}")
                if inode is None or xxhash.xxh3_128_digest(inode.durable) != blob.digest:
                    return None
        return Manifest(key, manifest.blobs | blobs) if blobs else manifest

    def _read_archive(self, path):
        inode = self.durable(path)
        if not (inode and inode.database and _format(inode.database)):
            return {}
        known = {_row_id(key): each for key, each in self._copies.get(path, {}).items()}
        rows = inode.database.execute("SELECT step, generation, partition FROM results").fetchall()
        found = (known.get(row) or self._read_row(path, row) for row in rows)
        return {manifest.key: manifest for manifest in found if manifest}

    def _read_row(self, path, row):
        query = f"SELECT manifest, data FROM results {_WHERE}"
        packed, data = self.inodes[path].database.execute(query, row).fetchone()
        manifest = _MANIFEST.decode(packed)
        if data is None:
            large = self.durable("{0}/large/{1}-{3}-{2}".format(path.rpartition("/")[0], *row))
            data = large.durable[-manifest.nbytes :] if large else b""
        return manifest if _is_intact(manifest, data, 0) else None

    def _register(self, stem, kind):
        inodes = filter(None, (self.durable(f"{stem}.{side}") for side in (0, 1)))
        found = [each for inode in inodes if (each := _read_register(inode.durable))]
        return _decode(max(found)[1], kind) if found else None


def _read_register(data):
    if len(data) < _REGISTER.size:
        return None
    checksum, _, _, sequence, length = _REGISTER.unpack_from(data)
    if xxhash.xxh3_128_digest(data[16 : _REGISTER.size + length]) != checksum:
        return None
    return sequence, data[_REGISTER.size :][:length]


@functools.lru_cache(maxsize=64)
def _decode(body, kind):
    return msgspec.msgpack.decode(body, type=kind)


def _salt(segment):
    """None for a spare, and for a file without a good head."""
    head = bytes(segment[:_HEAD_BYTES])
    if xxhash.xxh3_64_digest(head[:-8]) != head[-8:]:
        return None
    key, _, salt, _ = msgspec.msgpack.decode(head[_SEGMENT.size :][: _SEGMENT.unpack_from(head)[2]])
    return key and salt


def _entries(segment):
    """Each good copy, with the offsets of its entry and of its bytes."""
    salt, at = _salt(segment), _HEAD_BYTES
    while salt and at + _ENTRY.size <= len(segment):
        whole, length, nbytes, checksum, _ = _ENTRY.unpack_from(segment, at)
        if not segment.startswith(_entry_head(salt, at, whole, length, nbytes, checksum), at):
            return
        data_at = at + _ENTRY.size + length
        packed = segment[at + _ENTRY.size : data_at]
        if whole and xxhash.xxh3_64_intdigest(packed) == checksum:
            manifest = _MANIFEST.decode(packed)
            if _is_intact(manifest, segment, data_at):
                yield manifest, at, data_at
        at = data_at + nbytes + -(data_at + nbytes) % _ALIGNMENT


def _entry_head(salt, at, *fields):
    data = _ENTRY.pack(*fields, 0)[:-8]
    return data + xxhash.xxh3_64_digest(data, seed=salt ^ at)


def _is_intact(manifest, data, at):
    for blob in manifest.blobs.values():
        if xxhash.xxh3_128_digest(memoryview(data)[at : (at := at + blob.nbytes)]) != blob.digest:
            return False
    return True


def _overwrite(inode, data, at):
    if inode.data[at : at + len(data)] == inode.durable[at : at + len(data)]:
        inode.data[at : at + len(data)] = data
    for image in inode.syncing:  # Or an fsync that is under way would undo the damage for a while.
        if image[at : at + len(data)] == inode.durable[at : at + len(data)]:
            image[at : at + len(data)] = data
    inode.durable = inode.durable[:at] + data + inode.durable[at + len(data) :]


def _flip(inode, at):
    _overwrite(inode, bytes([inode.durable[at] ^ 1]), at)


def _unmark(inode, head, at):
    fields = _ENTRY.unpack_from(inode.durable, head)[1:-1]
    _overwrite(inode, _entry_head(_salt(inode.durable), head, False, *fields), head)
    _flip(inode, at)


def _row_id(key):
    return key.step, key.generation, key.partition


def _format(database):
    return database.execute("PRAGMA user_version").fetchone()[0]
