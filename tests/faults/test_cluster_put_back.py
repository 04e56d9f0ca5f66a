"""The ledger and every disk go back to a backup. Only readers can know, and they must say so."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from lockstep.durable import replace_file
from lockstep.errors import LockstepError
from tests.cluster import rig
from tests.faults import loads
from tests.faults.lab import Lab, Shape
from tests.faults.test_errors_and_exits import lines
from tests.faults.test_two_histories import when
from tests.waiting import eventually

pytestmark = pytest.mark.sandboxed


@pytest.mark.parametrize("goes_on", ["beyond them", "not so far"])
def test_a_folder_and_live_readers_notice(tmp_path, goes_on):
    with ThreadPoolExecutor(2) as pool, Lab(tmp_path, Shape("sqlite", nodes=2)) as lab:
        program, out = loads.write("gated", tmp_path / "program", 1.0), tmp_path / "out"
        everything, seen = (*lab.controllers, *lab.members, *lab.nodes), []

        def hold_before(step):
            replace_file(program.parent / "simulation", str(step).encode())

        hold_before(3)
        run = lab.cluster.submit(program, policy="static:1", nodes_min=2)
        when(run, lambda status: status.record.published == 2)
        with lab.down(*everything):
            for name in (*lab.members, *lab.nodes):
                lab.back_up(name)
        hold_before(9)
        when(run, lambda status: status.record.published == 8)
        run.fetch(tmp_path / "closed")
        readers = [
            pool.submit(lambda: [seen.append(each) for each in run.results()]),
            pool.submit(run.fetch, out, follow=True),
        ]
        eventually(lambda: len(seen) == len(lines(out)) == 9)

        with lab.down(*everything):
            for name in (*lab.members, *lab.nodes):
                lab.replace_disk(name, old=True)
            hold_before(last := 12 if goes_on == "beyond them" else 6)
        when(run, lambda status: status.record.published == last - 1)
        try:
            for reader in readers:
                with pytest.raises(LockstepError, match="put back to a backup"):
                    reader.result(60)
        finally:
            run.cancel()
        assert len(seen) == len(lines(out)) == 9
        fetched = rig.lockstep(
            "fetch", run.id, tmp_path / "closed", "--cluster", lab.access, check=False
        )
        assert fetched.returncode == 1 and "another" in fetched.stderr, fetched.stderr
