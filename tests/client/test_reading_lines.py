"""A folder's lines are found whatever has happened to the others."""

import os

import pytest
from hypothesis import given
from hypothesis import strategies as st

from lockstep.output import folder


def line(step):
    return b'{"step":%d,"text":"%s"}' % (step, b"x" * (step % 50))


@pytest.mark.parametrize("damaged", [0, 499, 500, 501, 999])
def test_a_damaged_line_hides_no_other(tmp_path, damaged):
    lines = [bytes(30) if step == damaged else line(step) for step in range(1000)]
    (tmp_path / folder.RESULTS).write_bytes(b"\n".join(lines) + b'\n{"step":1000}')
    found = [folder.line_of(tmp_path, step) for step in range(1001)]
    assert found == [None if step in (damaged, 1000) else line(step) for step in range(1001)]


def test_a_file_that_is_cut_while_it_is_read_kills_no_reader(tmp_path):
    (path := tmp_path / "lines").write_bytes(b"".join(line(n) + b"\n" for n in range(50_000)))
    lines = folder.lines_backwards(path)
    assert next(lines)[0] == line(49_999)
    os.truncate(path, len(line(0)) + 1)
    assert [*lines][-1] == (line(0), len(line(0)) + 1)


@given(st.lists(st.binary(max_size=20).filter(lambda each: b"\n" not in each), min_size=1))
def test_lines_come_backwards_across_any_reads(tmp_path_factory, parts):
    (path := tmp_path_factory.getbasetemp() / "backwards").write_bytes(b"\n".join(parts))
    ends = [sum(len(each) + 1 for each in parts[: at + 1]) for at in range(len(parts) - 1)]
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(folder, "_READ_BYTES", 3)
        assert [*folder.lines_backwards(path)] == [*zip(parts, ends, strict=False)][::-1]
