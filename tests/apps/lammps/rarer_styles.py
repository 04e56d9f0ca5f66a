"""More scripts like those in styles.py, for rarer styles."""

from tests.apps.lammps.styles import (
    BCC,
    BONDED,
    CHAINS,
    FCC,
    FLUID,
    IONS,
    LJ,
    MOLECULES,
    NVE,
    PPPM,
    SLAB,
    SPHERES,
    bonded,
    computes,
    crystal,
    fix,
    pair,
    script,
)

ONE_SIZE = SPHERES.replace("create_box 2", "create_box 1")
BALLS = f"{SPHERES}; pair_style soft 1.2; pair_coeff * * 5".replace("p p f", "p p p")


def compound(lattice, style, coefficients, more="", before=""):
    """Two elements, mixed at random."""
    return script(
        f"units metal; atom_style charge; {before}; lattice {lattice}; "
        "region box block 0 3 0 3 0 3; create_box 2 box; create_atoms 1 box; mass * 30; "
        f"set group all type/fraction 2 0.3 7; pair_style {style}; pair_coeff * * {coefficients}; "
        f"velocity all create 500 5; timestep 0.0002; fix move all nve; {more}"
    )


RARER = {
    "reaxff": compound(
        "sc 2.4",
        "reaxff NULL",
        "ffield.reax.cho C O",
        "fix 1 all qeq/reaxff 1 0 6 1e-6 reaxff; fix 2 all reaxff/bonds 12 bonds.txt; "
        "fix 3 all reaxff/species 1 4 12 species.txt; compute r all reaxff/atom; "
        "dump 1 all custom 12 atoms.txt id q c_r[*]; timestep 0.2",
    ).replace("units metal", "units real"),
    "bop": compound("sc 3.1", "bop", "CdTe.bop.table Cd Te", "comm_modify cutoff 15"),
    "eam/cd": compound("bcc 2.86", "eam/cd", "FeCr.cdeam Fe Cr"),
    "eam/he": compound("fcc 3.9", "eam/he", "PdHHe.eam.he Pd H"),
    "polymorphic": compound("diamond 4.5", "polymorphic", "GaN_sw.poly Ga N"),
    "meam/ms": compound("fcc 4.2", "meam/ms", "library.msmeam H Ga4 HGa.msmeam Ga4 H"),
    "rebomos": compound("sc 2.6", "rebomos", "MoS.rebomos Mo S"),
    "nb3b/screened": compound("sc 2.2", "nb3b/screened", "PSiO.nb3b.screened O Si"),
    "alloy monte carlo": compound(
        FCC,
        "eam/alloy",
        "CuNi.eam.alloy Cu Ni",
        "replicate 3 3 3; fix 1 all sgcmc 4 0.2 500 0.1 randseed 3; "
        "compute v all voronoi/atom neighbors yes; fix 2 all neighbor/swap 6 2 3 900 2 v types 1 2",
        "atom_modify map yes",
    ),
    "pod": crystal(BCC, "pod", "* * Ta_param.pod Ta_coeff.pod Ta"),
    "electrons": crystal(
        FCC, "eam", "1 1 Cu_u3.eam", after="fix 1 all ttm 5 1e-5 1 0.01 30 20 20 2 2 2 set 900"
    ),
    **{
        style.split()[0]: pair(style, *rest)
        for style, *rest in (
            ("beck 2.2", "900 0.1 0.7 6 0.001"),
            ("born/gauss 2.2", "900 7 1 2 1.2"),
            ("buck/mdf 1.8 2.2", "900 0.15 0.05"),
            ("lennard/mdf 1.8 2.2", "4 4"),
            ("wf/cut 2", "1 1 1 1 2"),
            ("pedone 2.2", "1 4 1.1 0.1"),
            ("lj/spica 2.2", "lj9_6 1 1"),
            ("lj/spica/coul/long 2.2", "lj9_6 1 1", PPPM),
            ("lj/expand/coul/long 2.2", "1 1 0.01", "pppm/stagger 1e-3"),
            ("lj/gromacs/coul/gromacs 1.8 2.2", "1 1"),
            ("lj/charmm/coul/charmm/implicit 1.8 2.2", "1 1"),
            ("lj/cut/coul/cut/soft 2 0.5 9 2.2", "1 1 0.8"),
            ("lj/cut/coul/long/soft 2 0.5 9 2.2", "1 1 0.8", PPPM),
            ("nm/cut/coul/cut 2.2", "1 1.1 12 6"),
            ("nm/cut/coul/long 2.2", "1 1.1 12 6", PPPM),
            ("buck/coul/long/cs 2.2", "900 0.15 0.05", PPPM),
            ("buck/long/coul/long cut long 2.2", "900 0.15 0.05", "ewald/disp 1e-3"),
            ("coul/cut/global 2.2", ""),
            ("coul/slater/cut 0.5 2.2", ""),
        )
    },
    **{
        f"{kind} {style}": bonded(kind, style, coefficients)
        for kind, style, coefficients in (
            ("bond", "gromos", "20 1"),
            ("bond", "harmonic/shift", "9 1 1.5"),
            ("bond", "gaussian", "1 1 1 0.3 1"),
            ("bond", "mm3", "50 1"),
            ("bond", "fene/nm", "30 1.5 1 1 12 6"),
            ("angle", "cosine/delta", "5 100"),
            ("angle", "cosine/shift", "5 100"),
            ("angle", "fourier/simple", "5 1 2"),
            ("angle", "gaussian", "1 1 1 0.9 100"),
            ("angle", "mm3", "5 100"),
            ("dihedral", "helix", "1 1 1"),
            ("dihedral", "quadratic", "1 80"),
            ("improper", "cossq", "1 10"),
            ("improper", "distance", "1 1"),
            ("improper", "ring", "1 100"),
        )
    },
    "tables": script(
        f"{BONDED}; bond_write 1 99 0.3 2 b.table B; angle_write 1 99 a.table A; fix 1 all nve; "
        "run 12; bond_style table linear 99; bond_coeff 1 b.table B; angle_style table linear 99; "
        "angle_coeff 1 a.table A; run 24"
    ),
    "water": script(
        f"{CHAINS}; bond_style harmonic; bond_coeff * 50 1; angle_style harmonic; "
        "angle_coeff * 5 100; delete_atoms group all; molecule water water.mol; "
        "create_atoms 0 box mol water 5; pair_style lj/cut/tip4p/cut 1 2 1 1 0.1 2.5; "
        "pair_coeff * * 0 1; pair_coeff 1 1 0.1 0.8; fix 1 all nve"
    ),
    "suspension": fix(
        "1 all nve/sphere, 2 all viscous/sphere 0.1, 3 all damping/cundall 0.1 0.1",
        f"{ONE_SIZE}; pair_style hybrid/overlay brownian 1 0 1 1.01 1.6 1 5 "
        "lubricate 1 0 1 1.01 1.6 lj/cut/sphere 1.1; pair_coeff * * brownian; "
        "pair_coeff * * lubricate; pair_coeff * * lj/cut/sphere 1",
    ),
    "nvt/sphere": fix("1 all nvt/sphere temp 1 1 0.5", BALLS),
    "npt/sphere": fix("1 all npt/sphere temp 1 1 0.5 iso 1 1 5", BALLS),
    "propel": fix("1 all nve, 2 all propel/self velocity 0.1", FLUID),
    "shock": fix("1 all wall/piston zlo vel 1 units box", f"boundary p p s; {NVE}"),
    "rough wall": fix("1 all wall/reflect/stochastic diffusive 3 zlo EDGE 1 0 0 0", SLAB),
    "chunk forces": fix(
        "1 all spring/chunk 1 mols com, 2 all momentum/chunk 5 mols linear 1 1 1, "
        "3 all spring/rg 1 NULL",
        f"{MOLECULES}; compute com all com/chunk mols",
    ),
    "new bonds": fix("1 all bond/create 4 1 1 2.4 1 iparam 2 1 jparam 2 1 prob 0.5 3", MOLECULES),
    "elasticity": computes(
        f"{NVE}; compute virial all pressure NULL virial; compute one all chunk/atom type",
        vectors="born/matrix, born/matrix numdiff 1e-6 virial",
        arrays="stress/cartesian z 1 NULL 0, vacf/chunk one, xrd 1.54 Cu Cu 2Theta 20 60",
        per_atom_arrays="basal/atom, composition/atom, sna/atom 1 0.99 2 0.8 0.8 1 1",
    ),
    "phonons": script(
        f"{NVE}; region few sphere 1 1 1 0.6; group few region few; run 24; "
        "dynamical_matrix few regular 1e-6 file matrix.txt; group2ndx groups.ndx; "
        "ndx2group groups.ndx; run 12"
    ),
    "bodies": computes(
        f"{CHAINS}; fix r all rigid molecule", scalars="ke/rigid r, erotate/rigid r"
    ),
    "free energy": computes(
        f"{IONS}; {LJ}; variable d equal 0.01", vectors="fep 1 pair lj/cut epsilon 1 1 v_d"
    ),
}
