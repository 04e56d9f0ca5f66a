import contextlib
import functools
import shutil
import sqlite3

import pytest
import xxhash

from lockstep.file_system import LOCAL
from lockstep.protocol.bulk import Damaged, Manifest
from lockstep.protocol.graph import Blob
from lockstep.protocol.record import Kind
from lockstep.vault.rules import Urgency
from lockstep.vault.store.archive import Archive
from lockstep.vault.store.space import Space
from lockstep.vault.util.files import make_folder
from tests.vault.harness import key, noise, record


def test_an_archive_whose_file_vanished_claims_no_result(tmp_path):
    losses, make = [], functools.partial(make_folder, LOCAL)
    archive = Archive(
        LOCAL, tmp_path / "results", make, Space(LOCAL, tmp_path), lambda: losses.append(1)
    )
    archive.commit([])
    archive.complete = 5
    archive.close()
    (tmp_path / "results/results.db").unlink()
    archive.commit([])
    archive.close()
    assert archive.complete == -1 and losses


class Unsynced(type(LOCAL)):
    def sync(self, path):
        pass


def put(archive, step):
    data = noise(300, step)
    blob = Blob(b"b", -1, 0, len(data), xxhash.xxh3_128_digest(data))
    slot = archive.reserve(Manifest(key(step, kind=Kind.RESULT), {"result": blob}), Urgency.OLDEST)
    slot.write(data)
    archive.commit([slot])


def damaged_versions(good):
    """Each sector as zeros, and flipped bits in the file's head, its schema and each page's."""
    for at in range(0, len(good), 512):
        yield good[:at] + bytes(512) + good[at + 512 :]
    heads = (at for page in range(4096, len(good), 4096) for at in range(page, page + 6))
    for at in (*range(16, 64), *heads, good.index(b"CREATE TABLE") + 8):
        yield good[:at] + bytes([good[at] ^ (4 if at < 64 else 128)]) + good[at + 1 :]


def test_a_keeper_gets_over_any_damage_to_its_database(tmp_path):
    fs, folder, kept = Unsynced(), tmp_path / "results", record(2)

    def opened():
        return Archive(fs, folder, fs.make_folder, Space(fs, tmp_path), lambda: None)

    def mend(archive):
        """As the repair does, which reads what there is, and fetches what is not listed."""
        for step in range(3):
            with contextlib.suppress(Damaged), archive.read(key(step, kind=Kind.RESULT)) as found:
                assert b"".join(found[1]) == noise(300, step)
        archive.advance(kept)
        for lacking in archive.gaps(kept, 0)[0]:
            put(archive, lacking.step)
        put(archive, 3)
        return archive.advance(kept)

    mend(archive := opened())
    archive.close()
    for number, data in enumerate(damaged_versions((folder / "results.db").read_bytes())):
        shutil.rmtree(folder)
        folder.mkdir()
        (folder / "results.db").write_bytes(data)
        with contextlib.closing(opened()) as archive:
            with contextlib.suppress(OSError):
                mend(archive)
            assert mend(archive), number


@pytest.mark.parametrize("is_table_hit", [False, True])
def test_rows_behind_a_ruined_index_are_still_served(lab, is_table_hit):
    node = lab.node()
    copies = [node.write_result(step, nbytes=3000) for step in range(12)]  # A page each.
    node.keep(11, nodes=[node])
    node.kill()
    [path] = node.folder.rglob("results.db")
    with contextlib.closing(sqlite3.connect(path)) as database:
        [[index]] = database.execute("SELECT rootpage FROM sqlite_master WHERE name = 'by_key'")
    data = bytearray(path.read_bytes())
    for page in (index - 1, *[data.rindex(noise(3000, 5)) // 4096] * is_table_hit):
        data[4096 * page] ^= 1
    path.write_bytes(data)
    with node.start().client() as client:
        served = {manifest.key.step for manifest, _ in client.copies([c.key for c in copies])}
    assert served == {*range(12)} - ({5} if is_table_hit else set())
