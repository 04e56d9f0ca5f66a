"""Turns a run file into a program."""

import dataclasses
import hashlib
import math
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec

import lockstep
from lockstep import ProgramError
from lockstep.apps.analysis import Analysis
from lockstep.apps.analysis.measures.shells import with_gap
from lockstep.apps.atoms import box, snapshot
from lockstep.apps.atoms.formats import read_configuration
from lockstep.apps.atoms.formats.source import Source
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.atoms.units import UNITS
from lockstep.apps.kernels import compiling
from lockstep.apps.md import first_run, remedies, upgrade
from lockstep.apps.md.config import dividers, elements, first_shell, potentials, sizing, stages
from lockstep.apps.md.config.lattice import Lattice
from lockstep.apps.md.config.settings import Settings
from lockstep.apps.md.config.stages import Stage
from lockstep.apps.md.forces.pair_style.commands import note_folders
from lockstep.apps.md.forces.samples import probe_of
from lockstep.apps.md.integrate import groups, thermo
from lockstep.apps.md.observer import Observer
from lockstep.apps.md.timestep import layout
from lockstep.apps.md.timestep.job import Job
from lockstep.apps.md.timestep.rounds import Rounds
from lockstep.apps.md.timestep.simulation import Simulation
from lockstep.apps.md.timestep.staging import Staging

_FORMAT = "1"  # Of the pieces. A run does not resume across a change.
_STAGES_SHOWN = 8
_ENTRY_CHARS_MAX = 256
_READOUT = {
    "lj": {"temperature": "", "total_energy": "", "time": "tau"},
    "metal": {"temperature": "K", "total_energy": "eV", "time": "ps"},
}


def build(table: Mapping[str, Any]) -> lockstep.Program:
    settings = lockstep.read_settings(table, Settings)
    return assemble(settings, _source(settings))


