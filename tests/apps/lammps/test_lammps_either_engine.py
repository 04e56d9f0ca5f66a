"""Scripts that md would easily get wrong. They are right whichever engine is given them."""

from unittest import mock

import pytest

from lockstep.apps.lammps.spread import translator
from lockstep.apps.lammps.vectorised.making import Maker
from tests.apps.lammps import comparing
from tests.apps.lammps.test_lammps_spread_rules import BULK, EXACT, NVE, ORDER, PRECISE, RUN, SLAB

TWO_TYPES = NVE.replace("create_box 1", "create_box 2")
DRAWS = [
    "velocity all create 300 5 loop local",
    "set group all type/ratio 2 0.3 5",
    "set type 1 type/subset 2 90 5",
    "set region low type/fraction 2 0.1 7",
    "compute t low temp; velocity low create 900 7 temp t",
]
SCRIPTS = {
    "a slab at a face, once LAMMPS has wrapped": f"{NVE}; run 20; run 0; group hot region low; "
    'run 10; print "$(count(hot))" file n.txt',
    "a group that grows later": f"{NVE}; group g id 1:50; fix 2 g setforce 0 0 0; run 20; "
    "group g id 300:400; run 20; group g clear; group g id 7; run 10",
    "a group by id after LAMMPS has changed atoms": f"{NVE}; run 10; velocity all create 100 6; "
    "run 10; group g id 1:100; dump d g custom 5 g.dump id vx; run 10",
    "tension with a dump that LAMMPS writes": f"{BULK}; {EXACT}; {ORDER}; "
    "compute s all stress/atom NULL; fix 1 all nvt temp 300 300 0.1; "
    "fix 2 all deform 1 x erate 0.5 y vel -3 z trate 0.2 units box; "
    f"dump d all custom 10 a.dump id c_c c_s[1] fx; {PRECISE}; run 20; "
    'print "$(gyration(all)) $(press)" file p.txt',
    "the timestep in a restart file": f"{NVE}; fix 2 all dt/reset 10 NULL 0.01 0.02 units box; "
    'run 15; print "$(dt)" file dt.txt; write_restart end.restart',
    "a thermo keyword in a dump that LAMMPS writes": f"{NVE}; {ORDER}; compute t top temp; "
    "velocity low set 0 0 0; thermo_modify temp t norm yes; variable a atom temp+pe; "
    "dump d all custom 10 a.dump id c_c v_a; run 10",
    "a result after run 0": f"{NVE}; fix 2 top setforce 0 0 0; run 10; unfix 2; "
    'thermo_modify norm yes; run 0; print "$(fcm(top,z)) $(pe)" file p.txt; run 10',
    "an open face in what LAMMPS writes": f"{SLAB}; {EXACT}; fix 1 all nve; run 10; "
    'run 0; print "$(1e6*(zhi-bound(all,zmax)))" file p.txt; run 5',
    "both kinds of restart": f"{NVE}; restart 10 old.*.restart; restart 4 a.restart b.restart; "
    "run 20",
    "the time after a later one": f"{NVE}; run 10; minimize 0 0 6 99; reset_timestep 10; run 10; "
    'minimize 0 0 6 99; reset_timestep 99; run 10; print "$(time)" file time.txt',
    "a frame at run 0": f"{NVE}; reset_timestep 3; run 10; reset_timestep 0; "
    "dump d all atom 20 a.dump; run 0; run 20",
    "a temperature that a last frame makes LAMMPS compute again": f"{NVE}; variable a atom temp; "
    "dump d all custom 10 a.dump id; dump e all custom 20 b.dump id v_a; variable i loop 4; "
    'label a; run 5; velocity all scale ${i}00; print "$(temp)" append t.txt; next i; '
    "jump SELF a; run 5",
    "a temperature that a threshold of the last frame keeps": f"{NVE}; variable a atom temp; "
    "dump d all custom 10 a.dump id; dump_modify d thresh v_a > 0; run 10; "
    'velocity all scale 100; print "$(temp)" file t.txt; run 5',
    "the force on a group that has just been made": f"{NVE}; run 10; "
    'region r block 2 3 INF INF INF INF; group g region r; print "$(fcm(g,y))" file f.txt; run 5',
} | {e: f"{TWO_TYPES}{RUN}; {e}{RUN}; write_dump all custom a.dump id type" for e in DRAWS}


@pytest.mark.parametrize("name", SCRIPTS)
def test_it_gives_what_lammps_gives(name, tmp_path, monkeypatch):
    if "type/fraction" in name:  # It draws by the last bits of positions, so no kernel may round.
        monkeypatch.setattr(Maker, "get_plugin", lambda *_: b"")
    with mock.patch.object(translator, "ATOMS_MIN", 0):
        program = comparing.load(tmp_path, SCRIPTS[name])
    assert comparing.differences(tmp_path, program) == []
