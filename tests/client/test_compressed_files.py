"""A joined .gz or .zst file is one stream, which is all that OVITO reads of a file."""

import errno
import gzip
import json
import random
import zlib
from unittest import mock

import pytest

from lockstep.output import folder
from lockstep.output.compressed import zstd
from lockstep.output.output import Output
from tests.client import test_whole_files


class File:
    def __init__(self, out, suffix):
        self.out, self.name = out, f"a.dump{suffix}"
        self.path = out / "whole/r" / self.name
        self.compress = gzip.compress if suffix == ".gz" else zstd.compress

    def append(self, *parts, **keys):
        for data in parts:
            test_whole_files.append(self.out, data, path=self.name, **keys)

    def append_as_before(self, *parts, **keys):
        """As the releases did that left the streams apart."""
        with mock.patch.dict("lockstep.output.compressed._FORMATS", clear=True):
            self.append(*parts, **keys)
        progress = json.loads((joined := self.out / folder.JOINED).read_text())
        joined.write_text(json.dumps({key: progress[key] for key in ("step", "sizes")}))

    def delete_parts(self):
        for each in (self.out / "files").iterdir():
            each.unlink()

    def text(self):
        is_gzip = self.name.endswith(".gz")
        decoder = zlib.decompressobj(31) if is_gzip else zstd.ZstdDecompressor()
        text = decoder.decompress(self.path.read_bytes())
        assert decoder.eof and not decoder.unused_data
        return text


@pytest.fixture(params=[".gz", ".zst"])
def file(request, tmp_path):
    return File(tmp_path, request.param)


def test_it_has_one_stream_however_it_was_joined(file):
    one = file.compress(b"o") + file.compress(b"ne")
    two, bad = map(file.compress, (b"two", b"?"))
    file.append(file.compress(b""), continues=False)
    file.append(one)
    assert file.text() == b"one"
    file.append(b"", two + bad)
    assert file.text() == b"onetwo?"
    file.append(two, void=len(bad))
    file.append(one)
    assert file.text() == b"onetwotwoone"
    file.path.write_bytes((grown := file.path.read_bytes())[:-3])  # By a crash.
    file.append(b"")
    assert file.path.read_bytes() == grown


def test_each_part_is_compressed_whatever_came_before_it(file):
    """Runs and short periods are what Zstandard's first blocks encode by a fresh state."""
    draw, texts = random.Random(1), []
    with Output(file.out) as output:
        for period in (1, 4, 8, 3, 1, 1000, 4, 1, 8):
            words = [draw.randbytes(period), *(draw.randbytes(draw.randint(4, 30)) for _ in "abc")]
            count = 200_000 if period == 3 else 50  # Several chunks.
            texts.append(words[0] * 40 + b"".join(draw.choices(words, k=count)))
            file.append(file.compress(texts[-1]), through=output)
    assert file.text() == b"".join(texts)
    assert file.path.stat().st_size < len(file.text()) / 3


@pytest.mark.parametrize("cut", [1, 5, 12, -8, -1])
def test_a_stream_may_be_cut_between_two_fetches(file, cut):
    one, two = file.compress(b"one"), file.compress(b"two" * 2 + b"three")
    file.append(one, two[:cut])
    assert file.text().startswith(b"one")
    file.append(two[cut:], one)
    assert file.text() == b"onetwotwothreeone"


def test_a_stream_of_many_parts_needs_only_the_latest(file, caplog):
    stream = file.compress(text := random.Random(1).randbytes(300_000))
    with Output(file.out) as output:
        for at in range(0, len(stream), 50_000):
            file.append(stream[at : at + 50_000], through=output)
            file.delete_parts()
    assert file.text() == text and not caplog.text


def test_a_new_start_is_that_of_the_parts(file):
    file.append(file.compress(b"one"))
    file.append(b"", head=(new := file.compress(b"two")).hex())
    assert file.path.read_bytes() == new


def test_a_file_that_is_only_named_like_one_keeps_its_bytes(file):
    file.append(b"1")
    file.append(b":one")
    file.delete_parts()
    file.append(b"two", head=b"2".hex())
    assert file.path.read_bytes() == b"2:onetwo"


def test_so_does_one_that_only_begins_like_one(file):
    file.append(*(parts := [file.compress(b"one"), b"plain", file.compress(b"two")]))
    assert file.path.read_bytes() == b"".join(parts)


def test_what_an_earlier_release_began_needs_no_parts_to_become_one_stream(file, caplog):
    file.append_as_before(file.compress(b"one"), file.compress(b"two"))
    file.delete_parts()
    with Output(file.out):
        assert file.text() == b"onetwo"
    file.append(file.compress(b"three"))
    assert file.text() == b"onetwothree" and "lacks" not in caplog.text


def test_an_earlier_release_may_have_stopped_within_a_stream(file):
    file.append_as_before(file.compress(b"one"), (two := file.compress(b"two"))[:8])
    file.append(two[8:])
    assert file.text() == b"onetwo"


@pytest.mark.parametrize("streams", [1, 2])
def test_an_earlier_releases_file_of_one_part_changes_only_if_it_must(file, streams):
    file.append_as_before(part := file.compress(b"one") * streams, continues=False)
    with Output(file.out):
        assert file.text() == b"one" * streams
    assert (file.path.read_bytes() == part) == (streams == 1)


def test_a_full_disk_only_puts_that_off(file, caplog):
    file.append_as_before(*(parts := [file.compress(b"one"), file.compress(b"two")]))
    with mock.patch("os.fdatasync", side_effect=OSError(errno.ENOSPC, "Full")), Output(file.out):
        assert file.path.read_bytes() == b"".join(parts) and "only the start" in caplog.text
    with Output(file.out):
        assert file.text() == b"onetwo"


def test_ovito_reads_every_frame(file):
    ovito = pytest.importorskip("ovito.io")
    head = "ITEM: TIMESTEP\n{}\nITEM: NUMBER OF ATOMS\n1\nITEM: BOX BOUNDS pp pp pp\n"
    frame = head + "0 9\n" * 3 + "ITEM: ATOMS id type x y z\n1 1 {} 1 1\n"
    parts = [file.compress(frame.format(n, n).encode()) for n in range(5)]
    file.append_as_before(*parts[:2])
    file.append(parts[2], parts[3][:20], parts[3][20:] + parts[4])
    pipeline = ovito.import_file(file.path)
    assert [each.particles.positions[0, 0] for each in pipeline.frames] == [0, 1, 2, 3, 4]
