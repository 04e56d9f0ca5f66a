"""A gang's working folders without its processes: the launchers, the analysis and the client."""

import json
import os
import threading
from concurrent.futures import ThreadPoolExecutor

from lockstep.model import changed_files
from lockstep.output.ranks_files import RanksFiles
from lockstep.protocol import file_changes
from lockstep.protocol.gang import CHANGES, Launch
from lockstep.protocol.layout import pack_indices
from lockstep.worker.gang.files import luggage, working_folder


class Folders:
    """The test writes to `paths` in place of the ranks."""

    def __init__(self, home):
        self.home, self.out, self.inputs = home, home / "out", {}
        self.pieces = {}  # By step and partition.
        self.lines = []
        self._launches = 0
        for name in ("out/.lockstep", "out/files", "scratch"):
            (home / name).mkdir(parents=True, exist_ok=True)

    def start(self, step, nodes=(0,), replays=0):
        """`nodes` has one for each rank. The later steps were not saved."""
        self._launches += 1
        self.step, self.nodes, name, count = step, nodes, f"g{self._launches}", max(nodes) + 1
        before = self.pieces.get(step - 1, {})
        barrier, parts = threading.Barrier(count, timeout=60), [b""] * count

        def build(node):
            def fence(part):
                parts[node] = part
                barrier.wait()
                total = b"".join(parts)
                barrier.wait()
                return total

            for path, text in self.inputs.items():
                if not (file := self.home / f"bundle-{node}" / path).exists():
                    file.parent.mkdir(parents=True, exist_ok=True)
                    file.write_text(text)
            (bundle := self.home / f"bundle-{node}").mkdir(exist_ok=True)
            owners = pack_indices(nodes)
            launch = Launch(
                owners, ["host"] * count, node, step - replays, [], owners, first_new=step
            )
            given = bundle, name, launch, fence, self.home / "scratch", {}, True
            folder = working_folder.WorkingFolder(*given)
            folder.build({at: before.get(at, {}) for at, its in enumerate(nodes) if its == node})
            return folder, working_folder.top_of(bundle, name)

        with ThreadPoolExecutor(count) as pool:
            self.folders, tops = zip(*pool.map(build, range(count)), strict=True)
        self.paths = [tops[node] for node in nodes]
        del self.lines[step:]
        return self.paths[0]

    def look(self, marks=False):
        """Call it once where the start ends."""
        for each in self.folders:
            each.look(marks)

    def end_step(self):
        """Returns the run's error, if any."""
        self.look()
        before, pieces = self.pieces.get(self.step - 1, {}), {}
        for folder in self.folders:
            changes = folder.end_step(self.step)
            for at, holding in folder.carried.holdings.items():
                names = luggage.names_of(holding)
                pieces[at] = {name: before.get(at, {}).get(name) for name in names}
                pieces[at] |= luggage.new_blocks(holding, changes.get(at))
        self.pieces[self.step] = pieces
        error = self._analyse(sorted(pieces.items()))
        self.step += 1
        return error

    def fetch(self, client=None):
        """Returns what written/ then has."""
        (self.out / "results.jsonl").write_text("".join(f"{json.dumps(e)}\n" for e in self.lines))
        (client or RanksFiles(self.out)).catch_up()
        return contents_of(self.out / "written")

    def _analyse(self, pieces):
        claims = [changed_files.claims_in(at, piece.get(CHANGES)) for at, piece in pieces]
        verdicts = changed_files.settle([each for its in claims for each in its])
        shares = (changed_files._share_of(at, p.get(CHANGES), p, verdicts) for at, p in pieces)
        changed = [pair for share in shares for pair in zip(*share, strict=True)]
        changed.sort(key=lambda pair: (not pair[0].source, pair[0].name))
        self.lines.append({"step": self.step})
        if changed:
            name = self.lines[-1][file_changes.VALUE] = f"files/{self.step}{file_changes.SUFFIX}"
            head = file_changes.head_of([change for change, _ in changed])
            (self.out / name).write_bytes(b"".join([head, *(data for _, data in changed)]))
        return any(each.is_clash for each in verdicts.values())


def contents_of(folder):
    """By name: a file's bytes, a link's text, or None for a folder."""
    found = {}
    for parent, folders, files in os.walk(folder):
        for name in (*folders, *files):
            path = folder / parent / name
            is_link = path.is_symlink()
            what = str(path.readlink()) if is_link else None if path.is_dir() else path.read_bytes()
            found[str(path.relative_to(folder))] = what
    return found
