"""The settings under which a gang's MPI library runs. A node's own environment overrules each."""

import contextlib
import ctypes
import functools
import mmap
import os
import re
import subprocess
import sys
from pathlib import Path

from lockstep.protocol.confinement import MEMORY_VARIABLE
from lockstep.worker.gang.baton import native
from lockstep.worker.gang.mpi import ports, reach

_OTHER_LAUNCHERS = re.compile(r"PMI_|PMIX_(?!MCA_)|SLURM_STEP_?ID$")
_OF_LONE_RANKS = ("MPIR_CVAR_CH4_NETMOD", "UCX_TLS")

_ALWAYS = {
    # Sums whose order does not depend on which ranks share a host.
    "MPIR_CVAR_DEVICE_COLLECTIVES": "none",
    "MPIR_CVAR_ALLREDUCE_INTRA_ALGORITHM": "recursive_doubling",
    "MPIR_CVAR_IALLREDUCE_INTRA_ALGORITHM": "sched_recursive_doubling",
    "MPIR_CVAR_REDUCE_INTRA_ALGORITHM": "binomial",
    "MPIR_CVAR_IREDUCE_INTRA_ALGORITHM": "sched_binomial",
    "MPIR_CVAR_SCAN_INTRA_ALGORITHM": "recursive_doubling",
    "MPIR_CVAR_ISCAN_INTRA_ALGORITHM": "sched_recursive_doubling",
    "OMPI_MCA_coll": "^han,sm,hcoll,ucc,adapt",
    "I_MPI_CBWR": "1",
    "MV2_USE_SHMEM_COLL": "0",  # MVAPICH 2, and 3.
    "MVP_USE_SHMEM_COLL": "0",
    "MPICH_ALLREDUCE_NO_SMP": "1",  # Cray's.
    "MPICH_REDUCE_NO_SMP": "1",
    "MPICH_SHARED_MEM_COLL_OPT": "0",
    # A script's ranks make these calls, which by default pass long messages around a ring of all.
    "MPIR_CVAR_IBCAST_INTRA_ALGORITHM": "sched_binomial",
    "MPIR_CVAR_IALLGATHER_INTRA_ALGORITHM": "sched_brucks",
    "MPIR_CVAR_IALLGATHERV_INTRA_ALGORITHM": "sched_brucks",
    "OMPI_MCA_coll_libnbc_ibcast_algorithm": "binomial",
    # A waiting rank calls sched_yield, which passes the baton.
    "MPIR_CVAR_CH4_PROGRESS_THROTTLE": "1",
    "MPIR_CVAR_CH4_PROGRESS_THROTTLE_NO_PROGRESS_COUNT": "512",
    "OMPI_MCA_mpi_yield_when_idle": "1",
}

_OF_MPICH_3_3 = {  # It stops reading its settings at a value that it does not know.
    name: value.replace("none", "0").removeprefix("sched_")
    for name, value in _ALWAYS.items()
    if name.startswith("MPIR_CVAR_")
}

_NO_SINGLE_COPY = {
    "MPIR_CVAR_CH4_CMA_ENABLE": "0",
    "OMPI_MCA_smsc": "^cma",
    "UCX_POSIX_USE_PROC_LINK": "n",
}

# As the process began, since a program may change it while it loads.
_entries = os.fsdecode(Path("/proc/self/environ").read_bytes()).split("\0")
_of_node = dict(entry.partition("=")[::2] for entry in _entries)
if _of_node.get("UCX_TLS") == "self":  # For a lone rank, in the process that started this node.
    _of_node = {name: value for name, value in _of_node.items() if name not in _OF_LONE_RANKS}


