"""Turns a run file into a program."""

import hashlib
import math
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

import lockstep
from lockstep import ProgramError
from lockstep.apps.md import elements, potentials, snapshot
from lockstep.apps.md.analysis import Analysis
from lockstep.apps.md.decomposition import choose_grid, divide
from lockstep.apps.md.inputs import kept, read_configuration
from lockstep.apps.md.inputs.lattice import Lattice
from lockstep.apps.md.inputs.source import Source
from lockstep.apps.md.integrator import Integrator
from lockstep.apps.md.settings import Settings
from lockstep.apps.md.simulation import Simulation
from lockstep.apps.md.snapshot import System
from lockstep.apps.md.start import Start
from lockstep.apps.md.thermo import thermo
from lockstep.apps.md.units import UNITS

_FORMAT = "1"  # Of the pieces. A run does not resume across a change.
_READOUT = {
    "lj": {"temperature": "", "total_energy": "", "time": "tau"},
    "metal": {"temperature": "K", "total_energy": "eV", "time": "ps"},
}


def build(table: Mapping[str, Any]) -> lockstep.Program:
    settings = lockstep.read_settings(table, Settings)
    source = _source(settings)
    units = _units(settings, source)
    if settings.initial_temperature is None:
        source.name_velocity_units(settings.velocity_units, units)
    choice = potentials.choose(settings, source, units)
    names, masses = elements.settle(settings, source, choice.claims, units)
    system = System(
        origin=source.origin,
        lengths=source.lengths,
        grid=choose_grid(source, choice.potential, units, settings),
        atoms=source.count,
        masses=masses,
        type_names=names,
        units=units,
        cutoff=choice.potential.cutoff,
        dt=settings.dt or UNITS[units].dt,
        timesteps_per_step=settings.timesteps_per_step,
    )
    temperature = settings.initial_temperature
    if temperature is None and settings.thermostat and not source.has_velocities:
        temperature = settings.thermostat.temperature_at(0)
    integrator = Integrator(system, settings.thermostat, settings.seed)
    division = divide(system, choice.potential, settings)
    simulation = Simulation(system, choice.potential, integrator, division)
    analysis = Analysis(system, settings.analysis)

    def simulate(step: lockstep.SimulationStep) -> None:
        simulation.declare(step)
        if step.partition == 0:
            step.save(kept.HEADER, kept.header_of(system, source, step.number))

    def analyse(step: lockstep.AnalysisStep) -> None:
        sums = step.reduce(np.add, step.snapshot(snapshot.SUMS))
        step.publish_all(thermo(system, step.number, sums))
        analysis.declare(step)

    def warm_up() -> None:
        simulation.warm_up()
        analysis.warm_up()

    return lockstep.Program(
        start=Start(system, source, temperature, settings.seed, simulation.balancer).declare,
        simulate=simulate,
        analyse=analyse,
        partitions=system.grid.size,
        steps=settings.steps,
        keep_every=settings.keep_every,
        keep_last=settings.keep_last,
        readout=_READOUT[units],
        neighbours=system.grid,
        warm_up=warm_up,
        identity=_identity(settings, system, source, choice),
        description=_describe(system, source, choice.description, division.count),
        snapshot_bytes=system.atoms * snapshot.BYTES_PER_ATOM,
    )


def _source(settings: Settings) -> Source:
    source: Source
    if settings.lattice is not None:
        source = Lattice(settings.lattice, settings.seed)
    else:
        assert settings.input is not None
        source = read_configuration(settings.input, settings.frame, settings.atom_style)
    if settings.type_names is not None:
        source.name_types(settings.type_names)
    return source


def _units(settings: Settings, source: Source) -> str:
    claims = {
        "the run file": settings.units,
        "an EAM potential": "metal" if settings.eam else None,
        str(settings.input): source.units,
    }
    units = next(filter(None, claims.values()), "metal" if settings.pair_style else "lj")
    if units not in UNITS:
        raise ProgramError(f"{settings.input} is in {units} units; only lj and metal are supported")
    for who, claim in claims.items():
        if claim not in (None, units):
            raise ProgramError(f"the run is in {units} units, but {who} is in {claim} units")
    return units


def _describe(system: System, source: Source, potential: str, domains: int) -> str:
    length, time = (" Å", " ps") if system.units == "metal" else ("", "")
    box = " x ".join(f"{side:g}" for side in system.lengths)
    lines = [f"{system.atoms:,} atoms in a box of {box}{length}, in {system.units} units"]
    for kind, (name, mass) in enumerate(zip(system.type_names, system.masses, strict=True), 1):
        line = f"Type {kind}: " + (f"{name}, " if name != str(kind) else "") + f"mass {mass:g}"
        if not math.isclose(stated := source.masses.get(kind, mass), mass, rel_tol=0.01):
            line += f", in place of the input's {stated:g}"
        lines.append(line)
    lines.append(f"Potential: {potential}, cutoff {system.cutoff:g}{length}")
    lines.append(f"Timestep: {system.dt:g}{time}, {system.timesteps_per_step:,} to a step")
    grid, domains = " x ".join(map(str, system.grid.shape)), domains * system.grid.size
    lines.append(f"Grid: {grid} partitions, {domains:,} {'domains' if domains > 1 else 'domain'}")
    return "\n".join(lines)


def _identity(
    settings: Settings, system: System, source: Source, choice: potentials.Choice
) -> dict[str, str]:
    """Files count by their content, and `steps`, what is kept and the analysis not at all."""
    values = msgspec.structs.asdict(settings)
    values |= {"units": system.units, "dt": system.dt, "cutoff": system.cutoff}
    values |= {"grid": system.grid.shape, "masses": system.masses}
    del values["steps"], values["keep_every"], values["keep_last"], values["analysis"]
    if not source.numbered and settings.type_names is None:
        # An order that was derived. Runs of earlier releases had one of these two, and no entry.
        labels = tuple(label for _, label in sorted(choice.claims.labels.items()))
        stated = [labels] if settings.pair_style else []
        if system.type_names not in (tuple(sorted(system.type_names)), *stated):
            values["type_names"] = system.type_names
    if settings.velocity_units == "angstrom/ps":  # The run's own units, so it changes nothing.
        del values["velocity_units"]
    identity = {k: msgspec.json.encode(v).decode() for k, v in values.items() if v is not None}
    if settings.input is not None:
        identity["input"] = source.digest
    if choice.files:
        identity.pop("eam", None)
        identity["potential files"] = " ".join(map(_digest, choice.files))
    return identity | {"md format": _FORMAT}


def _digest(file: Path) -> str:
    with file.open("rb") as stream:
        return "sha256:" + hashlib.file_digest(stream, "sha256").hexdigest()
