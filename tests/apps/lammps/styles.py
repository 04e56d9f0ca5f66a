"""Small scripts that use the everyday commands and styles. `;` separates lines."""

from pathlib import Path

BOX = "region box block 0 3 0 3 0 3; create_box 2 box; create_atoms 1 box"
GAS = (
    f"lattice fcc 0.8; {BOX}; set group all type/fraction 2 0.4 7; mass * 1; "
    "velocity all create 1.2 11 loop geom; neigh_modify every 1 delay 0"
)
LJ = "pair_style lj/cut 2.2; pair_coeff * * 1 1"
LOW = "region low block INF INF INF INF INF 1.2; group low region low"
FLUID = f"atom_modify map yes; {GAS}; {LJ}; {LOW}"
NVE = f"{FLUID}; fix move all nve"
SLAB = f"boundary p p f; {NVE}; change_box all z delta -1 3"
CHARGES = "set type 1 charge 0.3; set type 2 charge $(-0.3*count(one)/(atoms-count(one)))"
IONS = (
    f"atom_style charge; comm_modify vel yes; {GAS}; group one type 1; {CHARGES}; fix move all nve"
)
SPHERES = (
    "atom_style sphere; comm_modify vel yes; newton off; lattice sc 1.02; boundary p p f; "
    f"{BOX}; change_box all z delta -0.49 2; velocity all create 0.1 3; timestep 0.001"
)
CHAINS = (
    "atom_style full; lattice sc 0.03; region box block 0 3 0 3 0 3; "
    "create_box 2 box bond/types 1 angle/types 1 dihedral/types 1 improper/types 1 "
    "extra/bond/per/atom 3 extra/angle/per/atom 3 extra/dihedral/per/atom 2 "
    "extra/improper/per/atom 2 extra/special/per/atom 6; molecule chain chain.mol; "
    "create_atoms 0 box mol chain 5; mass * 1; velocity all create 0.5 3; "
    "timestep 0.002; pair_style lj/cut 2.5; pair_coeff * * 0.1 0.8"
)
BONDED = (
    f"{CHAINS}; special_bonds lj 0 0.5 1; "
    "bond_style harmonic; bond_coeff * 50 1; angle_style harmonic; angle_coeff * 5 100"
)
FILES = {
    **{path.name: path.read_text() for path in Path(__file__).parent.glob("*.mol")},
    "numbers.txt": "".join(f"{n * n}\n" for n in range(99)),
    "atoms.txt": "2\n1 0.5\n2 0.7\n2\n1 0.1\n3 0.2\n",
    "soft.inc": "pair_coeff * * 0.9 1\n",
}
COLUMNS = "step temp pe ke press pxy lx lz ecouple"
STRESSES = (
    "compute pe all pe/atom; compute stress all stress/atom NULL; "
    "dump atoms all custom 10 atoms.dump id c_pe c_stress[*]; dump_modify atoms sort id"
)


def script(text, columns=""):
    """With two runs, unless the text has its own."""
    lines = text.split("; ")
    if not any(line.startswith("run ") for line in lines):
        lines += [f"thermo_style custom {COLUMNS} {columns}", "thermo 4", "run 24", "run 12"]
    return "\n".join(lines) + "\n"


def crystal(lattice, style, *coefficients, before="", after=""):
    text = f"units metal; {before}; lattice {lattice}; region box block 0 3 0 3 0 3; "
    text += f"create_box 1 box; create_atoms 1 box; mass 1 50; pair_style {style}; "
    text += "".join(f"pair_coeff {each}; " for each in coefficients)
    return script(f"{text}velocity all create 900 5; fix move all nve; {after}; {STRESSES}")


def pair(style, coefficients, kspace="none"):
    return script(
        f"{IONS}; pair_style {style}; pair_coeff * * {coefficients}; kspace_style {kspace}; "
        f"{STRESSES}"
    )


def bonded(kind, style, coefficients):
    text = f"{BONDED}; {kind}_style {style}; {kind}_coeff * {coefficients}; fix move all nve"
    return script(f"{text}; {STRESSES}")


