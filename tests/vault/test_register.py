"""What a node writes for a commit does not grow with the run's layout."""

import pytest
from msgspec import structs

from lockstep.file_system import File, FileSystem
from lockstep.protocol.layout import Layout, pack_indices
from lockstep.protocol.record import Plan, RunRecord
from lockstep.vault.util.files import Register
from tests.vault.harness import record

PLAN = Plan(layouts=(Layout(0, ("a",), pack_indices(range(65_536)), ("b",)),))


@pytest.fixture
def opened(tmp_path):
    return lambda: Register(FileSystem(), tmp_path / "run", RunRecord, first="plan")


def test_a_commit_writes_two_or_three_pages_whatever_the_plan(opened, monkeypatch):
    register, written, write_at = opened(), [], File.write_at
    register.save(record(0, plan=PLAN), twice=True)

    def spy(file, data, offset):
        written.append(len(data))
        write_at(file, data, offset)

    monkeypatch.setattr(File, "write_at", spy)
    for published in (1, 200, 70_000, 3):
        written.clear()
        register.save(latest := record(published, plan=PLAN))
        assert 0 < sum(written) <= 3 * 4096
        assert opened().load() == latest
    register.save(latest := structs.replace(latest, plan=Plan(serial=9)))
    assert opened().load() == latest


def test_a_damaged_file_is_written_whole_again(opened, tmp_path):
    register = opened()
    register.save(record(0, plan=PLAN), twice=True)
    for path in tmp_path.iterdir():
        with path.open("r+b") as file:
            file.seek(50_000)
            file.write(b"damage")
    register.save(latest := record(1, plan=PLAN))
    assert opened().load() == latest
