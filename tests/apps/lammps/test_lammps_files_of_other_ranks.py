"""Every rank sees the files that it would under mpiexec, whatever their names."""

import pytest

from benchmarks.lammps import differential, on_ranks
from tests.apps.lammps import test_lammps_gang
from tests.apps.lammps.test_lammps_files_of_plugins import SCRIPT
from tests.apps.lammps.test_lammps_gang import SLAB

pytest.importorskip("lammps")
apart, run = test_lammps_gang.apart, test_lammps_gang.run

RANK = "int me; MPI_Comm_rank(world, &me)"
READ = (
    'MPI_Barrier(world); int own = 0, sum; std::ifstream("n.txt") >> own; '
    "MPI_Allreduce(&own, &sum, 1, MPI_INT, MPI_SUM, world); "
    'if (!me) std::ofstream("o.txt", std::ios::app) << sum << " "'
)
# What a style does when it is defined, and in each timestep before all ranks read.
WRITERS = {
    "the first rank, anew": ("", 'if (!me) std::ofstream("n.txt") << now'),
    "the first rank, which then splits the ranks": (
        "",
        'if (!me) std::ofstream("n.txt") << now; MPI_Barrier(world); std::ifstream("n.txt").get(); '
        "MPI_Comm part; MPI_Comm_split_type(world, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &part)",
    ),
    "the last of all that open it": (
        'file = fopen("n.txt", "w")',
        'if (me == 2) rewind(file), fprintf(file, "%d", now), fflush(file)',
    ),
}


@pytest.mark.parametrize("writer", WRITERS)
def test_all_ranks_read_what_one_has_just_written(writer, run, tmp_path):
    opens, writes = WRITERS[writer]
    code = {"GLOBAL": "", "OPEN": opens, "WRITE": f"{RANK}; {writes}; {READ}", "CLOSE": ""}
    flags = [f"-D{name}={text}" for name, text in code.items()]
    plugin = test_lammps_gang.compile_plugin("writing.cpp", tmp_path / "a.so", *flags)
    found = differential.joined(run(SCRIPT.format(plugin), 3)).files["o.txt"]
    assert [*map(int, found.split())] == [3 * now for now in range(1, 31)]


APPEND = "write_dump all custom a.% id x modify append yes"
IN_TURN = {
    "replaced after a run": "restart 10 s.% t.% nfile 2; run 30; write_restart s.%",
    "appended": f"{APPEND} nfile 2; {APPEND}; {APPEND} nfile 2; run 10; {APPEND}; {APPEND} nfile 2",
    "read back": "write_restart s.% nfile 2; run 10; write_restart s.% fileper 3; run 10; clear; "
    "read_restart s.%; pair_style zero 1; pair_coeff * *; "
    "write_dump all custom e id x modify sort id",
}


@pytest.mark.parametrize("name", IN_TURN)
def test_a_part_that_ranks_write_in_turn(name, apart, tmp_path):
    (path := tmp_path / "in.test").write_text(f"{SLAB}; {IN_TURN[name]}\n".replace("; ", "\n"))
    found = differential.joined(apart(on_ranks.run, path, 4, 1, timesteps_per_step=10))
    assert differential.differences(on_ranks.unbroken(path, 4, 60), found, 1e-11) == []
