"""Scripts for the keywords of everyday commands."""

from tests.apps.lammps.styles import (
    BONDED,
    DIAMOND,
    FLUID,
    IONS,
    LJ,
    NVE,
    PPPM,
    SLAB,
    STRESSES,
    crystal,
    script,
)

LONG = "pair_style lj/cut/coul/long 2.2; pair_coeff * * 1 1"
TWO = "pair_coeff 1 1 1 1; pair_coeff 2 2 0.7 1.05"
TILTED = f"{FLUID}; change_box all triclinic"
NPT = "fix 1 all npt temp 1 2 0.5"


def stages(base, *settings):
    """Each setting starts from a fresh system, so that rounding does not grow."""
    columns = "thermo_style custom step temp pe press pxy lx ly lz xy; thermo 4; run 11"
    texts = (f"clear; {base}; {each}; {STRESSES}; {columns}" for each in settings)
    return script(
        "; ".join(text.replace("atoms.dump", f"{n}.dump") for n, text in enumerate(texts))
    )


KEYWORDS = {
    "pair_modify": stages(
        NVE,
        *(
            f"pair_style lj/cut 2.2; {TWO}; pair_modify mix {rule}"
            for rule in ("geometric", "arithmetic", "sixthpower")
        ),
        "pair_modify tail yes",
    ),
    "neighbours": stages(
        f"{NVE}; group two type 2",
        "neigh_modify check no page 200000 one 3000 binsize 1.5",
        "neigh_modify exclude type 1 2",
        "neigh_modify exclude group low two",
        "neighbor 0.3 nsq",
        "neighbor 0.3 multi",
        "comm_modify cutoff 3.5 mode single; comm_style brick",
        "atom_modify sort 5 1",
    ),
    "atom maps": stages(
        "", *(f"atom_modify id yes map {kind}; {IONS}; {LJ}" for kind in ("array", "hash"))
    ),
    "molecules": stages(
        f"{BONDED}; fix 1 all nve", "neigh_modify exclude molecule/intra all", "neighbor 0.4 bin"
    ),
    "long range": stages(
        f"{IONS}; {LONG}; kspace_style {PPPM}",
        "pair_modify table 0",
        "kspace_modify mesh 8 8 8 gewald 1.1",
        "kspace_modify diff ad",
        "kspace_modify diff ik",
        "change_box all z delta -1 1 boundary p p f; kspace_modify slab 3",
        "change_box all z delta -1 1 boundary p p f; kspace_style ewald 1e-3; kspace_modify slab 3",
    ),
    "barostats": stages(
        TILTED,
        f"{NPT} tri 1 3 5 drag 0.2 tchain 2 pchain 2 mtk no",
        f"{NPT} x 1 1 5 y 1 1 5 z 2 2 5 couple xy nreset 5 tloop 2 ploop 2",
        f"{NPT} x 1 1 5 y 1 1 5 z 1 1 5 couple xyz",
        f"{NPT} xy 0 0 5 xz 0 0 5 yz 0 0 5 couple none flip no",
        f"{NPT} iso 1 1 5 dilate low fixedpoint 0 0 0",
        "fix 1 all nph aniso 1 1 5",
        f"compute t all temp/partial 1 1 0; compute p all pressure t; {NPT} iso 1 1 5; "
        "fix_modify 1 temp t press p",
    ),
    "biases": stages(
        f"{FLUID}; fix 1 all nvt temp 1 1 0.5",
        *(
            f"compute t all temp/{bias}; fix_modify 1 temp t"
            for bias in (
                *("com", "deform", "profile 1 1 1 z 2", "ramp vx 0 1 z 0 3", "region low"),
                "rotate",
            )
        ),
    ),
    "tallies": stages(
        SLAB,
        "fix 1 all gravity 0.1 chute 20; fix_modify 1 energy yes",
        "fix 1 all wall/lj93 zlo EDGE 1 1 2.5; fix_modify 1 energy yes virial yes",
    ),
    "splines": "".join(
        "clear\n" + crystal("fcc 3.6", f"table {kind} 1000", "1 1 He_He_JW2013.table HeHe")
        for kind in ("spline", "lookup")
    ),
}

KEYWORDS |= {
    "a part switched off": crystal(
        DIAMOND,
        "hybrid/overlay sw lj/cut 5",
        "* * sw Si.sw Si",
        "* * lj/cut 0.01 2",
        after="pair_modify pair lj/cut compute no",
    ),
    "bonds alone": script(f"{BONDED}; fix 1 all nve; pair_modify compute no"),
    "no pairs": script(f"{BONDED}; fix 1 all nve".replace("pair_", "# pair_")),
    "after a halt": script(
        f"{BONDED}; fix 1 all nve; variable s equal step; fix 2 all halt 1 v_s > 9 error continue; "
        "run 50; unfix 2; if '$(step) < 50' then 'pair_modify compute no'; run 20"
    ),
    "disable": script(f"{NVE}; fix 1 all gravity 1 vector 0 0 1 disable"),
}