def assemble(
    settings: Settings, source: Source, observer: Observer | None = None
) -> lockstep.Program:
    units = _units(settings, source)
    if settings.initial_temperature is None:
        source.name_velocity_units(settings.velocity_units, units)
        if source.lacks_velocities and not settings.all_stages[0].minimize:
            raise ProgramError(
                f"{settings.input} may be cut off: it ends before the Velocities that its writer "
                "always adds. If they were removed on purpose, set initial_temperature"
            )
    is_first = first_run.is_first_of_installation()
    if settings.pair_style:
        first_run.compile_ahead(settings.pair_style)
    choice = potentials.choose(settings, source, units)
    names, masses = elements.settle(settings, source, choice.claims, units)
    potential, cost_s = choice.potential, sizing.timestep_s(source, choice.potential, units)
    system = System(
        origin=source.origin,
        lengths=source.lengths,
        grid=sizing.choose_grid(source, potential.cutoff, cost_s, settings),
        atoms=source.count,
        masses=masses,
        type_names=names,
        units=units,
        cutoff=potential.cutoff,
        dt=settings.dt or UNITS[units].dt,
        timesteps_per_step=settings.timesteps_per_step,
        boundary=source.boundary,
        clearance=source.clearance,
        is_triclinic=source.is_triclinic,
    )
    time = source.timestep * system.dt if source.time is None else source.time
    schedule = stages.schedule(settings.all_stages, system, source.groups, source.timestep, time)
    temperature, first = settings.initial_temperature, schedule[0]
    if temperature is None and first.keys.thermostats and not source.has_velocities:
        temperature = first.temperature(first.keys.thermostats[0], first.first_timestep)
    gap = first_shell.measure(system, source)
    if settings.grid is None or lockstep.earlier_identity():
        system = dataclasses.replace(system, dividers=dividers.choose(system, source))
    potential.has_grades &= observer is None
    arrays = observer.arrays if observer else [snapshot.GRADES] * potential.has_grades
    saved = [snapshot.VELOCITIES, snapshot.ENERGIES, *[snapshot.FORCES] * (observer is None)]
    saved += [snapshot.GRADES] * potential.has_grades
    analysis = Analysis(
        system, with_gap(settings.analysis, system, gap), arrays=arrays, saved=saved
    )

    has_starts = settings.analysis.msd or "displacement" in analysis.needs
    keeps = bool(settings.keep_every or settings.keep_on_request)
    analyses = observer is None or observer.analyses
    if analyses:
        analysis.check_length(sum(stage.steps for stage in schedule))
    needs_virials = observer and observer.needs_virials(analysis.needs)
    if needs_virials or snapshot.VIRIALS in analysis.needs:
        potential.tally_stresses()
    potential.counts_dense = bool(observer and observer.counts_dense)
    job = Job(
        system=system,
        source=source,
        potential=potential,
        rounds=Rounds(potential, system),
        stagings=_stagings(settings, system, source, schedule),
        observer=observer,
        skin=sizing.first_skin(system, first.dt, max(temperature or 0.0, first.keys.hottest)),
        seed=settings.seed,
        temperature=temperature,
        has_starts=has_starts,
        keeps_starts=keeps,
        has_reference=analysis.has_reference,
    )
    longest = max(stage.timesteps_per_step for stage in schedule)
    probe, cores = probe_of(potential, system), sizing.cores_max(system, cost_s, longest, settings)

    main = max(job.stagings, key=lambda each: each.stage.steps * each.stage.timesteps_per_step)
    usual = main.stage.timesteps_per_step

    def simulate(rank: lockstep.Rank) -> None:
        Simulation(job, rank).run()

    def stage_of(step: int) -> stages.Stage:
        return schedule[stages.place_of(schedule, step)]

    @lockstep.task(outputs=3)
    def read_clock(step: int, ahead: float) -> tuple[int, float, float]:
        timestep = (stage := stage_of(step)).timestep(step)
        return timestep, stage.time(timestep), stage.time(timestep) + ahead

    def analyse(step: lockstep.AnalysisStep) -> None:
        piece, found = {n: step.snapshot(n) for n in step.names}, box.saved(step, system)
        if not observer:  # It reads no step's number, so that its graph can be reused.
            stage = schedule[step.when(lambda number: stages.place_of(schedule, number))]
            timestep, planned, time = read_clock(step.counter, found.ahead)
            step.publish_all(thermo.declare(step, system, stage, timestep, piece, planned))
            analysis.declare_in(step, found.enclosing(system), timestep, time)
        elif observer.declare(step, system, stage_of(step.number), piece):
            timestep, time = observer.clock(step.number)
            analysis.declare_in(step, found.enclosing(system), timestep, time + found.ahead)

    warming = (*[analysis.warm_up] * analyses, job.load, lambda: probe(0))
    if is_first:
        compiling.fill_cache(*warming)

    description = _describe(system, source, choice.description, cores, schedule)
    if settings.keep_counting and has_starts and source.starts_at is None:
        description += (
            "\nThe snapshot does not say where its atoms began, so msd and displacement count from "
            f"timestep {source.timestep:,}"
        )
    notes = [
        *upgrade.notes(schedule, system.boundary, choice.corrected),
        *analysis.notes() * analyses,
    ]
    more_bytes = 4 * bool(schedule[-1].groups) + 32 * bool(has_starts and keeps)
    more_bytes += 48 * (potential.tally_width > layout.TALLY) + 8 * potential.has_grades
    return lockstep.Program(
        simulate=lockstep.Gang(
            simulate,
            mpi=False,
            ranks_max=cores,
            step_core_s=sizing.step_core_s(system, cost_s, usual) + sizing.frames_core_s(settings),
            exchanges=sizing.exchanges(potential, main.integrator.measures, usual),
            probe=probe,
            steady=observer is None,
            keeps_files=False,
            malleable=observer is None,
            lasting=observer is None or observer.lasts,
        ),
        analyse=analyse,
        check_steering=analysis.steered if analyses else None,
        partitions=system.grid.size,
        steps=sum(stage.steps for stage in schedule),
        keep_every=settings.keep_every,
        keep_on_request=settings.keep_on_request,
        keep_last=settings.keep_last,
        readout=_READOUT[units],
        remedies=remedies.FOR_MD,
        neighbours=dividers.weighted_grid(system, source),
        warm_up=compiling.for_nodes(*warming),
        identity=_identity(settings, system, source, choice, schedule) | first_shell.note(gap),
        description="\n".join([description, *notes]),
        snapshot_bytes=system.atoms * (snapshot.BYTES_PER_ATOM + more_bytes),
    )


def _stagings(
    settings: Settings, system: System, source: Source, schedule: list[Stage]
) -> list[Staging]:
    """What a stage does and publishes never depends on later ones."""
    stagings: list[Staging] = []
    known = source.groups
    for stage in schedule:
        groups.check(stage, known, len(system.masses))
        reports = settings.pressure_tensor or not all(system.periodic) or bool(stage.groups)
        reports |= stage.number > 1 or settings.steps is None
        earlier, known = stagings[-1] if stagings else None, stage.groups
        stagings.append(Staging(system, stage, settings.seed, reports, earlier, source.held))
    return stagings


