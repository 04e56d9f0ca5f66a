"""Does the `shell` commands that touch only the script's own files. No program is started."""

import re
from pathlib import PurePath

from lockstep.apps.lammps.image.files import Files

_ONLY_SHOWING = ("echo", "date", "pwd", "ls", "hostname", "sleep", "sync")
_OF_A_REAL_SHELL = re.compile(r"[<>|;&`]|\$\(")


def is_harmless(words: list[str]) -> bool:
    """`words` follow `shell`."""
    if any(map(_OF_A_REAL_SHELL.search, words)):
        return False
    match plain := _without_options(words):
        case ["cd", _] | ["mv" | "cp", _, _] | ["mkdir" | "rm", *_]:
            return not any(re.search(r"^-|[*?~]", name) for name in plain)
    return bool(words) and words[0] in _ONLY_SHOWING


def perform(words: list[str], files: Files) -> None:
    """As in LAMMPS, a missing file is no error."""
    match _without_options(words):
        case ["mkdir", *names]:
            files.make_folders(names)
        case ["cd", name]:
            files.enter(name)
        case ["rm", *names]:
            for name in names:
                files.forget(name)
        case ["mv" | "cp" as verb, old, new]:
            if new.endswith(("/", "/.")) or files.is_folder(new):
                new = str(PurePath(new, PurePath(old).name))
            if not files.is_folder(old):
                if files.copy(old, new) and verb == "mv":
                    files.forget(old)
            elif verb == "mv":
                _move_folder(old, new, files)
    files.share_names()


def _move_folder(old: str, new: str, files: Files) -> None:
    files.make_folders([new])
    for name in files.paths_in(old):
        if files.copy(f"{old}/{name}", f"{new}/{name}"):
            files.forget(f"{old}/{name}")
    files.remove_folder(old)


def _without_options(words: list[str]) -> list[str]:
    return [word for word in words if word not in ("-f", "-p")]
