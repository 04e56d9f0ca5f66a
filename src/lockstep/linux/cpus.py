"""Finds the cores and memory that this process may use, and locks cores against other nodes."""

import fcntl
import itertools
import os
import platform
import time
from collections.abc import Iterator
from pathlib import Path

from lockstep.errors import LockstepError

_CPUS = Path("/sys/devices/system/cpu")
_CGROUPS = Path("/sys/fs/cgroup")
_LOCK_WAIT_S = 5.0
_VECTORS = ("avx512f", "avx2", "avx", "sve2", "sve", "asimd")


def usable_cpus() -> list[int]:
    """One CPU for each physical core of the affinity mask, within the cgroup's quota."""
    by_core = {_core_of(cpu): cpu for cpu in sorted(os.sched_getaffinity(0), reverse=True)}
    cpus = sorted(by_core.values())
    return cpus[: max(1, min([len(cpus), *_quotas()]))]


def free_cpus() -> list[int]:
    """The usable CPUs that no node holds."""
    free = []
    for cpu in usable_cpus():
        if (fd := _try_lock(cpu)) is not None:
            os.close(fd)
            free.append(cpu)
    return free


def lock_cpus(cpus: list[int], count: int) -> dict[int, int]:
    """Locks the first `count` free ones, and returns a descriptor for each.

    Workers inherit those, so a core is free only when they are all dead. That takes a moment
    after their agent is killed, so this waits a little.
    """
    if len({_core_of(cpu) for cpu in cpus}) < len(cpus):
        raise LockstepError(f"the CPUs {cpus} include two threads of one core")
    if count > len(cpus):
        raise LockstepError(f"this machine has {len(cpus)} usable cores, not {count}")
    deadline = time.monotonic() + _LOCK_WAIT_S
    locks: dict[int, int] = {}
    while True:
        for cpu in cpus:
            if len(locks) < count and cpu not in locks and (fd := _try_lock(cpu)) is not None:
                locks[cpu] = fd
        if len(locks) == count:
            return locks
        if time.monotonic() > deadline:
            taken = min(set(cpus) - set(locks))
            raise LockstepError(f"CPU {taken} is in use by another Lockstep node on this machine")
        time.sleep(0.05)


def memory_bytes() -> int:
    """The machine's memory, or the cgroup's limit if that is less."""
    limits = _cgroup_files("memory.max", "memory.limit_in_bytes")
    physical = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return min([physical, *(int(text) for text in limits if text.isdecimal())])


def block_memory_bytes() -> int:
    """What the blocks of all nodes on this machine may take."""
    return int(memory_bytes() * 0.8)


def processor_type() -> str:
    """Such as "AMD EPYC 9654 96-Core Processor (x86_64, avx512f)".

    Libraries choose their code by the widest vectors, and a virtual machine may hide those.
    """
    lines = Path("/proc/cpuinfo").read_text().partition("\n\n")[0].splitlines()
    facts = {name.strip(): text.strip() for name, _, text in (x.partition(":") for x in lines)}
    parts = [f"{name} {facts[name]}" for name in ("CPU implementer", "CPU part") if name in facts]
    model = facts.get("model name") or facts.get("cpu") or ", ".join(parts) or "unknown"
    flags = (facts.get("flags") or facts.get("Features", "")).split()
    widest = [each for each in _VECTORS if each in flags][:1]
    return f"{model} ({', '.join([platform.machine(), *widest])})"


def _try_lock(cpu: int) -> int | None:
    # The kernel's own folder for the core is the lock: every user has it, and none can delete it.
    fd = os.open(_CPUS / f"cpu{_core_of(cpu)}", os.O_RDONLY)
    try:
        fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        os.close(fd)
        return None
    return fd


def _core_of(cpu: int) -> int:
    """The first of the CPUs that share a physical core with this one."""
    siblings = _CPUS / f"cpu{cpu}" / "topology" / "thread_siblings_list"
    if not siblings.exists():
        return cpu
    return int(siblings.read_text().replace("-", ",").split(",")[0])


def _quotas() -> Iterator[int]:
    """Whole cores that each enclosing cgroup allows."""
    old_style = zip(
        _cgroup_files("cpu.cfs_quota_us"), _cgroup_files("cpu.cfs_period_us"), strict=True
    )
    for quota, period in (*map(str.split, _cgroup_files("cpu.max")), *old_style):
        if quota.isdecimal():
            yield int(quota) // int(period)


def _cgroup_files(*names: str) -> Iterator[str]:
    """Their contents in this process's cgroups and all above, of either cgroup version."""
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        group = Path(path.lstrip("/"))
        for folder, name in itertools.product((group, *group.parents), names):
            if (file := _CGROUPS / controllers / folder / name).exists():
                yield file.read_text().strip()
