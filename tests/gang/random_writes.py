"""Seeded changes of a working folder, which depend on what it has: a wrong start shows."""

import os
import random
import shutil
import zlib
from pathlib import Path

INPUTS = {f"in/{rank}-{n}": f"input {rank} {n}\n" * 99 for rank in range(4) for n in range(2)}
_SIZES = (0, 1, 9, 700, 4096, 5000, 40_000, 300_000)


def start(folder, rank):
    """As every start of a code would."""
    Path(folder, "log").open("a").close()
    Path(folder, "settings").write_text("the same on all ranks")
    Path(folder, "in").mkdir(exist_ok=True)


def step(folder, seed, number, rank):
    """Returns a checksum of the rank's own files, as it has found them."""
    draw, folder = random.Random(f"{seed} {number} {rank}"), Path(folder)
    found = zlib.crc32(
        repr([(str(e.relative_to(folder)), _of(e)) for e in _own(folder, rank)]).encode()
    )
    if rank == seed % 2:
        with (folder / "log").open("a") as log:
            print(number, found, file=log)
    for _ in range(draw.choice([0, 1, 2, 5])):
        _change(folder, rank, draw)
    return found


def _own(folder, rank):
    return sorted(each for each in folder.rglob(f"{rank}-*"))


def _of(path):
    if path.is_symlink():
        return os.readlink(path)  # noqa: PTH115
    found = path.stat()
    return path.is_dir() or (zlib.crc32(path.read_bytes()), found.st_mode, found.st_nlink)


def _change(folder, rank, draw):
    own = _own(folder, rank)
    files = [each for each in own if each.is_file() and not each.is_symlink()]
    homes = [folder, *(each for each in own if each.is_dir() and not each.is_symlink())]
    new, old = draw.choice(homes) / f"{rank}-{draw.randrange(9)}", draw.choice(files or [None])
    data = draw.choice([draw.randbytes, draw.randbytes, bytes])(draw.choice(_SIZES))
    verb = draw.choice(["make", "folder", "link", *(_ON_FILES if old else ()), "remove"])
    if verb == "remove" and own:
        path = draw.choice(own)
        shutil.rmtree(path) if path in homes else path.unlink()
    elif verb in ("append", "rewrite", "patch", "cut", "chmod"):
        _edit(verb, old, data, draw)
    elif verb == "rename" and not os.path.lexists(new):
        (path := draw.choice(own)) in new.parents or path.rename(new)
    elif verb == "replace" and new in files:
        old.samefile(new) or old.replace(new)
    elif not os.path.lexists(new):
        makers = {
            "folder": new.mkdir,
            "link": lambda: new.symlink_to(f"nowhere-{draw.randrange(3)}"),
            "hard link": lambda: new.hardlink_to(old),
            "copy": lambda: shutil.copy(old, new),
        }
        makers.get(verb, lambda: new.write_bytes(data))()


_ON_FILES = ("append",) * 4 + ("rewrite", "patch", "cut", "chmod")
_ON_FILES += ("rename", "replace", "hard link", "copy")


def _edit(verb, path, data, draw):
    if verb == "chmod":
        path.chmod(path.stat().st_mode ^ 0o100)
        return
    at = draw.randint(0, path.stat().st_size)
    with path.open({"append": "ab", "rewrite": "wb"}.get(verb, "rb+")) as file:
        if verb == "cut":
            file.truncate(at)
        else:
            file.seek(at if verb == "patch" else file.tell())
            file.write(data)