def computes(base, scalars="", vectors="", arrays="", per_atom="", per_atom_arrays="", local=""):
    """Writes each compute's values to a file."""
    lines = [base]
    for outputs, listed in (
        ("fix {0} all ave/time 2 3 12 c_{0} ave running file {0}.txt", scalars),
        ("fix {0} all ave/time 2 3 12 c_{0} mode vector file {0}.txt", vectors),
        ("fix {0} all ave/time 2 3 12 c_{0}[*] mode vector file {0}.txt", arrays),
        ("dump {0} all custom 12 {0}.txt id c_{0}", per_atom),
        ("dump {0} all custom 12 {0}.txt id c_{0}[*]", per_atom_arrays),
        ("dump {0} all local 12 {0}.txt c_{0}[*]", local),
    ):
        for each in filter(None, listed.split(", ")):
            name = f"c{len(lines)}"
            lines += [f"compute {name} all {each}", outputs.format(name)]
    return script("; ".join(lines))


def fix(text, base=NVE, columns=""):
    return script(f"{base}; " + "; ".join(f"fix {each}" for each in text.split(", ")), columns)


FCC, BCC, DIAMOND = "fcc 3.6", "bcc 3.3", "diamond 5.43"
PPPM = "pppm 1e-3"
CHUNKS = f"{NVE}; compute bins all chunk/atom bin/1d z lower 0.25 units reduced"
MOLECULES = f"{BONDED}; fix move all nve; compute mols all chunk/atom molecule"

