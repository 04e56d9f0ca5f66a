"""What each kind of stage costs, in one process: python -m benchmarks.md.physics [CELLS [ROUNDS]]

It prints the least CPU time of the rounds for copper under EAM, and its ratio to constant energy.
The system has 37,000 atoms by default.
"""

import sys
import tempfile
import time
from pathlib import Path

import lockstep
from lockstep.bundle import loading

TIMESTEPS = 40
BATH = 'thermostat = {{ kind = "{}", temperature = 900, damping = 0.1 }}\n'.format
NVT = BATH("nose-hoover")
CASES = {
    "constant energy": "",
    "pressure tensor": "pressure_tensor = true",
    "open along z": 'boundary = "p p m"',
    "a frozen group": 'groups.foot.z = [-inf, 4]\nfreeze = ["foot"]',
    "deform": "deform.x.rate = 0.002",
    "berendsen": BATH("berendsen"),
    "nvt": NVT,
    "npt": NVT + "barostat = { pressure = 0, damping = 1 }",
    "adaptive_dt": "adaptive_dt = { move = 0.1, max = 0.001 }",
}


def nanoseconds(path: Path) -> float:
    """For an atom and a timestep, in the third step."""
    results = lockstep.run_inline(loading.load(path))
    next(results), next(results)
    began = time.process_time()
    atoms: int = next(results)["atoms"]
    return (time.process_time() - began) / (atoms * TIMESTEPS) * 1e9


def main(cells: int = 21, rounds: int = 5) -> None:
    common = f"""
        app = "md"
        eam = "Cu_u3.eam"
        steps = 3
        timesteps_per_step = {TIMESTEPS}
        initial_temperature = 900
        lattice = {{ cells = {cells}, constant = 3.65 }}
        analysis = {{ frame_every = 0, rdf_bins = 0, clusters = false, msd = false }}
        """
    times: dict[str, list[float]] = {name: [] for name in CASES}
    with tempfile.TemporaryDirectory() as folder:
        for name, keys in [*CASES.items()] * rounds:
            (path := Path(folder, "run.toml")).write_text(common + keys)
            times[name].append(nanoseconds(path))
    plain = min(times["constant energy"])
    for name, found in times.items():
        print(f"{name:16} {min(found):5.0f} to {max(found):5.0f} ns  {min(found) / plain:.2f}")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
