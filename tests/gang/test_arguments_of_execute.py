"""What `rank.execute` takes as a program's arguments."""

import lockstep
from tests.gang.programs import compiled, gang

BODY = """for (lockstep_init(); !(lockstep_begin_step() & LOCKSTEP_STOP); lockstep_end_step())
    x = atof(getenv("X")), lockstep_put("x", &x, "f8", 0, 0);
MPI_Finalize();"""


def test_numbers_become_their_text(tmp_path):
    compiled(tmp_path, BODY)
    code = "def main(rank): rank.execute(['sh', '-c', 'X=$1$2 $0', HERE / 'code', 3, 0.5])"
    path = gang(tmp_path, code, steps=1)
    run = lockstep.run(path, out=tmp_path / "out", nodes=2, cores=2, virtual_cores=True)
    assert [line["x"] for line in run] == [[30.5, 30.5]]