COMMON = {
    "eam": crystal(FCC, "eam", "1 1 Cu_u3.eam"),
    "eam/alloy": crystal(FCC, "eam/alloy", "* * Cu_mishin1.eam.alloy Cu"),
    "eam/fs": crystal("bcc 2.86", "eam/fs", "* * Fe_mm.eam.fs Fe"),
    "adp": crystal(FCC, "adp", "* * Ni.adp Ni"),
    "sw": crystal(DIAMOND, "sw", "* * Si.sw Si"),
    "tersoff": crystal(DIAMOND, "tersoff", "* * Si.tersoff Si"),
    "tersoff/mod": crystal(DIAMOND, "tersoff/mod", "* * Si.tersoff.mod Si"),
    "tersoff/mod/c": crystal(DIAMOND, "tersoff/mod/c", "* * Si.tersoff.modc Si"),
    "tersoff/zbl": crystal(DIAMOND, "tersoff/zbl", "* * SiC.tersoff.zbl Si"),
    "vashishta": crystal(DIAMOND, "vashishta", "* * SiC.vashishta Si"),
    "edip": crystal(DIAMOND, "edip", "* * Si.edip Si"),
    "meam/spline": crystal(DIAMOND, "meam/spline", "* * Si_1.meam.spline Si"),
    "airebo": crystal("diamond 3.57", "airebo 2.0", "* * CH.airebo C"),
    "airebo/morse": crystal("diamond 3.57", "airebo/morse 2.0", "* * CH.airebo-m C"),
    "rebo": crystal("diamond 3.57", "rebo", "* * CH.rebo C"),
    "table": crystal(FCC, "table linear 1000", "1 1 He_He_JW2013.table HeHe"),
    "overlay": crystal(FCC, "hybrid/overlay eam zbl 1 2.8", "1 1 eam Cu_u3.eam", "1 1 zbl 29 29"),
    "hybrid": pair("hybrid lj/cut 2 morse 2", "lj/cut 1 1; pair_coeff 2 2 morse 1 4 1.1"),
    **{
        style.split()[0]: pair(style, *rest)
        for style, *rest in (
            ("lj/cut 2.2", "1 1; pair_modify shift yes"),
            ("lj/smooth/linear 2.2", "1 1"),
            ("lj/smooth 1.8 2.2", "1 1"),
            ("lj/expand 2.2", "1 1 0.02"),
            ("lj/gromacs 1.8 2.2", "1 1"),
            ("lj/class2 2.2", "1 1.1"),
            ("lj96/cut 2.2", "1 1"),
            ("morse 2.2", "1 4 1.1"),
            ("morse/smooth/linear 2.2", "1 4 1.1"),
            ("buck 2.2", "900 0.15 0.05"),
            ("born 2.2", "5 0.2 1 1 0.1"),
            ("soft 1.5", "9"),
            ("gauss 2.2", "-5 1"),
            ("yukawa 2 2.2", "30"),
            ("coul/cut 2.2", ""),
            ("coul/debye 1 2.2", ""),
            ("coul/dsf 0.5 2.2", ""),
            ("coul/wolf 0.5 2.2", ""),
            ("coul/long 2.2", "", PPPM),
            ("lj/cut/coul/cut 2.2", "1 1"),
            ("lj/cut/coul/debye 1 2.2", "1 1"),
            ("lj/cut/coul/dsf 0.5 2.2", "1 1"),
            ("lj/cut/coul/long 2.2", "1 1", f"{PPPM}; kspace_modify order 4"),
            ("lj/charmm/coul/charmm 1.8 2.2", "1 1"),
            ("lj/charmm/coul/long 1.8 2.2", "1 1", PPPM),
            ("lj/class2/coul/cut 2.2", "1 1.1"),
            ("lj/class2/coul/long 2.2", "1 1.1", PPPM),
            ("buck/coul/cut 2.2", "900 0.15 0.05"),
            ("buck/coul/long 2.2", "900 0.15 0.05", "ewald 1e-3"),
            ("born/coul/long 2.2", "5 0.2 1 1 0.1", PPPM),
            ("born/coul/wolf 0.5 2.2", "5 0.2 1 1 0.1"),
        )
    },
    **{
        f"{kind} {style}": bonded(kind, style, coefficients)
        for kind, style, coefficients in (
            ("bond", "fene", "30 1.5 1 1"),
            ("bond", "morse", "9 2 1"),
            ("bond", "class2", "1 50 1 1"),
            ("angle", "charmm", "5 100 1 1.5"),
            ("angle", "cosine", "2"),
            ("angle", "cosine/squared", "5 100"),
            ("dihedral", "harmonic", "1 1 2"),
            ("dihedral", "charmm", "1 2 180 0"),
            ("dihedral", "opls", "1 0.5 0.2 0.1"),
            ("dihedral", "multi/harmonic", "1 0.5 0.2 0.1 0.1"),
            ("improper", "harmonic", "1 10"),
            ("improper", "cvff", "1 -1 2"),
        )
    },
    "nvt": fix("1 all nvt temp 1 2 0.5, 2 all momentum 7 linear 1 1 1", FLUID),
    "npt": fix("1 all npt temp 1 2 0.5 aniso 1 3 5; fix_modify 1 temp thermo_temp", FLUID),
    "nph": fix("1 all nph iso 1 1 5, 2 all langevin 1 2 0.5 3 tally yes zero yes", FLUID),
    "berendsen": fix("1 all temp/berendsen 1 2 0.5, 2 all press/berendsen iso 1 2 50"),
    "rescale": fix("1 all temp/rescale 4 1 2 0.01 1, 2 all temp/csvr 1 1 0.5 7", columns="f_1"),
    "limit": fix("1 all nve/limit 0.005, 2 all viscous 0.5, 3 all recenter INIT INIT INIT", FLUID),
    "tension": fix("1 all npt temp 1 1 0.5 x 0 0 5 y 0 0 5, 2 all deform 3 z erate 0.1", FLUID),
    "shear": fix(
        "1 all nvt/sllod temp 1 1 0.5, 2 all deform 1 xy erate 4 remap v",
        f"{FLUID}; change_box all triclinic",
    ),
    "forces": fix(
        "1 low addforce 0.1 0 0, 2 low aveforce NULL 0 NULL, 3 low setforce NULL NULL 0, "
        "4 all spring/self 1, 5 low spring tether 1 1 1 1 0, 6 all gravity 0.1 vector 0 0 -1",
        columns="f_1 f_3[3] f_4",
    ),
    "indenter": fix(
        "1 all indent 10 sphere 2 2 v_tip 2 units box, 2 all wall/reflect zlo EDGE zhi EDGE",
        f"{SLAB}; variable tip equal 6.2-elapsed*0.02+0.01*random(0,1,5)+vdisplace(0,0.1)",
        "f_1[3] elapsed elaplong",
    ),
    "walls": fix(
        "1 all wall/lj93 zlo EDGE 1 1 2.5, 2 all wall/lj126 zlo EDGE 1 1 2.5, "
        "3 all wall/harmonic zlo EDGE 1 1 2.5, 4 all wall/lj1043 zlo EDGE 1 1 2.5, "
        "5 all wall/region ball lj93 1 1 9, 6 all wall/morse zlo EDGE 1 1 1 2.5",
        f"{SLAB}; region ball sphere 1 1 1 6",
    ),
    "move": fix("1 low move wiggle 0.1 0 0 1, 2 high nve", f"{FLUID}; group high subtract all low"),
    "conductivity": fix(
        "1 all thermal/conductivity 2 z 4, 2 all viscosity 4 x z 4, 3 low heat 1 2, 4 low ehex 1 1",
        columns="f_1 f_2",
    ),
    "deposition": fix(
        "1 all deposit 5 2 7 3 region top near 1 vz -2 -1, 2 all evaporate 4 1 low 4",
        f"{SLAB}; region top block 0 3 0 3 4 5; compute_modify thermo_temp dynamic/dof yes",
        "atoms f_2",
    ),
    "timestep": fix("1 all dt/reset 3 NULL 0.01 0.01 units box", columns="dt time"),
    "field": fix("1 all efield 0.1 0 0", f"{IONS}; {LJ}"),
    "shake": fix("1 all shake 1e-10 50 0 t 1, 2 all nvt temp 1 1 0.5", BONDED),
    "averages": fix(
        "1 all ave/chunk 3 4 12 bins density/number temp vx ave running file 1.txt, "
        "2 all ave/time 2 6 12 v_t ave window 2 file 2.txt, "
        "3 all ave/correlate 1 9 12 v_t ave running file 3.txt overwrite, "
        "4 all ave/histo 2 3 12 -3 3 9 vx mode vector file 4.txt, 5 all ave/atom 2 6 12 vx, "
        "6 all vector 4 v_t, 7 all print 5 '$t' append 7.txt, 8 all store/state 0 x, "
        "9 all ave/correlate/long 1 12 v_t file 9.txt, "
        "10 all ave/histo/weight 2 3 12 -3 3 9 vx vy mode vector file 10.txt; "
        "dump 1 all custom 12 atoms.txt id f_5 f_8",
        f"{CHUNKS}; variable t equal temp; variable sum equal trap(f_3[3])+sum(f_6)",
    ),
    "measurements": computes(
        f"{NVE}; compute ke all ke/atom; compute pe all pe/atom; compute s all stress/atom NULL",
        scalars="temp, temp/com, temp/partial 1 1 0, temp/region low, temp/profile 1 1 1 z 2, "
        "temp/ramp vx 0 1 z 0 3, temp/deform, ke, pe, pressure thermo_temp, gyration, "
        "reduce max vx, reduce/region low sum c_ke",
        vectors="msd com yes average yes, vacf, com, momentum, heat/flux ke pe s, msd/nongauss",
        arrays="rdf 20",
        per_atom="centro/atom fcc, cna/atom 1.45, coord/atom cutoff 1.5, cluster/atom 1.2, "
        "ackland/atom, cnp/atom 1.45, entropy/atom 0.2 2",
        per_atom_arrays="displace/atom, property/atom xu vx, orientorder/atom, voronoi/atom",
    ),
    "chunks": computes(
        MOLECULES,
        arrays="com/chunk mols, vcm/chunk mols, msd/chunk mols, inertia/chunk mols, "
        "temp/chunk mols temp kecom",
        vectors="gyration/chunk mols, property/chunk mols count",
    ),
    # The box shrinks until the ghosts outgrow LAMMPS's arrays, in a step that has one thread.
    "growth": script(
        "units metal; lattice fcc 4.5; region box block 0 12 0 12 0 12; create_box 1 box; "
        "create_atoms 1 box; pair_style adp; pair_coeff * * Ni.adp Ni; fix 1 all nve; "
        "fix 2 all deform 1 x erate -15 y erate -15 z erate -15; "
        "compute s all stress/atom NULL; compute sum all reduce sum c_s[1]; "
        "thermo_style custom step pe c_sum; "
        "thermo 10; run 24"
    ),
    "quit": script(f"{NVE}; run 24; if '$(temp) < 0' then quit; dielectric 2; run 12"),
    "dumps": script(
        f"{NVE}; dump 1 all atom 5 1.dump; dump 2 all xyz 7 2.xyz; dump 3 all atom 9 3.*.dump; "
        "dump 4 all cfg 12 4.*.cfg mass type xs ys zs; dump 5 all custom 6 5.dump.gz id x; "
        "dump 6 all atom/gz 7 6.dump.gz; "
        "dump_modify 1 first yes; run 24; undump 1; run 12; write_dump all custom end.dump id x"
    ),
    "atom styles": "".join(
        script(f"clear; atom_style {style}; {NVE}; run 12")
        for style in ("atomic", "bond", "angle", "molecular")
    ),
    "stages": script(
        f"clear; echo log; dimension 3; newton on; processors * * *; {NVE}; neighbor 0.4 bin; "
        "region a sphere 1 1 1 0.6; region b cylinder z 2 2 0.4 INF INF; region c union 2 a b; "
        "region d intersect 2 a low; region e prism 0 1 0 1 0 1 0.2 0 0; "
        "region f plane 0 0 1 0 0 1; region g cone z 1 1 0 1 0 2; region h ellipsoid 1 1 1 1 2 1; "
        "run 15; delete_atoms region c; displace_atoms low move 0.02 0 0; "
        "unfix move; min_style cg; min_modify dmax 0.05; fix relax all box/relax iso 0; "
        "minimize 0 0 4 40; unfix relax; min_style fire; minimize 0 0 3 30; min_style sd; "
        "minimize 0 0 2 20; reset_timestep 0; timestep 0.004; replicate 1 1 2; fix move all nve; "
        "compute t all temp; uncompute t; thermo_modify norm no; log other.log; include soft.inc; "
        "variable i loop 2; variable a index 3 4; variable s string x; variable v atom vx; "
        "variable e equal 2; variable f format e %.1f; variable w vector [1,2]; label top; run 12; "
        "if '$i > 1' then 'print \"$(pe:%.6f) $f\" file done.txt'; next i; jump SELF top; "
        "region h delete; variable a delete; reset_atoms id; run_style verlet; info system; "
        " run 12; write_data end.data"
    ),
    "csld": fix("1 all temp/csld 1 1 0.5 3, 2 all deform/pressure 1 x pressure 1 0.01"),
    "steering": fix(
        "1 low smd cvel 1 0.1 tether 3 NULL NULL 0, 2 low drag 1 1 1 0.5 0.1, "
        "3 low addtorque 0 0 1, 4 low planeforce 0 0 1, 5 low lineforce 1 0 0, "
        "6 all store/force, 7 all oneway 3 low z, "
        "8 all restrain bond 1 2 1 2 1, 9 all ti/spring 1 9 9, 10 all flow/gauss 1 0 0",
        columns="f_1[7]",
    ),
    "property": fix("1 all property/atom d_mark; set type 1 d_mark 2; write_data marked.data"),
    "halt": script(
        f"{NVE}; variable s equal step; fix 1 all halt 1 v_s >= 10 error continue; run 30; "
        "fix 1 all halt 1 v_s >= 23 error continue; run 30; unfix 1; run 12"
    ),
    "every": script(f"{NVE}; run 30 every 12 'print $(pe) append pe.txt' 'velocity all scale 1'"),
    "plane": fix(
        "1 all nve, 2 all enforce2d",
        "dimension 2; lattice hex 0.8; region box block 0 5 0 4 -0.5 0.5; create_box 1 box; "
        f"create_atoms 1 box; mass 1 1; velocity all create 1 3; {LJ}",
    ),
    "more measurements": computes(
        f"{MOLECULES}; group one type 1; compute com all com/chunk mols; "
        "compute g all gyration; compute ke all ke/atom",
        scalars="group/group one, pair lj/cut, temp/rotate, dipole",
        vectors="count/type atom, gyration/shape g, slice 1 3 1 c_g, reduce/chunk mols sum c_ke",
        arrays="adf 9, angmom/chunk mols, omega/chunk mols, torque/chunk mols, dipole/chunk mols",
        per_atom="fragment/atom, aggregate/atom 1.2, chunk/spread/atom mols c_com[1]",
        per_atom_arrays="centroid/stress/atom NULL, hexorder/atom, ave/sphere/atom",
        local="bond/local dist force, angle/local theta eng, pair/local dist eng, "
        "property/local batom1 batom2",
    ),
    "more averages": fix(
        "1 all ave/moments 2 3 12 v_t mean variance, 2 all ave/grid 2 3 12 2 2 2 vx, "
        "3 all balance 9 1.1 shift x 5 1.1; dump 1 all grid 12 grid.txt f_2:grid:data; "
        "dump 2 all xtc 5 2.xtc; dump 3 all yaml 9 3.yaml id x; dump 4 all extxyz 9 4.xyz; "
        "dump_modify 4 element H C; "
        "dump 5 all image 12 5.*.ppm type type size 32 32",
        f"{NVE}; variable t equal temp",
    ),
    "files": script(
        f"{NVE}; variable n file numbers.txt; variable a atomfile atoms.txt; "
        "variable w world 3; variable x internal 2; restart 12 a.restart b.restart; run 15; "
        "next n; next a; set group all vx v_a; write_data half.data; write_restart half.restart; "
        "write_dump all custom half.dump id x y z; write_coeff half.coeff; "
        "pair_write 1 1 9 r 1 2 pair.table LJ; run 15; next n; print '$n' file n.txt; "
        "read_dump half.dump 15 x y z; run 12; clear; read_restart half.restart; fix 1 all nve; "
        f"run 12; clear; {LJ.split('; ')[0]}; read_data half.data; fix 1 all nve; "
        "comm_style tiled; balance 1.1 rcb; timer normal; labelmap atom 1 A 2 B; run 12"
    ),
}

