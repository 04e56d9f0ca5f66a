"""The settings under which a gang's MPI library runs. A node's own environment overrules each."""

import contextlib
import ctypes
import fcntl
import ipaddress
import os
import re
import socket
import struct
import subprocess
import sys
from pathlib import Path

from lockstep.protocol.confinement import MEMORY_VARIABLE
from lockstep.worker.gang.baton import native

_OTHER_LAUNCHERS = re.compile(r"PMI_|PMIX_(?!MCA_)|SLURM_STEP_?ID$")
_OF_LONE_RANKS = ("MPIR_CVAR_CH4_NETMOD", "UCX_TLS")
_SIOCGIFADDR = 0x8915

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
    # A waiting rank calls sched_yield, which passes the baton.
    "MPIR_CVAR_CH4_PROGRESS_THROTTLE": "1",
    "MPIR_CVAR_CH4_PROGRESS_THROTTLE_NO_PROGRESS_COUNT": "512",
    "OMPI_MCA_mpi_yield_when_idle": "1",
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
    interface = "lo" if len(set(hosts)) == 1 else _interface_of(own)
    chosen = dict.fromkeys(("FI_TCP_IFACE", "OMPI_MCA_btl_tcp_if_include"), interface)
    if interface == "lo" or not any(Path("/sys/class/infiniband").glob("*")):
        chosen |= {"FI_PROVIDER": "tcp", "UCX_TLS": "self,sm"}
        chosen |= {"OMPI_MCA_pml": "ob1", "OMPI_MCA_btl": "self,sm,tcp"}
        if len(set(hosts)) > 1:
            chosen["MPIR_CVAR_CH4_NETMOD"] = "ofi"  # UCX refuses some routes, such as loopback's.
    if MEMORY_VARIABLE in _of_node and len(set(hosts)) < len(hosts):
        chosen |= _NO_SINGLE_COPY  # A confined rank cannot read the memory of another node's.
    return {name: _of_node.get(name, value) for name, value in (_ALWAYS | chosen).items()}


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
    needed = subprocess.run(["ldd", program], capture_output=True, errors="replace").stdout
    found = re.search(r"libpmix\.so\S* => (/.*) \(", needed)
    return found[1] if found and "libopen-pal" in needed else None


def _is_open_mpi(library: Path) -> bool:
    return library.is_file() and library.resolve().name.startswith("libmpi.so.40")


def loaded(pattern: str) -> set[str]:
    """The paths of this process's libraries with such a name."""
    maps = Path("/proc/self/maps").read_text(errors="replace")
    return set(re.findall(rf"(?m) (/.*/{pattern}\.so[.\d]*)$", maps))


def _interface_of(host: str) -> str:
    found = socket.getaddrinfo(host, None)
    addresses = {ipaddress.ip_address(each[4][0]) for each in found}
    if all(each.is_loopback for each in addresses):
        return "lo"
    packed = {each.packed for each in addresses if not each.is_loopback}
    with socket.socket() as probe:
        for _, name in socket.if_nameindex():
            with contextlib.suppress(OSError):  # It has no such address.
                reply = fcntl.ioctl(probe, _SIOCGIFADDR, struct.pack("40s", name.encode()))
                if reply[20:24] in packed:
                    return name
    with contextlib.suppress(OSError):
        for line in Path("/proc/net/if_inet6").read_text().splitlines():
            if bytes.fromhex(line[:32]) in packed:
                return line.split()[-1]
    if named := _of_node.get("FI_TCP_IFACE"):
        return named
    raise OSError(f"no network interface has this node's address, {host}: set FI_TCP_IFACE")
