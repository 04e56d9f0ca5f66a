"""What a local run's ranks have changed in the step that they left, which has no result.

Each node leaves its partitions' changes in the folder. Joined, they follow the last result's.
"""

from pathlib import Path

import msgspec
from msgspec import structs

from lockstep import durable
from lockstep.model import claims
from lockstep.output import folder
from lockstep.protocol import file_changes
from lockstep.protocol.file_changes import Change, Changes


def file_in(out: Path) -> Path:
    """It counts only while no result has that step."""
    return out / folder.LEFT / f"{folder.last_step(out) + 1}{file_changes.SUFFIX}"


def join(out: Path) -> bool:
    """Once the ranks have ended. Returns whether they have left anything."""
    if not (out / folder.LEFT).exists():
        return False
    target = file_in(out)
    paths = {int(each.suffix[1:]): each for each in target.parent.glob(f"{target.stem}.[0-9]*")}
    packed = {partition: path.read_bytes() for partition, path in sorted(paths.items())}
    verdicts = claims.settle([c for at, its in packed.items() for c in claims.claims_in(at, its)])
    changed: list[tuple[Change, bytes]] = []
    for partition, its in packed.items():
        own = msgspec.msgpack.decode(its, type=Changes)
        unchanged = {
            n: (Change(n, c.digest, c.nbytes, False, ()), b"") for n, c in own.claims.items()
        }
        pairs = {change.name: (change, data) for change, data in claims.paired(own)}
        for name, (change, data) in (unchanged | pairs).items():
            if not (verdict := verdicts.get(name)) or verdict.writer == partition:
                changed += [(change, data)] * (name in pairs)
            elif verdict.is_clash and change.nbytes > 0:
                other = file_changes.with_suffix(name, f".from-partition-{partition}")
                changed.append((structs.replace(change, name=other, source=name), data))
    if packed:
        changed.sort(key=lambda pair: (not pair[0].source, pair[0].name))
        head = file_changes.head_of([change for change, _ in changed])
        durable.replace_file(target, [head, *(data for _, data in changed)])
    for path in paths.values():
        path.unlink()
    return bool(packed)