FURTHER = {
    "meam": crystal(FCC, "meam", "* * library.meam Ni4 Ni.meam Ni4"),
    "snap": crystal(BCC, "snap", "* * Ta06A.snapcoeff Ta06A.snapparam Ta"),
    "lcbop": crystal("diamond 3.57", "lcbop", "* * C.lcbop C"),
    "gw": crystal(DIAMOND, "gw", "* * SiC.gw Si"),
    "gw/zbl": crystal(DIAMOND, "gw/zbl", "* * SiC.gw.zbl Si"),
    "tersoff/table": crystal(DIAMOND, "tersoff/table", "* * SiCGe.tersoff Si(D)"),
    "vashishta/table": crystal(DIAMOND, "vashishta/table 900 0.2", "* * SiC.vashishta Si"),
    "sw/mod": crystal(DIAMOND, "sw/mod", "* * Si.sw Si"),
    "uf3": crystal(BCC, "uf3 3", "* * Nb.uf3 Nb"),
    "scaled": crystal(FCC, "hybrid/scaled 0.5 eam", "1 1 eam Cu_u3.eam"),
    **{
        style.split()[0]: pair(style, *rest)
        for style, *rest in (
            ("dpd 1 1.5 7", "25 4.5"),
            ("dpd/tstat 1 2 1.5 7", "4.5"),
            ("dpd/ext 1 1.5 7", "25 4.5 4.5 0.5 0.5"),
            ("zero 2", ""),
            ("mie/cut 2.2", "1 1 12 6"),
            ("nm/cut 2.2", "1 1.1 12 6"),
            ("lj/cubic", "1 1"),
            ("lj/mdf 1.8 2.2", "1 1"),
            ("ufm 2.2", "9 0.5"),
            ("harmonic/cut", "9 1.3"),
            ("cosine/squared 2", "1 1 1.8 wca"),
            ("gauss/cut 2.2", "1 1 0.3"),
            ("lj/cut/soft 2 0.5 2.2", "1 1 0.8"),
            ("lj/cut/coul/wolf 0.5 2.2", "1 1"),
            ("born/coul/dsf 0.5 2.2", "5 0.2 1 1 0.1"),
            ("lj/cut/coul/msm 2.2", "1 1", "msm 1e-2; kspace_modify pressure/scalar no"),
            ("lj/charmmfsw/coul/long 1.8 2.2", "1 1", "pppm/cg 1e-3"),
        )
    },
    **{
        f"{kind} {style}": bonded(kind, style, coefficients)
        for kind, style, coefficients in (
            ("bond", "nonlinear", "9 1 0.8"),
            ("bond", "fene/expand", "30 1.5 1 1 0.01"),
            ("bond", "hybrid harmonic", "harmonic 50 1"),
            ("bond", "zero", ""),
            ("angle", "hybrid harmonic", "harmonic 5 100"),
            ("angle", "quartic", "100 5 1 1"),
            ("angle", "cosine/periodic", "5 1 4"),
            ("angle", "fourier", "5 1 1 1"),
            ("angle", "zero", ""),
            ("dihedral", "hybrid harmonic", "harmonic 1 1 2"),
            ("dihedral", "fourier", "1 1 2 0"),
            ("dihedral", "nharmonic", "2 1 0.5"),
            ("dihedral", "zero", ""),
            ("improper", "hybrid harmonic", "harmonic 1 10"),
            ("improper", "umbrella", "1 10"),
            ("improper", "fourier", "1 1 1 1"),
            ("improper", "zero", ""),
        )
    },
    **{
        style.split()[0]: fix(f"1 all {style}", CHAINS)
        for style in (
            "rigid molecule langevin 1 1 1 5",
            "rigid/nve molecule",
            "rigid/nvt molecule temp 1 1 0.5",
            "rigid/npt molecule temp 1 1 0.5 iso 0 0 9",
            "rigid/nph molecule iso 0 0 9",
            "rigid/small molecule",
            "rigid/nve/small molecule",
            "rigid/nvt/small molecule temp 1 1 0.5",
            "rigid/npt/small molecule temp 1 1 0.5 iso 0 0 9",
        )
    },
    **{
        style.split()[0]: fix(f"1 all {style}", FLUID)
        for style in (
            "gjf 1 1 0.5 3",
            "gld 1 1 1 3 pprony 1 0.5",
            "msst z 5 q 100 mu 1",
            "nphug temp 1 1 1 z 5 5 9",
            "nvk",
            "nve/noforce",
            "brownian 0.001 3 gamma_t 900",
            "tfmc 0.01 1 3",
        )
    },
    "barostat": fix("2 all press/langevin iso 1 1 9 temp 1 1 3"),
    "swaps": fix(
        "1 all atom/swap 4 2 3 1 types 1 2, 2 all gcmc 4 3 3 1 5 1 -1 0.1, 3 all widom 4 3 1 5 1",
        columns="atoms f_1[2] f_2[4] f_3[1]",
    ),
    "adapt": fix("1 all adapt 3 pair lj/cut epsilon * * v_e", f"{NVE}; variable e equal ramp(1,2)"),
    "rattle": fix("2 all nve, 1 all rattle 1e-10 50 0 t 1", BONDED),
    "bonds": fix("2 all nve, 1 all bond/break 4 1 1.05 prob 0.5 3", BONDED, "f_1[2]"),
    "respa": script(
        f"{BONDED}; fix 1 all nve; run_style respa 2 3; run 24; run_style verlet; run 12"
    ),
    "grains": fix(
        "1 all nve/sphere, 2 all gravity 9 vector 0 0 -1, "
        "3 all wall/gran hooke/history 2000 NULL 50 NULL 0.5 0 zplane -0.49 NULL",
        f"{SPHERES}; pair_style gran/hertz/history 2000 NULL 50 NULL 0.5 1; pair_coeff * *",
    ),
    "one partition": script(
        f"{NVE}; variable i uloop 2; label a; run 12; next i; jump SELF a; "
        "variable u universe 5; run $u"
    ),
    "binary dump": script(f"{NVE}; dump 1 all atom 9 1.bin"),
    "topology": script(
        f"{BONDED}; fix 1 all nve; run 12; delete_bonds all angle 1 remove; "
        "create_bonds single/bond 1 1 3; min_style quickmin; minimize 0 0 3 30; min_style hftn; "
        "minimize 0 0 2 20; run 12"
    ),
    "hybrid atoms": script(f"atom_style hybrid charge bond; {NVE}"),
}
