"""Finds the user's own modules that a program needs, and the installed packages that it imports."""

import ast
import dis
import functools
import importlib.machinery
import importlib.metadata
import importlib.util
import site
import sys
import sysconfig
from collections.abc import Collection, Iterator, Mapping
from importlib.machinery import ModuleSpec, PathFinder
from pathlib import Path
from types import CodeType, ModuleType

from lockstep.model.pickling import SCRIPT

APP_PACKAGES = ("lammps", "numba", "numpy")
"""They count as installed wherever they lie: a site's `module load` puts them on `PYTHONPATH`."""

_SUFFIXES = (".py", *importlib.machinery.EXTENSION_SUFFIXES)
_IMPORTERS = ("import_module", "__import__")
MAIN_GUARD = "__name__ == '__main__'"
_NEVER_ON_A_NODE = (MAIN_GUARD, "TYPE_CHECKING", "typing.TYPE_CHECKING")


class Imports:
    """Follows import statements without running them, so those inside functions count too."""

    def __init__(self) -> None:
        self.files: dict[str, Path] = {}  # By path below a folder of `sys.path`.
        self.installed: set[str] = set()
        self.standard: set[str] = set()  # Of the standard library.
        self.seen: set[str] = set()  # The own modules that have been named.
        libraries = [sysconfig.get_path("stdlib"), site.getusersitepackages()]
        self._libraries = [Path(each).resolve() for each in libraries + site.getsitepackages()]

    def add_file(self, name: str, path: Path) -> None:
        if name in self.files:
            return
        self.files[name] = path
        if path.suffix.lower() == ".py" and (code := code_on_a_node(path)):
            self.add_code(code, ".".join(Path(name).parent.parts))

    def add_code(self, code: CodeType, package: str) -> None:
        for name, certain in imported_by(code, package):
            self.add_module(name, required=certain)

    def add_module(self, name: str, required: bool = True) -> None:
        """An installed module that is not `required` is left out."""
        top = name.partition(".")[0]
        if name in self.seen or top in ("", "lockstep", *SCRIPT, *sys.builtin_module_names):
            return
        places = _places(name)
        if top in APP_PACKAGES or not any(map(self.is_own, places or _places(top))):
            if required:
                (self.standard if top in sys.stdlib_module_names else self.installed).add(top)
            return
        self.seen.add(name)
        self.add_module(name.rpartition(".")[0], required=False)
        base = name.replace(".", "/")
        for place in places:
            if place.is_file():
                self.add_file(base + place.name[place.name.index(".") :], place)
            elif (place / "__init__.py").is_file():
                for path in sorted(place.glob("**/*")):
                    inside = path.relative_to(place)
                    if path.name.endswith(_SUFFIXES) and all(map(_is_name, inside.parts)):
                        self.add_file(f"{base}/{inside}", path)

    def packages(self) -> dict[str, str]:
        """The version of each installed package that was met."""
        versions = {name: installed_version(name) for name in self.installed}
        if unknown := [name for name, found in versions.items() if not found and _places(name)]:
            owners = importlib.metadata.packages_distributions()  # Slow, so only when names differ.
            for name in unknown:
                versions |= {owner: installed_version(owner) for owner in owners.get(name, [])}
        return {name: version for name, version in sorted(versions.items()) if version}

    def is_own(self, place: Path) -> bool:
        real = place.resolve()
        return not (
            {"site-packages", "dist-packages"}.intersection(real.parts)
            or any(map(real.is_relative_to, self._libraries))
        )


class _Travelled:
    """Finds modules before `sys.path` can, which may name the user's folders as they are now."""

    def __init__(self) -> None:
        self.folders: Mapping[str, Path | str] = {}

    def find_spec(self, name: str, *_: object, **__: object) -> ModuleSpec | None:
        if name not in self.folders:
            return None
        spec = PathFinder.find_spec(name, [str(self.folders[name])])
        if spec is not None and spec.origin is None:  # A namespace would go on to `sys.path`.
            spec.submodule_search_locations = [f"{self.folders[name]}/{name}"]
        return spec


_travelled = _Travelled()


def import_from(folders: Mapping[str, Path | str]) -> None:
    """From now on, each of these top-level modules comes from its folder."""
    _travelled.folders = folders
    if _travelled not in sys.meta_path:
        sys.meta_path.insert(0, _travelled)


def own_modules(script: str = "") -> dict[str, ModuleType]:
    """The user's modules, in the order in which their imports have ended.

    The script is among them if it is given a name.
    """
    imports, found = Imports(), {}
    is_own = functools.cache(lambda folder: imports.is_own(Path(folder)))  # Paths are slow.
    for name, module in sys.modules.copy().items():
        file = str(vars(module).get("__file__")) if isinstance(module, ModuleType) else ""
        folder = file[: file.rfind("/") + 1]
        is_foreign = name.partition(".")[0] in ("lockstep", *APP_PACKAGES)
        if file.lower().endswith(_SUFFIXES) and not is_foreign and is_own(folder):
            found[script if name in SCRIPT else name] = module
    return {name: module for name, module in found.items() if name}


