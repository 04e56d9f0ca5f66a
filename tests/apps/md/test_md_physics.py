"""Boundaries, groups, stages and couplings, against the LAMMPS commands that they stand for."""

import math

import numpy as np
import pytest

from tests.apps.md.harness import error, jostled, lmp, potential_file, run, write_data

INF = math.inf
NVT = {"kind": "nose-hoover", "temperature": 0.9, "damping": 0.2}
WARMING = NVT | {"final_temperature": 1.4}
SLAB = {"low": {"z": [-INF, 2.0]}, "top": {"z": [8.0, INF]}, "mid": {"without": ["low", "top"]}}
SLAB_COMMANDS = """
    region low block INF INF INF INF INF 2 units box
    region top block INF INF INF INF 8 INF units box
    group low region low
    group top region top
    group mid subtract all low top
"""
ONE_DOMAIN, MANY_DOMAINS = {"grid": [1, 1, 1], "domains": 1}, {"grid": [2, 1, 2], "domains": 16}


def stage(**keys):
    return {"steps": 3} | keys


# LAMMPS's commands, in which RUN stands for each stage, and the run file's keys.
CASES = {
    "nvt": ("fix 1 all nvt temp 0.9 1.4 0.2\nRUN", stage(thermostat=WARMING)),
    "nvt with options": (
        "fix 1 all nvt temp 0.9 0.9 0.2 tchain 5 tloop 3 drag 0.7\nRUN",
        stage(thermostat=NVT | {"chain": 5, "loops": 3, "drag": 0.7}),
    ),
    "berendsen": (
        "fix 1 all nve\nfix 2 all temp/berendsen 0.9 1.4 0.2\nRUN",
        stage(thermostat=WARMING | {"kind": "berendsen"}),
    ),
    "npt iso": (
        "fix 1 all npt temp 0.9 1.4 0.2 iso 1 9 0.5\nRUN",
        stage(thermostat=WARMING, barostat={"pressure": 1, "final_pressure": 9, "damping": 0.5}),
    ),
    "npt aniso": (
        "fix 1 all npt temp 0.9 0.9 0.2 aniso 20 20 0.5 drag 1 pchain 2 ploop 2\nRUN",
        stage(
            thermostat=NVT | {"drag": 1},
            barostat={"pressure": 20, "damping": 0.5, "couple": "none"}
            | {"drag": 1, "chain": 2, "loops": 2},
        ),
    ),
    "npt with a stress for each axis": (
        "fix 1 all npt temp 0.9 0.9 0.2 x 1 2 0.5 y 1 2 0.5 z 6 4 0.8 couple xy\nRUN",
        stage(
            thermostat=NVT,
            barostat={
                "pressure": {"x": 1, "y": 1, "z": 6},
                "final_pressure": {"x": 2, "y": 2, "z": 4},
                "damping": {"x": 0.5, "y": 0.5, "z": 0.8},
                "couple": "xy",
            },
        ),
    ),
    "nph and berendsen": (
        "fix 1 all nph iso 0 0 0.5\nfix 2 all temp/berendsen 0.9 0.9 0.2\nRUN",
        stage(thermostat=NVT | {"kind": "berendsen"}, barostat={"pressure": 0, "damping": 0.5}),
    ),
    "nph without chain or mtk": (
        "fix 1 all nph z 3 3 0.5 pchain 0 mtk no\nRUN",
        stage(barostat={"pressure": {"z": 3}, "damping": 0.5, "chain": 0, "mtk": False}),
    ),
    "tensile test": (
        "fix 1 all npt temp 0.9 0.9 0.2 y 0 0 0.5 z 0 0 0.5\nfix 2 all deform 1 x erate 0.3\nRUN",
        stage(
            thermostat=NVT,
            barostat={"pressure": {"y": 0, "z": 0}, "damping": 0.5},
            deform={"x": {"rate": 0.3}},
        ),
    ),
    "deform": (
        "fix 1 all nve\nfix 2 all deform 1 x trate -0.4 y scale 1.1 z vel 1.5 units box\nRUN",
        stage(deform={"x": {"true_rate": -0.4}, "y": {"scale": 1.1}, "z": {"velocity": 1.5}}),
    ),
    "open": ("fix 1 all nve\nRUN", stage(boundary="m p m")),
    "groups": (
        SLAB_COMMANDS
        + """
        velocity low set 0 0 0 units box
        velocity top set NULL NULL 0.4 units box
        velocity mid set 0.1 NULL NULL sum yes units box
        fix 1 mid nvt temp 0.9 0.9 0.2
        fix 2 top nve
        fix 3 top addforce 0.5 0 1
        fix 4 top setforce NULL NULL 0
        fix 5 top temp/berendsen 0.3 0.3 0.2
        RUN""",
        stage(
            boundary="p p m",
            groups=SLAB,
            freeze=["low"],
            velocities=[{"group": "top", "set": {"z": 0.4}}, {"group": "mid", "add": {"x": 0.1}}],
            forces=[{"group": "top", "add": {"x": 0.5, "z": 1}}, {"group": "top", "set": {"z": 0}}],
            thermostat=[
                NVT | {"group": "mid"},
                {"kind": "berendsen", "group": "top", "temperature": 0.3, "damping": 0.2},
            ],
        ),
    ),
    "npt on a group": (
        SLAB_COMMANDS + "fix 1 mid npt temp 0.9 0.9 0.2 iso 2 2 0.5\nRUN",
        stage(
            groups=SLAB,
            integrate=["mid"],
            thermostat=NVT | {"group": "mid"},
            barostat={"pressure": 2, "damping": 0.5, "group": "mid"},
        ),
    ),
    "adaptive timestep": (
        SLAB_COMMANDS
        + """
        group fast id 150
        velocity fast set 40 25 10 units box
        fix 1 all nve
        fix 2 top temp/berendsen 0.9 0.9 0.2
        fix 3 all dt/reset 2 0.0001 0.004 0.05 emax 6 units box
        RUN""",
        stage(
            groups=SLAB | {"fast": {"ids": [[150, 150]]}},
            velocities=[{"group": "fast", "set": {"x": 40, "y": 25, "z": 10}}],
            thermostat=NVT | {"kind": "berendsen", "group": "top"},
            adaptive_dt={"every": 2, "min": 0.0001, "max": 0.004, "move": 0.05, "energy": 6},
        ),
    ),
    "adaptive timestep under npt, and then a fixed one": (
        """
        fix 1 all npt temp 0.9 0.9 0.2 iso 1 1 0.5
        fix 2 all dt/reset 1 NULL NULL 0.03 units box
        RUN
        unfix 1
        unfix 2
        timestep 0.005
        fix 1 all nve
        RUN""",
        stage(
            thermostat=NVT,
            barostat={"pressure": 1, "damping": 0.5},
            adaptive_dt={"move": 0.03},
            stages=[stage()],
        ),
    ),
    "stages": (
        """
        fix 1 all nve
        RUN
        unfix 1
        timestep 0.002
        fix 1 all npt temp 0.9 1.4 0.2 x 1 1 0.5 z 4 4 0.5
        RUN
        RUN
        unfix 1
        timestep 0.005
        group heavy type 2
        group light subtract all heavy
        velocity light scale 0.5
        fix 1 light nve
        fix 2 heavy move linear 0.1 0 -0.2 units box
        RUN""",
        {
            "steps": 3,
            "stages": [
                *(
                    stage(
                        dt=0.002,
                        thermostat=WARMING | {"keep_state": keep},
                        barostat={"pressure": {"x": 1, "z": 4}, "damping": 0.5, "keep_state": keep},
                    )
                    for keep in (False, True)
                ),
                stage(
                    groups={"heavy": {"types": [2]}, "light": {"without": ["heavy"]}},
                    velocities=[{"group": "light", "scale_to": 0.5}],
                    move={"heavy": [0.1, 0, -0.2]},
                ),
            ],
        },
    ),
}
THERMO = ("pe", "ke", "press", "lx", "ly", "lz", "pxx", "pyy", "pzz", "pxy", "pxz", "pyz", "time")


