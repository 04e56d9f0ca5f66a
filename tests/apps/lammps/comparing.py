"""Compares all that a script writes in Lockstep with what it writes in plain LAMMPS."""

import json
import re

import numpy as np

import lockstep
from benchmarks.lammps import differential
from lockstep.bundle import loading

_NUMBER = re.compile(rb"[-+]?(?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?")
_READ_BACK = """read_restart saved
pair_style zero 1
pair_coeff * *
write_data saved.data nocoeff
print "$(step) $(time) $(dt)" file clock.txt
"""


def load(folder, script, **keys):
    (folder / "in.test").write_text(script.replace("; ", "\n") + "\n")
    keys = {"app": "lammps", "input": "in.test", "timesteps_per_step": 10} | keys
    lines = [f"{key} = {json.dumps(value)}" for key, value in keys.items()]
    (folder / "run.toml").write_text("\n".join([*lines, "[analysis]\nframe_every = 0"]))
    return loading.load(folder / "run.toml")


def differences(folder, program):
    """Atoms may be in any order, and at any of their images."""
    theirs = differential.unbroken(folder / "in.test").files
    ours = differential.joined([*lockstep.run_inline(program)]).files
    ours = {name: data for name, data in ours.items() if data}
    found = [f"{name} is only on one side" for name in sorted(theirs.keys() ^ ours.keys())]
    for name in sorted(theirs.keys() & ours.keys()):
        (words, numbers), (own_words, own) = (_read(folder, name, e[name]) for e in (theirs, ours))
        if words != own_words or len(numbers) != len(own):
            found.append(f"{name} has other words or rows")
        elif not (is_close := np.isclose(own, numbers, 2e-5, 2e-5)).all():
            at = is_close.argmin()
            found.append(f"{name} has {own[at]} in place of {numbers[at]}, as its number {at}")
    return found


def _read(folder, name, data):
    if name.endswith(".restart"):
        data = _restored(folder / "restored", data)
    elif name.endswith(".data"):
        data = _of_data(data)
    elif data.startswith(b"ITEM:"):
        data = b"".join(map(_of_frame, data.split(b"ITEM: TIMESTEP\n")[1:]))
    else:
        data = differential.comparable(name, data)
    return _NUMBER.sub(b"", data).split(), np.array(_NUMBER.findall(data), float)


def _restored(folder, data):
    folder.mkdir(exist_ok=True)
    (folder / "saved").write_bytes(data)
    (folder / "in.read").write_text(_READ_BACK)
    files = differential.unbroken(folder / "in.read").files
    for each in folder.iterdir():
        each.unlink()
    return files["clock.txt"] + _of_data(files["saved.data"])


def _table(rows):
    table = np.array([row.split() for row in rows if row.strip()], float, ndmin=2)
    return table[np.argsort(table[:, 0])] if table.size else table


def _text(table):
    return " ".join(map(repr, table.ravel().tolist())).encode() + b"\n"


def _of_data(data):
    head, *tables = re.split(rb"\n(?:Atoms.*|Velocities)\n\n", data)
    atoms, velocities = (_table(each.splitlines()) for each in tables)
    sides = np.array(re.findall(rb"(\S+) (\S+) .lo .hi", head), float)
    atoms[:, -6:-3] += atoms[:, -3:] * (sides[:, 1] - sides[:, 0])
    return head + _text(atoms[:, :-3]) + _text(velocities)


def _of_frame(frame):
    head, _, rest = frame.partition(b"ITEM: ATOMS ")
    names, *rows = rest.partition(b"ITEM: TIME\n")[0].splitlines()
    table, lines = _table(rows), head.splitlines()
    for at, (axis, face) in enumerate(zip((b"x", b"y", b"z"), lines[3].split()[3:], strict=True)):
        low, high = map(float, lines[4 + at].split())
        for name, period in ((axis, high - low), (axis + b"s", 1)):
            if face == b"pp" and name in names.split() and table.size:
                column = table[:, names.split().index(name)]
                column[:] = np.sin(2 * np.pi * column / period) / 10
    return head + names + b"\n" + _text(table)
