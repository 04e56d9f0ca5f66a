"""Scripts that call libraries, and the installations that run them."""

import os
import site
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

import pytest

import lockstep
from lockstep.apps.lammps import library

COPPER = """units metal; atom_modify map yes; lattice fcc 3.62; region b block 0 4 0 4 0 3
create_box 1 b; create_atoms 1 box; mass 1 63.5; velocity all create 900 1 loop geom"""
EAM = "pair_style eam; pair_coeff * * Cu_u3.eam"
RUN = """thermo_style custom step pe press{}; thermo_modify format float %.17g; thermo 5
fix move all nvt temp 900 900 0.1; run 35; run 15
write_dump all custom end.txt id x vx modify format float %.17g sort id"""
PLUMED = """d: DISTANCE ATOMS=1,40
f: CUSTOM ARG=d FUNC=sin(x)+x^2 PERIODIC=NO
c: COORDINATION GROUPA=1-20 R_0=0.3 NLIST NL_CUTOFF=0.8 NL_STRIDE=7
r: RMSD REFERENCE=start.pdb TYPE=OPTIMAL
m: METAD ARG=f SIGMA=0.01 HEIGHT=30 PACE=4 BIASFACTOR=9 TEMP=900 GRID_MIN=0 GRID_MAX=4 \
GRID_WFILE=grid GRID_WSTRIDE=12
RESTRAINT ARG=c,r AT=30,0.1 KAPPA=1,1000
PRINT ARG=d,f,c,r,m.bias STRIDE=3 FILE=COLVAR FMT=%.14g
"""
PDB = "".join(
    f"ATOM  {n:5}  CU  CU      1    {n:8.3f}{n * n % 5:8.3f}{n % 2:8.3f}  1.00  1.00\n"
    for n in range(1, 6)
)
COLVARS = """colvarsTrajFrequency 3
colvarsRestartFrequency 12
colvar {
  name d
  width 0.05
  lowerBoundary 0
  upperBoundary 12
  extendedLagrangian on
  extendedFluctuation 0.1
  extendedTemp 900
  distance {
    group1 { atomNumbers 1 }
    group2 { atomNumbers 40 }
  }
}
metadynamics {
  colvars d
  hillWeight 0.3
  hillWidth 2
  newHillFrequency 4
}
"""


class Case(NamedTuple):
    script: str
    outputs: tuple[str, ...] = ()
    inputs: dict[str, str] = {}  # noqa: RUF012

    def write(self, folder):
        folder.mkdir(parents=True, exist_ok=True)
        for name, text in {"in.test": self.script.replace("; ", "\n"), **self.inputs}.items():
            (folder / name).write_text(text + "\n")


def _kim(model, element="Cu"):
    start = COPPER.replace("units metal", f"kim init {model} metal")
    return Case(f"{start}; kim interactions {element}; {RUN.format('')}")


_PLUMED = "fix p all plumed plumedfile plumed.dat outfile p.log"
_COLVARS = "fix c all colvars colvars.in output out seed 7"
CASES = {
    "colvars": Case(
        f"{COPPER}; {EAM}; {_COLVARS}; {RUN.format(' f_c')}",
        ("out.colvars.traj", "out.colvars.state", "out.colvars.state.old", "out.pmf"),
        {"colvars.in": COLVARS},
    ),
    "plumed": Case(
        f"{COPPER}; {EAM}; {_PLUMED}; {RUN.format(' f_p')}; unfix move; unfix p; {_PLUMED}; run 9",
        ("COLVAR", "HILLS", "bck.last.grid", "bck.0.COLVAR", "bck.1.COLVAR", "bck.0.HILLS"),
        {"plumed.dat": PLUMED, "start.pdb": PDB + "END", "COLVAR": "of an earlier run"},
    ),
    "kim": _kim("EAM_Dynamo_MishinMehlPapaconstantopoulos_2001_Cu__MO_346334655118_005"),
    "kim in fortran": _kim("EAM_MagneticCubic_DudarevDerlet_2005_Fe__MO_135034229282_002", "Fe"),
    "kim simulator": _kim("Sim_LAMMPS_MEAM_LenoskySadighAlonso_2000_Si__SM_622320990752_000", "Si"),
    "unified": Case(
        f"{COPPER}; pair_style mliap unified model.pkl 0; pair_coeff * * Cu; {RUN.format('')}"
    ),
    "netcdf": Case(
        f"{COPPER}; {EAM}; dump n all netcdf 4 a.nc id x y z; dump_modify n thermo yes; "
        f"dump m all netcdf 20 b*.nc id vx; {RUN.format('')}",
        ("a.nc", "b20.nc"),
    ),
    "h5md": Case(
        f"{COPPER}; {EAM}; dump h all h5md 1 a.h5 position image velocity every 3; "
        f"write_dump all h5md a2.h5 species; {RUN.format('')}"
    ),
    "deepmd": Case(f"{COPPER}; pair_style deepmd a.pb; pair_coeff * *; {RUN.format('')}"),
    "deepmd deviations": Case(
        f"{COPPER}; pair_style deepmd a.pb b.pb out_file devi.out out_freq 4; pair_coeff * *; "
        + RUN.format(""),
        ("devi.out",),
    ),
}