def write_crystal(folder, spacing=1.62, speed=1.0, masses=(1.0, 2.5)):
    positions, lengths = jostled((5, 4, 6), spacing, amount=0.08)
    random = np.random.default_rng(1)
    types, velocities = random.integers(1, 3, len(positions)), random.normal(size=positions.shape)
    positions = positions + spacing / 4
    return write_data(folder / "in.data", positions, lengths, types, masses, velocities * speed)


def reference(folder, setup, commands, timesteps):
    """The last thermo line and the atoms. Faces follow the atoms only when lists are built."""
    values = " ".join(f"$({name}:%.17g)" for name in THERMO)
    lmp(
        folder,
        f"""{setup}
        neigh_modify every 1 delay 0 check no
        thermo_style custom step {" ".join(THERMO)}
        thermo_modify norm no
        {commands.replace("RUN", f"run {timesteps}")}
        print "{values}" file totals.txt
        write_dump all custom atoms.txt xu yu zu vx vy vz modify sort id format float %.17g
        """,
    )
    return np.loadtxt(folder / "totals.txt"), np.loadtxt(folder / "atoms.txt", skiprows=9)


def assert_agrees(last, totals, atoms, tolerance=1e-9):
    lengths, tensor = [*last.lengths.values()], [*last.pressure_tensor.values()]
    assert error(last.positions + last.images * lengths, atoms[:, :3]) < tolerance
    assert error(last.velocities, atoms[:, 3:]) < tolerance
    assert error([last.potential_energy, last.kinetic_energy], totals[:2]) < tolerance
    assert error(lengths, totals[3:6]) < tolerance
    assert error([last.pressure, *tensor], [totals[2], *totals[6:-1]]) < tolerance
    assert error(last.time, totals[-1]) < tolerance


