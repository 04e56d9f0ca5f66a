"""What tests of real processes share."""

import contextlib
import random
import socket
import subprocess

import psutil

from lockstep.cluster.supervisor import lockstep_command
from tests.processes import all_processes, family

_reserved = contextlib.ExitStack()


def lockstep(*arguments, check=True, **options):
    command = [*lockstep_command(), *map(str, arguments)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=300, **options)
    assert not check or done.returncode == 0, done.stdout + done.stderr
    return done


def refusal(*arguments, **options):
    """The one line with which a command fails."""
    done = lockstep(*arguments, check=False, **options)
    assert done.returncode == 1, done.stdout + done.stderr
    # `.ci/run` keeps the tests' files in memory, of which a cluster warns.
    (line,) = (each for each in done.stderr.splitlines() if "is only in memory" not in each)
    return line


def reserve_ports(first, count):
    """Whether these ports are free. If so, no other test gets them while this process lives.

    Their servers bind them later, and let go at each restart, so each ten have a name as a lock.
    """
    with contextlib.suppress(OSError), contextlib.ExitStack() as locks:
        for ten in range(first // 10, (first + count - 1) // 10 + 1):
            locks.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0lockstep-test-ports-{ten}")
        for port in range(first, first + count):
            with socket.socket() as probe:
                probe.bind(("127.0.0.1", port))
        _reserved.push(locks.pop_all())
        return True
    return False


def free_ports(count):
    """The first of `count` reserved ports in a row, below those that the kernel hands out."""
    for _ in range(10_000):
        if reserve_ports(first := random.SystemRandom().randrange(12_000, 32_000, 10), count):
            return first
    raise AssertionError("no ports are free")


def processes_in(folder):
    """Those whose command line names the test's own folder, and their descendants."""
    found = set()
    for process in all_processes():
        with contextlib.suppress(psutil.Error, OSError):
            if any(f"{folder}/" in word for word in process.cmdline()):
                found.update(family(process))
    return found


def words_of(process):
    """Its command line, which is empty if it has ended since it was listed."""
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.cmdline()
    return []


def alive(processes):
    found = []
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            if process.is_running() and process.status() != psutil.STATUS_ZOMBIE:
                found.append(process)
    return found


def synthetic(path, steps, cost_s=0.02, partitions=6):
    path.write_text(
        f'app = "synthetic"\nmode = "sleep"\nsteps = {steps}\npartitions = {partitions}\n'
        f"[sim]\ncost = {cost_s}\n[analysis]\ncost = 0.005\n[piece]\nbytes = 10000\n"
    )
    return path