class Installation(NamedTuple):
    prefix: Path
    environment: dict[str, str]

    def call(self, program, *words, cwd):
        command = [self.prefix / "bin" / program, *map(str, words)]
        done = subprocess.run(
            command, cwd=cwd, env=os.environ | self.environment, capture_output=True, text=True
        )
        return done.returncode, done.stdout + done.stderr

    def require(self, *words, cwd):
        status, said = self.call(*words, cwd=cwd)
        assert not status, said


def _linked(folder, source, is_wanted):
    for each in Path(source).iterdir():
        if is_wanted(each.name):
            (folder / each.name).symlink_to(each)
    return str(folder)


def wheel():
    return Installation(Path(sys.prefix), {"LAMMPS_POTENTIALS": str(library.potentials_folder())})


def conda(folder):
    """conda-forge's Python and LAMMPS, with this checkout and its other packages."""
    prefix = Path(os.environ.get("LOCKSTEP_TEST_LIBRARIES") or pytest.skip("no LAMMPS with PLUMED"))
    if not (prefix / "lib" / "python{}.{}".format(*sys.version_info)).is_dir():
        pytest.skip("the LAMMPS with PLUMED is for another Python")
    others = _linked(
        folder, site.getsitepackages()[0], lambda name: not name.startswith(("lammps", "mpi"))
    )
    models = prefix / "lib" / "openkim-models"
    variables = {
        f"KIM_API_{each.replace('-', '_').upper()}_DIR": str(models / each)
        for each in ("model-drivers", "portable-models", "simulator-models")
    }
    variables |= {
        "PYTHONPATH": f"{Path(lockstep.__file__).parents[1]}:{others}",
        "HOME": str(folder),
    }
    variables |= {"PATH": f"{prefix / 'bin'}:{os.environ['PATH']}", "OMP_NUM_THREADS": "1"}
    variables |= {"OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1"}
    variables |= {"PRTE_MCA_rmaps_default_mapping_policy": ":oversubscribe"}
    return Installation(prefix, wheel().environment | variables)


def deepmd(folder):
    """For Lockstep and for plain LAMMPS, in the wheel that fits. The folder gets two models."""
    packages = os.environ.get("LOCKSTEP_TEST_DEEPMD") or pytest.skip("no DeePMD")
    whole = Installation(Path(sys.prefix), {"PYTHONPATH": packages, "OMP_NUM_THREADS": "1"})
    whole.require("python", "-c", _TRAINING, cwd=folder)
    (folder / "packages").mkdir()
    linked = _linked(
        folder / "packages", packages, lambda e: e.startswith(("deepmd", "tensorflow", "lammps"))
    )
    libraries = f"{packages}/tensorflow:{sys.prefix}/lib"
    plain = {"LD_LIBRARY_PATH": libraries, "UCX_TLS": "self,sm"}
    plain |= {"LAMMPS_PLUGIN_PATH": f"{packages}/deepmd/lib", "PATH": f"{packages}/lammps"}
    plain |= {"OMP_NUM_THREADS": "1"}  # On more, DeePMD adds up its virial in any order.
    plain |= {f"DP_{each}_OP_PARALLELISM_THREADS": "1" for each in ("INTRA", "INTER")}
    ours = wheel().environment | {"PYTHONPATH": linked}
    return Installation(Path(sys.prefix), ours), Installation(Path(sys.prefix), plain)


_TRAINING = """
import json, pathlib, numpy as np
from deepmd.main import main
pathlib.Path("d/set.0").mkdir(parents=True)
np.savetxt("d/type.raw", [0] * 32, "%d")
x = np.random.default_rng(1).random((1, 96)) * 7
for name, value in dict(coord=x, force=0 * x, energy=[[0]], box=[7 * np.eye(3).ravel()]).items():
    np.save(f"d/set.0/{name}.npy", np.array(value, float))
for seed, name in enumerate("ab", 1):
    small = {"neuron": [4, 8], "seed": seed}
    descriptor = {"type": "se_e2_a", "sel": [40], "rcut": 4, "axis_neuron": 2, **small}
    model = {"type_map": ["Cu"], "descriptor": descriptor, "fitting_net": small}
    training = {"training_data": {"systems": ["d"]}, "numb_steps": 2, "seed": seed}
    rate = {"type": "exp", "start_lr": 1e-3, "stop_lr": 1e-4, "decay_steps": 1}
    settings = {"model": model, "training": training, "learning_rate": rate}
    pathlib.Path("in.json").write_text(json.dumps(settings))
    main(["train", "in.json", "--skip-neighbor-stat"])
    main(["freeze", "-o", f"{name}.pb"])
    __import__("deepmd.tf.env").tf.env.tf.reset_default_graph()
"""
