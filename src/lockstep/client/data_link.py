"""With `--data`, the nodes of a local run save outside its output folder, behind a link."""

import re
import secrets
import shutil
from pathlib import Path

from lockstep import durable
from lockstep.client import folder
from lockstep.errors import LockstepError

_OWNER = "owner"
_NAME = re.compile(r"lockstep-[0-9a-f]{8}")


def make(out: Path, data: Path | None, resuming: bool) -> Path | None:
    """Each output folder has its own folder in `data`, and remembers where that is."""
    link = out / folder.DATA_LINK
    before = link.readlink() if link.is_symlink() else None
    if data is None and before is None:
        return None
    target = before or Path(f"lockstep-{secrets.token_hex(4)}")
    if data is not None:
        target = data.absolute() / target.name
    if resuming and not target.is_dir():
        kept = before or out / folder.CLUSTER
        raise LockstepError(f"the run was saved in {kept}, and cannot resume from {target}")
    target.mkdir(parents=True, exist_ok=True)
    if target != before:
        link.unlink(missing_ok=True)
        link.symlink_to(target)
        for parent in (target.parent, link.parent):
            durable.sync(parent)
    return target


def own_target(out: Path) -> None:
    if target := _target(out):
        durable.replace_file(target / _OWNER, _identity(out))


def remove_target(out: Path) -> None:
    """Only for its owner: a copy of the output folder has the same link."""
    target = _target(out)
    if target and (owner := target / _OWNER).is_file() and owner.read_bytes() == _identity(out):
        shutil.rmtree(target)


def _target(out: Path) -> Path | None:
    """None unless `make` has named it."""
    target = (out / folder.DATA_LINK).resolve()
    return target if _NAME.fullmatch(target.name) and target.is_dir() else None


def _identity(out: Path) -> bytes:
    stat = (out / folder.HIDDEN).stat()
    return f"{stat.st_dev} {stat.st_ino}\n".encode()