def script_name() -> str:
    """The name by which the script can be imported, or nothing."""
    script = sys.modules["__main__"]
    path = Path(getattr(script, "__file__", ""))
    name = spec.name if (spec := vars(script).get("__spec__")) else path.stem  # `%reset` drops it.
    is_found = name not in ("", *SCRIPT) and path.resolve() in map(Path.resolve, _places(name))
    return name if is_found and Imports().is_own(path) else ""


def guarded_script() -> str:
    """The script's name as a module, if an import of it would leave out its main part."""
    name = script_name()
    return name if name and guards_in(script_path()) else ""


def script_path() -> Path:
    return Path(str(sys.modules["__main__"].__file__)).resolve()


def guards_in(path: Path) -> list[ast.If]:
    conditions = (each for each in ast.parse(path.read_bytes()).body if isinstance(each, ast.If))
    return [each for each in conditions if ast.unparse(each.test) == MAIN_GUARD]


def code_on_a_node(path: Path) -> CodeType | None:
    """None for a file that does not compile, which is an error only if something imports it."""
    try:
        tree = _Prune().visit(ast.parse(path.read_bytes()))
        return compile(tree, path, "exec", dont_inherit=True)
    except (SyntaxError, ValueError):
        return None


@functools.cache
def is_program_file(path: Path) -> bool:
    """Whether the module of its name is this file, and not one that the program imports too."""
    (imports := Imports()).add_file(path.name, path)
    return path.resolve() in map(Path.resolve, _places(path.stem)) and path.stem not in imports.seen


def module_of(file: str) -> str:
    """The name of one of `Imports.files`."""
    return file.partition(".")[0].removesuffix("/__init__").replace("/", ".")


def top_of(file: str) -> str:
    """The top-level module of one of `Imports.files`."""
    return file.partition("/")[0].partition(".")[0]


def installed_version(package: str) -> str | None:
    try:
        return importlib.metadata.version(package)
    except importlib.metadata.PackageNotFoundError:
        return None


def _is_name(part: str) -> bool:
    return part != "__pycache__" and not part.startswith(".")


def _places(name: str) -> list[Path]:
    """A module's file, or a package's folders. No parent package is imported to find them."""
    parent, _, child = name.rpartition(".")
    module = sys.modules.get(name)
    if module is None and parent:
        for folder in _places(parent):
            for path in (*(folder / f"{child}{each}" for each in _SUFFIXES), folder / child):
                if child and path.exists() and path.is_dir() == (path.name == child):
                    return [path]
        return []
    spec = getattr(module, "__spec__", None) if module else importlib.util.find_spec(name)
    if spec is None:
        return []
    if spec.submodule_search_locations is not None:
        return [Path(each) for each in spec.submodule_search_locations]
    return [Path(spec.origin)] if spec.origin and spec.has_location else []


def with_inner(code: CodeType) -> Iterator[CodeType]:
    yield code
    for inner in code.co_consts:
        if isinstance(inner, CodeType):
            yield from with_inner(inner)


def imported_by(code: CodeType, package: str) -> Iterator[tuple[str, bool]]:
    """Names of modules, and whether each is certain to be one."""
    if any(name in code.co_names for name in _IMPORTERS):
        for text in code.co_consts:
            if isinstance(text, str) and all(map(str.isidentifier, text.strip(".").split("."))):
                yield text.strip("."), False
    steps = [each for each in dis.get_instructions(code) if each.opname != "EXTENDED_ARG"]
    loads = [each for each in steps if each.opname != "PUSH_NULL"]
    for function, text, call in zip(loads, loads[1:], loads[2:], strict=False):
        is_whole = text.opname == "LOAD_CONST" and call.opname in ("PRECALL", "CALL")
        if is_whole and function.argval in _IMPORTERS and isinstance(text.argval, str):
            yield text.argval, True
    for level, members, step in zip(steps, steps[1:], steps[2:], strict=False):
        if step.opname == "IMPORT_NAME":
            try:
                name = importlib.util.resolve_name("." * level.argval + step.argval, package)
            except ImportError:
                continue
            yield name, True
            yield from ((f"{name}.{member}", False) for member in members.argval or ())
    for inner in code.co_consts:
        if isinstance(inner, CodeType):
            yield from imported_by(inner, package)


def without_main_part(source: bytes, reached: Collection[str]) -> bytes:
    """What a node runs of a script, for a program that has `reached` some of its variables."""
    unused, needed = dict[ast.stmt, str](), {*reached}
    for node in (body := ast.parse(source).body):
        if isinstance(node, ast.If) and ast.unparse(node.test) == MAIN_GUARD:
            node.body = [ast.Pass()]
        elif isinstance(node, ast.FunctionDef) and not node.decorator_list:
            unused[node] = node.name
    while True:  # A function such as `main` counts only if something that counts names it.
        kept = [node for node in body if node not in unused]
        needed |= {
            each.id for node in kept for each in ast.walk(node) if isinstance(each, ast.Name)
        }
        if needed.isdisjoint(unused.values()):
            return "\n".join(map(ast.unparse, kept)).encode()
        unused = {node: name for node, name in unused.items() if name not in needed}


class _Prune(ast.NodeTransformer):
    def visit_If(self, node: ast.If) -> ast.AST:
        if ast.unparse(node.test) in _NEVER_ON_A_NODE:
            node.body = [ast.copy_location(ast.Pass(), node)]
        return self.generic_visit(node)