def _source(settings: Settings) -> Source:
    source: Source
    boundary = settings.boundary and "".join(settings.boundary.split())
    if settings.lattice is not None:
        source = Lattice(settings.lattice, settings.seed)
        source.boundary = boundary or source.boundary
    else:
        assert settings.input is not None
        source = read_configuration(settings.input, settings.frame, settings.atom_style, boundary)
    if source.has_fixed_atoms and all(each.freeze is None for each in settings.all_stages):
        raise ProgramError(
            f"{settings.input} marks some atoms as fixed, but only the run file can hold atoms: "
            'put them in a group, and set freeze = ["NAME"]. To let them move, set freeze = []'
        )
    if not settings.keep_counting:
        source.timestep, source.time, source.starts_at = 0, 0.0, None
    elif not source.is_snapshot:
        raise ProgramError("keep_counting needs a kept snapshot as the input")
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


def _describe(
    system: System, source: Source, potential: str, cores: int, schedule: list[Stage]
) -> str:
    length, time = (" Å", " ps") if system.units == "metal" else ("", "")
    sides = " x ".join(f"{side:g}" for side in system.lengths)
    lines = [f"{system.atoms:,} atoms in a box of {sides}{length}, in {system.units} units"]
    if axes := [axis for axis, letter in zip("xyz", system.boundary, strict=True) if letter != "p"]:
        lines[0] += f", open along {', '.join(axes)}"
    for kind, (name, mass) in enumerate(zip(system.type_names, system.masses, strict=True), 1):
        line = f"Type {kind}: " + (f"{name}, " if name != str(kind) else "") + f"mass {mass:g}"
        if not math.isclose(stated := source.masses.get(kind, mass), mass, rel_tol=0.01):
            line += f", in place of the input's {stated:g}"
        lines.append(line)
    lines.append(f"Potential: {potential}, cutoff {system.cutoff:g}{length}")
    for stage in schedule[:_STAGES_SHOWN]:
        pace = f"{stage.dt:g}{time}, {stage.timesteps_per_step:,} to a step"
        steps = f"steps {stage.first_step:,} to {stage.first_step + stage.steps - 1:,}"
        named = f"S{str(stage)[1:]}: {steps}, timestep" if len(schedule) > 1 else "Timestep:"
        lines.append(f"{named} {pace}")
    if len(schedule) > _STAGES_SHOWN:
        lines.append(f"In all: {len(schedule):,} stages")
    grid, most = " x ".join(map(str, system.grid.shape)), f"up to {cores:,} cores"
    lines.append(f"Grid: {grid} partitions, {most if cores > 1 else '1 core'}")
    return "\n".join(lines)


def _identity(
    settings: Settings,
    system: System,
    source: Source,
    choice: potentials.Choice,
    schedule: list[Stage],
) -> dict[str, str]:
    """Files count by their content, and `steps`, what is kept and the analysis not at all."""
    values = msgspec.structs.asdict(settings)
    values |= {"units": system.units, "dt": system.dt, "cutoff": system.cutoff}
    values |= {"grid": system.grid.shape, "masses": system.masses}
    del values["keep_on_request"]
    del values["steps"], values["keep_every"], values["keep_last"], values["analysis"]
    del values["stages"], values["pressure_tensor"]
    values["boundary"] = None if all(system.periodic) else system.boundary
    values["precision"] = None if settings.precision == "double" else settings.precision
    values["keep_counting"] = settings.keep_counting or None
    if settings.steps is not None and schedule[0].keys.has_ramp:
        values["steps, over which something is ramped"] = settings.steps
    if not source.numbered and settings.type_names is None:
        # An order that was derived. Runs of earlier releases had one of these two, and no entry.
        labels = tuple(label for _, label in sorted(choice.claims.labels.items()))
        stated = [labels] if settings.pair_style else []
        if system.type_names not in (tuple(sorted(system.type_names)), *stated):
            values["type_names"] = system.type_names
    if settings.velocity_units == "angstrom/ps":  # The run's own units, so it changes nothing.
        del values["velocity_units"]
    identity = {key: _entry(key, value) for key, value in values.items() if value is not None}
    if settings.input is not None:
        identity["input"] = source.digest
    if choice.files:
        identity.pop("eam", None)
        identity["potential files"] = " ".join(map(_digest, choice.files))
        identity |= note_folders() if settings.eam or settings.pair_style else {}
    identity |= stages.identity(schedule[settings.steps is not None :])
    return identity | dividers.note(system) | {**choice.identity, "md format": _FORMAT}


def _entry(key: str, value: Any) -> str:
    """An identity has little room. A run that began with a long entry keeps it."""
    text = msgspec.json.encode(value).decode()
    if len(text) <= _ENTRY_CHARS_MAX or text == lockstep.earlier_identity().get(key):
        return text
    return "sha256:" + hashlib.sha256(text.encode()).hexdigest()


def _digest(file: Path) -> str:
    with file.open("rb") as stream:
        return "sha256:" + hashlib.file_digest(stream, "sha256").hexdigest()
