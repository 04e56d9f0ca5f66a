"""Makes a program's file import the user's own modules as they are now, as a node will."""

import importlib
import sys
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from pathlib import Path
from types import CodeType, ModuleType

from lockstep.bundle.imports import APP_PACKAGES, Imports, module_of

watchers: list[Callable[[str], object]] = []
"""Each is told the name of an own module as its import ends."""


class SourceLoader(SourceFileLoader):
    """Never takes cached bytecode, which misses an edit of equal length within a second."""

    def get_code(self, fullname: str) -> CodeType:
        return self.source_to_code(self.get_data(self.path), self.path)

    def exec_module(self, module: ModuleType) -> None:
        super().exec_module(module)
        for watch in watchers:
            watch(self.name)


class _Finder:
    def __init__(self) -> None:
        self.folder: str | None = None  # What the last program added to `sys.path`.
        self.loads = 0
        self._is_own = Imports().is_own

    def find_spec(
        self, name: str, path: Sequence[str] | None = None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        if name.partition(".")[0] in ("lockstep", *APP_PACKAGES):
            return None
        spec = PathFinder.find_spec(name, path, target)
        if spec and type(spec.loader) is SourceFileLoader and self._is_own(Path(spec.loader.path)):
            spec.loader = SourceLoader(name, spec.loader.path)
        return spec


_finder = _Finder()


def begin(path: Path, folder: Path) -> None:
    """Before a file is loaded, in a process that may have loaded other programs."""
    if _finder not in sys.meta_path:
        sys.meta_path.insert(sys.meta_path.index(PathFinder), _finder)
    if (earlier := _finder.folder) in sys.path:
        sys.path.remove(earlier)
        for name, module in list(sys.modules.items()):
            if (source := _source_of(module)) and source.is_relative_to(earlier):
                del sys.modules[name]
    _finder.folder, _finder.loads = str(folder), _finder.loads + 1
    sys.path.insert(0, _finder.folder)
    importlib.invalidate_caches()
    # A module of the same name from elsewhere hides what the right one imports.
    while stale := _own_modules(path) & sys.modules.keys():
        for name in stale:
            del sys.modules[name]


@contextmanager
def set_aside(path: Path, folder: Path) -> Iterator[None]:
    """Gives a loaded program its modules back, if another has been loaded meanwhile."""
    loads = _finder.loads
    own = {name: module for name, module in sys.modules.copy().items() if _source_of(module)}
    yield
    if _finder.loads != loads:
        begin(path, folder)
        sys.modules.update(own)


def _source_of(module: object) -> Path | None:
    loader = getattr(module, "__dict__", {}).get("__loader__")
    return Path(loader.path) if isinstance(loader, SourceLoader) else None


def _own_modules(path: Path) -> set[str]:
    imports = Imports()
    imports.add_file(path.name, path)
    return {module_of(name) for name in imports.files if name != path.name}
