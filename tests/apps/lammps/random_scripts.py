"""Random scripts of the commands that run across nodes, with no random thermostat.

python -m tests.apps.lammps.random_scripts FIRST LAST
"""

import random
import re
import sys
import tempfile
from collections import Counter
from pathlib import Path
from unittest import mock

from lockstep.apps.lammps.spread import translator
from tests.apps.lammps import comparing

_START = (
    "units metal; boundary {}; lattice fcc 3.615; region box block 0 5 0 5 -2 8; "
    "create_box 2 box; region crystal block INF INF INF INF {}; create_atoms 1 region crystal; "
    "set group all type/fraction 2 0.3 1; pair_style eam; pair_coeff * * Cu_u3.eam; mass 2 90; "
    "timestep 0.002; neigh_modify check {}; region low block INF INF INF INF INF 2.2; "
    "group low region low; group top subtract all low; velocity all create 200 {}; "
    "compute pe all pe/atom; compute s all stress/atom NULL; compute order all centro/atom fcc; "
    "compute warm top temp; compute most top reduce max {}; variable kept equal 0; thermo 5; "
    "variable gain atom c_pe-v_kept; fix move all nve; "
    "thermo_style custom step time temp pe press c_warm v_kept{}"
)
_INTEGRATORS = [
    "fix move all nve",
    "fix move all nvt temp 200 300 0.1",
    "fix move all npt temp 200 200 0.1 x 0 0 1 y 500 0 1",
    "fix move all nph x 0 0 1",
    "fix move top nve",
]
_FIXES = [
    "{group} temp/berendsen 300 100 0.1",
    "{group} temp/rescale 4 100 300 20 0.5",
    "{group} addforce 0.01 0 -0.02",
    "{group} setforce NULL 0 0",
    "all deform 1 x erate 0.05",
    "all deform 1 y vel -1 units box",
    "all dt/reset 4 NULL 0.004 0.01 units box",
    "low move linear 0.5 0 0 units box",
    'all print 4 "$(step) $(vcm({group},x)) $(fcm({group},z))" file {name}.txt screen no',
    "all ave/time 5 1 5 c_warm start {start} ave running file {name}.txt",
]
_GROUPS = [
    "region {name} sphere 2.5 2.4 3.1 1.3; group {name} region {name}",
    "region {name} block INF 2.25 INF INF INF INF; group {name} region {name}",
    "group {name} type 2",
    "group {name} id 1:400:3",
    "group {name} subtract all {group}",
]
_DUMPS = [
    "atom 10 {name}.dump",
    "custom 15 {name}.*.dump id x y z fx c_pe v_gain",
    "custom 10 {name}.*.dump id c_s[1] fz; dump_modify {name} thresh v_gain > -3.5",
    "custom 20 {name}.*.dump id c_s[2] fy; dump_modify {name} time yes first yes",
]
_ANY_TIME = [
    "velocity {group} set 0.2 NULL 0 sum yes units box",
    "velocity all scale 150",
    "velocity top create 250 9",
    "set group {group} type 1",
    "displace_atoms {group} move 0.05 0 0.02 units box",
    "minimize 0 0 4 100; reset_timestep {start}",
    "reset_timestep {start}",
    "timestep 0.001",
    "run 0",
    "group {group} id 5:300:7",
    "restart 15 {name}.*.restart",
    "restart 10 {name}a.restart {name}b.restart",
]
_AFTER_A_RUN = [
    'print "$(time) $(dt) $(temp) $(count({group}))" append notes.txt',
    'print "$(gyration({group})) $(pe)" append notes.txt',
    "variable kept equal $(v_kept/2+pe/atoms/100)",
    "write_data {name}.data",
    "write_restart {name}.restart",
    "write_dump {group} custom {name}.dump id xu vy fz",
]


_ONLY_LAMMPS = re.compile(
    r"time yes|create 250|^set |displace|minimize|run 0|id 5:|restart|gyration"
)


def generate(seed):
    """With an even seed, it has only commands that md knows."""
    choose, groups, fixes = random.Random(seed).choice, ["all", "low", "top"], []
    boundary = choose(["p p p", "p p p", "p p f", "p p s"])
    filled = "INF INF" if boundary == "p p p" else "-0.1 5.9"
    words = (choose(["yes", "no"]), seed + 1, choose(["x", "vz"]), choose(["", "", " c_most"]))
    lines = [_START.format(boundary, filled, *words)]

    def pick(texts):
        return choose([each for each in texts if seed % 2 or not _ONLY_LAMMPS.search(each)])

    def say(text):
        name, start = f"n{len(lines)}", choose([0, 5, 20, 100])
        lines.append(text.format(name=name, group=choose(groups), start=start))
        return name

    for number in range(choose([2, 3])):
        for _ in range(choose([2, 3, 4])):
            match choose(["fix", "fix", "unfix", "integrator", "group", "dump", "other", "other"]):
                case "fix":
                    fixes.append(say("fix {name} " + choose(_FIXES)))
                case "unfix" if fixes:
                    say(f"unfix {fixes.pop()}")
                case "integrator":
                    say(f"unfix move; {choose(_INTEGRATORS)}")
                case "group":
                    groups.append(say(choose(_GROUPS)))
                case "dump":
                    say("dump {name} {group} " + pick(_DUMPS))
                case _:
                    say(pick(_ANY_TIME + _AFTER_A_RUN * bool(number)))
        say(f"run {choose([10, 17, 25])}")
        say(pick(_AFTER_A_RUN))
    return "; ".join(lines)


def judge(folder, seed):
    """The verdict, and the differences or the reason for it."""
    (folder / "in.test").write_text(generate(seed).replace("; ", "\n") + "\n")
    try:
        comparing.differential.unbroken(folder / "in.test")
    except RuntimeError as error:
        return "invalid", [str(error)]
    with mock.patch.object(translator, "ATOMS_MIN", 0):
        program = comparing.load(folder, generate(seed))
    if found := comparing.differences(folder, program):
        return "wrong", found
    return "right" if "spread format" in program.identity else "right, by LAMMPS", []


def main():
    tally = Counter()
    for seed in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        with tempfile.TemporaryDirectory() as folder:
            verdict, notes = judge(Path(folder), seed)
        tally[verdict] += 1
        print(seed, verdict, *notes[:2], flush=True)
    print(dict(tally))
    return tally["wrong"] > 0


if __name__ == "__main__":
    sys.exit(main())
