"""Finds the library that every process of a gang loads first: `worker/gang/preloaded/native.c`."""

import functools
import os
import sysconfig
from pathlib import Path


def library() -> str:
    return f"{Path(__file__).parents[1]}/worker/gang/native{sysconfig.get_config_var('EXT_SUFFIX')}"


@functools.cache
def environment() -> dict[str, str]:
    """The variable cannot hold a path with a space, so it names a file that stays open here."""
    path = f"/proc/{Path('/proc/self').readlink()}/fd/{os.open(library(), os.O_RDONLY)}"
    return {"LD_PRELOAD": f"{path} {os.environ.get('LD_PRELOAD', '')}".strip()}
