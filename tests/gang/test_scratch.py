from pathlib import Path

import lockstep
from tests.gang.programs import gang
from tests.gang.test_lasting import OPTIONS
from tests.waiting import eventually

NAMING = """
def main(rank):
    (HERE / f"scratch {rank.number}").write_text(str(rank.scratch))
    for step in rank.steps():
        for partition in rank.pieces:
            step.save("x", 0, partition=partition)
"""


def test_a_lasting_gang_leaves_nothing_in_memory_when_its_run_ends(tmp_path):
    path = gang(tmp_path, NAMING, 2, 3, **OPTIONS)
    lockstep.run(path, out=tmp_path / "out", nodes=2, cores=1, virtual_cores=True).wait()
    folders = [Path(each.read_text()) for each in tmp_path.glob("scratch *")]
    assert folders
    eventually(lambda: not any(map(Path.exists, folders)))