@pytest.mark.parametrize("name", CASES)
def test_the_dynamics_are_those_of_lammps(tmp_path, name):
    (commands, keys), data = CASES[name], write_crystal(tmp_path)
    setup = f"boundary {keys.get('boundary', 'p p p')}\nread_data {data}\n"
    setup += "pair_style lj/cut 2.5\npair_coeff * * 1 1"
    totals, atoms = reference(tmp_path, setup, commands, 60)
    for division in (ONE_DOMAIN, MANY_DOMAINS):
        last = run(tmp_path, input=data, timesteps_per_step=20, **keys, **division)[-1]
        assert_agrees(last, totals, atoms)


@pytest.mark.parametrize("timesteps_per_step", [1, 60])
def test_a_minimum_is_that_of_lammps(tmp_path, timesteps_per_step):
    data = write_crystal(tmp_path)
    setup = f"boundary p p f\nread_data {data}\nchange_box all z final -3 13 units box\n"
    setup += "pair_style lj/smooth/linear 2.0\npair_coeff * * 1 1"
    commands = SLAB_COMMANDS + "fix 1 low setforce 0 0 0\nminimize 0 1e-6 1000 10000"
    totals, atoms = reference(tmp_path, setup, commands, 0)
    keys = {"input": data, "boundary": "p p f", "groups": SLAB, "freeze": ["low"], "units": "lj"}
    keys |= {"pair_style": "lj/smooth/linear 2.0", "pair_coeff": "* * 1 1", "grid": [2, 1, 1]}
    keys |= {"steps": 480 // timesteps_per_step, "timesteps_per_step": timesteps_per_step}
    *_, before, last = run(tmp_path, **keys, domains=4, minimize={"force_tolerance": 1e-5})
    assert 0 < last.force_norm <= 1e-5
    assert (last.positions == before.positions).all()
    assert last.kinetic_energy == 0
    assert error(last.potential_energy, totals[0]) < 1e-12
    assert error(last.positions + last.images * [*last.lengths.values()], atoms[:, :3]) < 1e-6


@pytest.mark.parametrize("timesteps_per_step", [1, 2])
@pytest.mark.parametrize("name", ["tensile test", "groups"])
def test_short_steps_change_nothing(tmp_path, name, timesteps_per_step):
    keys = CASES[name][1] | {"input": write_crystal(tmp_path), "grid": [2, 1, 2]}
    long = run(tmp_path, **keys | {"steps": 1}, timesteps_per_step=8)[-1]
    keys |= {"steps": 8 // timesteps_per_step, "timesteps_per_step": timesteps_per_step}
    short = run(tmp_path, **keys)[-1]
    assert error(short.velocities, long.velocities) < 1e-10
    assert error([*short.lengths.values()], [*long.lengths.values()]) < 1e-12


@pytest.mark.parametrize(
    ("style", "coefficients", "spacing"),
    [
        ("eam", "* * Cu_u3.eam", 3.615),
        ("eam/alloy", "* * CuNi.eam.alloy Cu Ni", 3.615),
        ("tersoff", "* * SiC.tersoff Si C", 3.6),
        ("meam", "* * library.meam Ni4 Ni.meam Ni4 Ni4", 3.52),
    ],
)
def test_the_barostat_suits_any_potential(tmp_path, style, coefficients, spacing):
    words = [potential_file(word) if "." in word else word for word in coefficients.split()]
    data, masses = write_crystal(tmp_path, spacing, 3.0, (60.0, 60.0)), "mass * 60"
    setup = f"units metal\nboundary p p s\nread_data {data}\npair_style {style}\n"
    setup += f"pair_coeff {' '.join(words)}\n{masses}"
    commands = "fix 1 all npt temp 600 600 0.05 x 0 0 0.1 y 0 0 0.1\nRUN"
    potential = {"pair_style": style, "pair_coeff": " ".join(words)}
    last = run(
        tmp_path,
        **({"eam": [words[2]] * 2} if style == "eam" else potential),
        input=data,
        masses=[60.0, 60.0],
        boundary="p p s",
        steps=2,
        timesteps_per_step=15,
        domains=4,
        grid=[1, 1, 2],
        thermostat={"kind": "nose-hoover", "temperature": 600, "damping": 0.05},
        barostat={"pressure": {"x": 0, "y": 0}, "damping": 0.1},
    )[-1]
    assert_agrees(last, *reference(tmp_path, setup, commands, 30))
