"""Tells whether an installed library has opened a stream of Python, or been handed it.

See journal/files-of-ranks.md. `preloaded/open_files.c` does this for compiled libraries.
"""

import ctypes
import gc
import sys
import traceback
from typing import Any

from lockstep.worker.gang.files import noting

_WRITE_THROUGH = ("lockstep", "ase")  # Their writers flush each frame.
_HAS_GC = 1 << 14
_FOUND, _REFERENCES = "_lockstep_has_library", "_lockstep_references"


def note_opener(stream: Any, module: object) -> None:
    if _is_library(module):
        vars(stream)[_FOUND] = True


def has_library(stream: Any) -> bool:
    """The heap is searched again only if the stream has more references than ever."""
    notes, count = vars(stream), sys.getrefcount(stream)
    if not notes.get(_FOUND) and count > notes.get(_REFERENCES, 0):
        notes[_FOUND] = _is_in_a_writer(stream) or _is_in_a_compiled_writer(stream)
        notes[_REFERENCES] = count
    return bool(notes[_FOUND])


def _is_in_a_writer(stream: Any) -> bool:
    """That is a library's object which must be closed."""
    near = gc.get_referrers(stream)
    if dicts := [each for each in near if type(each) is dict]:
        near += gc.get_referrers(*dicts)
    kinds = (kind for each in near for kind in type(each).__mro__)
    return any("close" in vars(kind) and _is_library(kind.__module__) for kind in kinds)


def _is_in_a_compiled_writer(stream: Any) -> bool:
    """The collector cannot look into such an object, so its bytes are read."""
    kinds = [
        kind
        for kind in object.__subclasses__()
        if not kind.__flags__ & _HAS_GC and "close" in vars(kind) and "write" in vars(kind)
        if _is_library(kind.__module__)
    ]
    if not kinds:
        return False
    frames = [at for top in sys._current_frames().values() for at, _ in traceback.walk_stack(top)]
    named = [each for at in frames for each in (*at.f_locals.values(), *at.f_globals.values())]
    writers = [each for each in named if type(each) in kinds]
    writers += [each for kind in kinds for each in noting.instances(kind)]
    fields = (ctypes.string_at(id(each), type(each).__basicsize__) for each in writers)
    return any(bytes(ctypes.c_void_p(id(stream))) in each for each in fields)


def _is_library(module: object) -> bool:
    name = str(module).partition(".")[0]
    path = str(getattr(sys.modules.get(name), "__file__", ""))
    return "-packages/" in path and name not in (*_WRITE_THROUGH, "__main__")
