"""Rarer calls of MPI work, or are refused by name."""

import subprocess
import sys

import pytest

import lockstep
from tests.gang.programs import OPEN_MPI, compiled, values

pytest.importorskip("mpi4py")

STEPS = """while (!(lockstep_begin_step() & LOCKSTEP_STOP))
    lockstep_put("x", &x, "f8", 0, 0), lockstep_end_step();
return MPI_Finalize();"""


@pytest.fixture(params=[sys.prefix, OPEN_MPI], ids=["MPICH", "Open MPI"])
def mpi(request):
    return request.param or pytest.skip("LOCKSTEP_TEST_OPEN_MPI names no installation")


def test_some_ranks_make_communicators_from_a_group(hosts, tmp_path, mpi):
    body = """MPI_Group all, some; MPI_Comm made;
    MPI_Comm_group(MPI_COMM_WORLD, &all), MPI_Group_incl(all, 2, (int[]){0, 2}, &some);
    for (int n = 0; n < 2 && rank != 1; n++) {
        MPI_Comm_create_from_group(some, "some", MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &made);
        MPI_Allreduce(MPI_IN_PLACE, &x, 1, MPI_DOUBLE, MPI_SUM, made);
    }"""
    path = compiled(tmp_path, body + STEPS, mpi, ranks=3, steps=1)
    assert values(hosts.submit(path)) == [[4, 1, 4]]


@pytest.mark.parametrize("ranks", [3, 6], ids=["a core each", "sharing cores"])
def test_a_rank_may_come_late_to_such_a_group(hosts, tmp_path, mpi, ranks):
    """Rank 0 looks for messages meanwhile, and then waits for a rank that is no member."""
    body = f"""MPI_Group all, some; MPI_Comm made; int found, last = {ranks - 1};
    MPI_Comm_group(MPI_COMM_WORLD, &all), MPI_Group_incl(all, 2, (int[]){{0, last}}, &some);
    for (int n = 0; n < 2; n++) {{
        for (double at = MPI_Wtime(); rank < last && MPI_Wtime() < at + 0.5;)
            MPI_Iprobe(MPI_ANY_SOURCE, 1, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
        if (rank == last - 1) MPI_Send(0, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
        if (rank == 0) MPI_Recv(0, 0, MPI_INT, last - 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (rank % last) continue;
        MPI_Comm_create_from_group(some, "some", MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &made);
        MPI_Allreduce(MPI_IN_PLACE, &x, 1, MPI_DOUBLE, MPI_SUM, made);
    }}"""
    path = compiled(tmp_path, body + STEPS, mpi, ranks=ranks, steps=1)
    assert values(hosts.submit(path)) == [[4, *[1] * (ranks - 2), 4]]


def test_confined_ranks_share_a_window(hosts, tmp_path, mpi):
    body = """MPI_Comm near; MPI_Win window; double *own, *first; MPI_Aint bytes; int unit;
    MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &near);
    MPI_Win_allocate_shared(8, 8, MPI_INFO_NULL, near, &own, &window);
    *own = 7, MPI_Win_fence(0, window), MPI_Win_shared_query(window, 0, &bytes, &unit, &first);
    x = *first, MPI_Win_free(&window);"""
    path = compiled(tmp_path, body + STEPS, mpi, ranks=6, steps=1)
    assert values(hosts.submit(path)) == [[7] * 6]


def test_a_name_cannot_be_published(hosts, tmp_path, mpi):
    body = 'MPI_Publish_name("service", MPI_INFO_NULL, "port");'
    with pytest.raises(lockstep.RunFailed, match=r"cannot call .*MPI_Publish_name"):
        hosts.submit(compiled(tmp_path, body + STEPS, mpi)).wait()


@pytest.mark.skipif(not OPEN_MPI, reason="LOCKSTEP_TEST_OPEN_MPI names no installation")
@pytest.mark.parametrize(
    ("body", "said"), [("", b"3\n"), ("if (rank) abort(); MPI_Finalize();", b"")]
)
def test_a_child_starts_open_mpi_after_an_inline_gang(body, said, tmp_path):
    """As the one does that rehearses a further LAMMPS script."""
    code = f"""import contextlib, ctypes, os, pathlib, signal, lockstep
from lockstep.bundle import loading
program = loading.load(pathlib.Path("{compiled(tmp_path, body + STEPS, OPEN_MPI)}"))
with contextlib.suppress(lockstep.ProgramError):
    print(len([*lockstep.run_inline(program)]), flush=True)
if not (child := os.fork()):
    signal.alarm(120)
    mpi = ctypes.CDLL("{OPEN_MPI}/lib/libmpi.so.40", ctypes.RTLD_GLOBAL)
    os._exit(mpi.MPI_Init(None, None) or mpi.MPI_Finalize())
assert os.waitpid(child, 0)[1] == 0"""
    assert subprocess.check_output([sys.executable, "-c", code]) == said
