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


def test_ranks_on_other_hosts_add_to_a_window_and_read_it(hosts, tmp_path, mpi):
    body = """enum { N = 10000 }; MPI_Win window; static double sums[N], own[N];
    for (int at = 0; at < N; at++) own[at] = rank + 1;
    MPI_Win_create(sums, sizeof sums, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
    for (int n = 0; n < 20; n++) {
        MPI_Win_fence(0, window);
        for (int to = 0; to < 3; to++)
            MPI_Accumulate(own, N, MPI_DOUBLE, to, 0, N, MPI_DOUBLE, MPI_SUM, window);
    }
    MPI_Win_fence(MPI_MODE_NOSUCCEED, window), MPI_Barrier(MPI_COMM_WORLD);
    MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
    MPI_Get(&x, 1, MPI_DOUBLE, 0, N - 1, 1, MPI_DOUBLE, window);
    MPI_Win_unlock(0, window), MPI_Win_free(&window);"""
    run = hosts.submit(compiled(tmp_path, body + STEPS, mpi, ranks=3, steps=1), nodes_min=3)
    assert values(run) == [[120] * 3] and not run.status().record.totals.recoveries


def test_a_script_s_send_to_another_host_waits_for_no_receipt(hosts, tmp_path):
    body = """static char data[4000]; MPI_Request sent; int is_done = 1;
    if (rank == 0) MPI_Send(0, 0, MPI_INT, 2, 0, MPI_COMM_WORLD);
    if (rank == 2) MPI_Recv(0, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Barrier(MPI_COMM_WORLD);
    for (double at = MPI_Wtime(); MPI_Wtime() < at + 0.2 * (1 + rank);) continue;
    if (rank == 2) MPI_Recv(data, 4000, MPI_CHAR, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (rank == 0) {
        MPI_Isend(data, 4000, MPI_CHAR, 2, 0, MPI_COMM_WORLD, &sent);
        for (int n = 0; n < 10; n++) MPI_Test(&sent, &is_done, MPI_STATUS_IGNORE);
        MPI_Wait(&sent, MPI_STATUS_IGNORE);
    }
    x = is_done;"""
    path = compiled(tmp_path, body + STEPS, sys.prefix, ranks=3, steps=1)
    as_a_script = "from lockstep.apps.lammps.gang.rank import do_without_receipts\n"
    main = "def main(rank): do_without_receipts(), "
    path.write_text(path.read_text().replace("def main(rank): ", as_a_script + main))
    assert values(hosts.submit(path, nodes_min=3)) == [[1] * 3]


def test_a_broadcast_does_not_pass_through_all_ranks_in_turn(hosts, tmp_path, mpi):
    """Rank 7 takes part only once rank 8 has it all. `read_data` makes one for each 1,024 atoms."""
    body = """static char data[70000]; MPI_Request request; int is_told = rank != 7;
    for (double at = MPI_Wtime(); !is_told && MPI_Wtime() < at + 30;)
        MPI_Iprobe(8, 0, MPI_COMM_WORLD, &is_told, MPI_STATUS_IGNORE);
    MPI_Ibcast(data, 70000, MPI_CHAR, 0, MPI_COMM_WORLD, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE), x = is_told;
    if (rank == 8) MPI_Send(0, 0, MPI_INT, 7, 0, MPI_COMM_WORLD);
    if (rank == 7) MPI_Recv(0, 0, MPI_INT, 8, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);"""
    path = compiled(tmp_path, body + STEPS, mpi, ranks=9, steps=1)
    assert values(hosts.submit(path)) == [[1] * 9]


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
