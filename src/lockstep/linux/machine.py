"""Which machine this is."""

from pathlib import Path


def machine_name() -> str:
    """Goes by the running kernel, which a host shares with its containers. Their names differ."""
    return "kernel-" + Path("/proc/sys/kernel/random/boot_id").read_text()[:13]
