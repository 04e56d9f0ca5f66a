"""Names a loaded program's classes, so that all workers, and a resumed run, mean the same ones."""

import contextlib
import gc
import sys
from collections import Counter
from pathlib import Path

import xxhash

from lockstep.bundle import own_classes
from lockstep.bundle.bundle import entry_of
from lockstep.bundle.imports import APP_PACKAGES, Imports
from lockstep.bundle.manifest import MANIFEST_NAME
from lockstep.model import class_copies, numbering, pickling
from lockstep.model.task import Task

_FOREIGN = {"lockstep", *APP_PACKAGES, *sys.stdlib_module_names}


def settle(bundle: Path) -> None:
    """On a node, before any task has run. Classes of one name go by what they hold."""
    counts = Counter(kind.__name__ for kind in _users_classes())
    if max(counts.values(), default=0) > 1:
        gc.collect()  # Whether a dropped class still lingers differs between loads.
    classes, seen = _users_classes(), Counter[bytes]()
    counts = Counter(kind.__name__ for kind in classes)
    version = (bundle / MANIFEST_NAME).read_bytes()
    for kind in classes:
        name, is_copied = kind.__name__, not pickling.has_name(kind)
        if counts[name] > 1:
            if not (is_copied and (digest := numbering.digest_of(kind, Task))):
                continue
            seen[digest] += 1
            name = f"{name} {digest.hex()} {seen[digest]}"
        class_copies.of_program[name] = kind
        if is_copied:
            elsewhere = xxhash.xxh3_128_hexdigest(version + ascii(name).encode())
            class_copies.identify(kind, name, own_classes.ids_in_script.get(kind, elsewhere))
    own_classes.file = entry_of(bundle)


def _users_classes() -> list[type]:
    found: dict[int, type] = {}
    left: list[type] = [object]
    while left:
        if id(kind := left.pop()) not in found:
            found[id(kind)] = kind
            left += type.__subclasses__(kind)
    by_module: dict[str, list[type]] = {}
    for kind in found.values():
        with contextlib.suppress(TypeError):  # Its metaclass has made it unhashable.
            if isinstance(module := vars(kind).get("__module__"), str) and hash(kind):
                by_module.setdefault(module, []).append(kind)
    is_own = Imports().is_own

    def is_users(module: str) -> bool:
        if module in ("types", *pickling.SCRIPT):  # `make_dataclass` says `types`.
            return True
        top = module.partition(".")[0]
        spaces = (getattr(sys.modules.get(each), "__dict__", {}) for each in (top, module))
        files = filter(None, (space.get("__file__") for space in spaces))
        return top not in _FOREIGN and all(is_own(Path(file)) for file in files)

    own = [kind for module, kinds in by_module.items() if is_users(module) for kind in kinds]
    return class_copies.without_drafts(own)