def settings(hosts: list[str], own: str) -> dict[str, str]:
    """MPI's traffic has no TLS, so it gets only the interface that has this node's address."""
    interface = "lo" if len(set(hosts)) == 1 else reach.interface_of(own, hosts)
    if not (interface := interface or _of_node.get("FI_TCP_IFACE")):
        raise OSError(f"no network interface has this node's address, {own}: set FI_TCP_IFACE")
    chosen = dict.fromkeys(("FI_TCP_IFACE", "OMPI_MCA_btl_tcp_if_include"), interface)
    if interface == "lo" or not has_infiniband():
        chosen |= {"FI_PROVIDER": "tcp", "UCX_TLS": "self,sm"}
        chosen |= {"OMPI_MCA_pml": "ob1", "OMPI_MCA_btl": "self,sm,tcp"}
        if len(set(hosts)) > 1:
            chosen["MPIR_CVAR_CH4_NETMOD"] = "ofi"  # UCX refuses some routes, such as loopback's.
            chosen |= ports.variables_for(allowed) if (allowed := port_range()) else {}
        if interface != "lo":  # For a build that has only UCX, as Debian's.
            chosen |= {"UCX_TLS": "self,sm,tcp", "UCX_NET_DEVICES": interface}
    if MEMORY_VARIABLE in _of_node and len(set(hosts)) < len(hosts):
        chosen |= _NO_SINGLE_COPY  # A confined rank cannot read the memory of another node's.
    return {name: _of_node.get(name, value) for name, value in (_ALWAYS | chosen).items()}


def port_range() -> range | None:
    """The site's. Without one, MPI listens on ports of the kernel's choice."""
    return ports.range_in(_of_node)


def has_infiniband() -> bool:
    return any(Path("/sys/class/infiniband").glob("*"))


def set_up(variables: dict[str, str]) -> None:
    """In a rank, before its `main`."""
    for name in [*os.environ]:
        if (name in _OF_LONE_RANKS and name not in _of_node) or _OTHER_LAUNCHERS.match(name):
            del os.environ[name]
    os.environ.update(variables)


def in_use() -> ctypes.c_void_p | None:
    """The MPI library that this process has initialised."""
    for path in loaded(r"libmpi(?:_abi|ch)?(?:-\w+)?"):
        with contextlib.suppress(OSError):  # It is only mapped.
            library = ctypes.c_void_p(ctypes.CDLL(path, os.RTLD_NOLOAD)._handle)
            if native.lockstep_mpi_is_initialised(library):
                return library
    return None


def drain(library: ctypes.c_void_p) -> None:
    """All ranks call it, and then none needs another to be awake."""
    native.lockstep_mpi_drain(library)


def pmix_for(program: str | None = None) -> str | None:
    """The libpmix of the Open MPI that a program, or else this process, would use, if any."""
    if program is None:
        folders = [*os.environ.get("LD_LIBRARY_PATH", "").split(":"), f"{sys.prefix}/lib"]
        files = (f"{folder}/libmpi.so.40" for folder in folders if folder)
        named = (*loaded("libmpi"), os.environ.get("MPI4PY_LIBMPI", ""), *files)
        program = next((each for each in named if _is_open_mpi(Path(each))), None)
    if program is None:
        return None
    needed = _libraries_of(program)
    found = re.search(r"libpmix\.so\S* => (/.*) \(", needed)
    return found[1] if found and "libopen-pal" in needed else None


def adapt_to(program: str) -> None:
    """Spells the settings as a compiled program's MPICH knows them."""
    if found := re.search(r"libmpi(?:ch)?\.so\S* => (/.*) \(", _libraries_of(program)):
        with (
            Path(found[1]).open("rb") as file,
            mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as code,
        ):
            if code.find(b"MPIR_CVAR_DEVICE_COLLECTIVES") >= 0 and code.find(b"percoll") < 0:
                os.environ.update({n: v for n, v in _OF_MPICH_3_3.items() if n not in _of_node})


@functools.cache
def _libraries_of(program: str) -> str:
    return subprocess.run(["ldd", program], capture_output=True, errors="replace").stdout


def _is_open_mpi(library: Path) -> bool:
    return library.is_file() and library.resolve().name.startswith("libmpi.so.40")


def loaded(pattern: str) -> set[str]:
    """The paths of this process's libraries with such a name."""
    maps = Path("/proc/self/maps").read_text(errors="replace")
    return set(re.findall(rf"(?m) (/.*/{pattern}\.so[.\d]*)$", maps))
