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
from lockstep.apps.atoms.formats import kept, read_configuration
from lockstep.apps.atoms.formats.source import Source
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.atoms.units import UNITS
from lockstep.apps.kernels import compiling
from lockstep.apps.md import remedies, upgrade
from lockstep.apps.md.config import elements, first_shell, potentials, stages
from lockstep.apps.md.config.lattice import Lattice
from lockstep.apps.md.config.settings import Settings
from lockstep.apps.md.config.stages import Stage
from lockstep.apps.md.domains.decomposition import choose_grid, divide
from lockstep.apps.md.forces import Potential
from lockstep.apps.md.forces.pair_style.commands import note_folders
from lockstep.apps.md.integrate import groups, thermo
from lockstep.apps.md.observer import Observer
from lockstep.apps.md.resident import program as resident
from lockstep.apps.md.resident.rounds import Rounds
from lockstep.apps.md.resident.simulation import Job
from lockstep.apps.md.resident.staging import Staging as ResidentStaging
from lockstep.apps.md.timestep import accidents, layout
from lockstep.apps.md.timestep.staging import Staging
from lockstep.apps.md.timestep.start import Start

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
        boundary=source.boundary,
        clearance=source.clearance,
    )
    time = source.timestep * system.dt if source.time is None else source.time
    schedule = stages.schedule(settings.all_stages, system, source.groups, source.timestep, time)
    temperature, first = settings.initial_temperature, schedule[0]
    if temperature is None and first.keys.thermostats and not source.has_velocities:
        temperature = first.temperature(first.keys.thermostats[0], first.first_timestep)
    gap, header = first_shell.measure(system, source), kept.header_of(system, source)
    arrays = observer.arrays if observer else ()
    analysis = Analysis(system, with_gap(settings.analysis, system, gap), arrays=arrays)

    has_starts = settings.analysis.msd or "displacement" in analysis.needs
    analyses = observer is None or observer.analyses
    needs_virials = observer and observer.needs_virials(analysis.needs)
    if needs_virials or snapshot.VIRIALS in analysis.needs:
        choice.potential.tally_stresses()
    choice.potential.counts_dense = bool(observer and observer.counts_dense)
    stagings = _stagings(settings, system, source, choice.potential, schedule)
    for staging in stagings if observer and observer.survives else ():
        staging.simulation.survive_blow_ups()

    def clock(stage: Stage, step: int) -> tuple[int, float]:
        timestep = stage.timestep(step)
        return observer.clock(step) if observer else (timestep, stage.time(timestep))

    @lockstep.task
    def dated(number: int, found: Any, accident: accidents.Accident | None) -> Any:
        stage = schedule[stages.place_of(schedule, number)]
        timestep, time = clock(stage, number)
        if accident and accident.reached is not None:
            undone = stage.timestep(number) - accident.reached
            timestep, time = timestep - undone, time - undone * stage.dt
        return kept.dated(header, system, timestep, time, found)

    def simulate(step: lockstep.SimulationStep) -> None:
        staging = stagings[step.when(lambda number: stages.place_of(schedule, number))]
        pauses = step.when(observer.pauses) if observer else ()
        changed = observer.change(step, system, staging.stage) if observer else {}
        piece, seen = staging.declare(step, pauses, changed)
        if observer:
            observer.save(step, system, staging.stage, seen)
            piece |= observer.failure(step, system, seen, piece)
            piece |= observer.per_atom(step, system, staging.stage, piece)
        accident = piece.pop(accidents.BLOCK, None)
        if snapshot.STARTS in step.names and (settings.keep_every or step.when(lambda n: n == 0)):
            piece[snapshot.STARTS] = step.previous(snapshot.STARTS)
        for name, block in piece.items():
            step.save(name, block)
        if step.partition == 0:
            step.save(kept.HEADER, dated(step.counter, piece.get(snapshot.BOX), accident))

    def analyse(step: lockstep.AnalysisStep) -> None:
        stage = schedule[stages.place_of(schedule, step.number)]
        timestep, piece = stage.timestep(step.number), {n: step.snapshot(n) for n in step.names}
        if not observer:
            step.publish_all(thermo.declare(step, system, stage, timestep, piece))
        if not observer or observer.declare(step, system, stage, piece):
            found, (shown, time) = box.saved(step, system), clock(stage, step.number)
            time += found.ahead
            analysis.declare_in(step, found.enclosing(system), shown, time)

    def warm_up() -> None:
        compiling.warm_up(*[analysis.warm_up] * analyses, *(each.warm_up for each in stagings))

    description = _describe(system, source, choice.description, stagings[0].domains, schedule)
    if settings.keep_counting and has_starts and source.starts_at is None:
        description += (
            "\nThe snapshot does not say where its atoms began, so msd and displacement count from "
            f"timestep {source.timestep:,}"
        )
    more_bytes = 4 * bool(schedule[-1].groups) + 32 * bool(has_starts and settings.keep_every)
    more_bytes += 48 * (choice.potential.tally_width > layout.TALLY)
    program = lockstep.Program(
        start=Start(system, source, temperature, settings.seed, stagings[0], has_starts).declare,
        simulate=simulate,
        analyse=analyse,
        partitions=system.grid.size,
        steps=sum(stage.steps for stage in schedule),
        keep_every=settings.keep_every,
        keep_last=settings.keep_last,
        readout=_READOUT[units],
        remedies=remedies.FOR_MD,
        neighbours=system.grid,
        warm_up=warm_up,
        identity=_identity(settings, system, source, choice, schedule) | first_shell.note(gap),
        description="\n".join([description, *upgrade.notes(schedule, choice.corrected)]),
        snapshot_bytes=system.atoms * (snapshot.BYTES_PER_ATOM + more_bytes),
    )
    if observer or not resident.is_wanted():
        return program
    rounds = Rounds(choice.potential, system)
    plans: list[ResidentStaging] = []
    for each in stagings:
        earlier = plans[-1] if plans else None
        plans.append(ResidentStaging(system, each.stage, settings.seed, each._reports, earlier))
    paced = dataclasses.replace(system, timesteps_per_step=2)  # Lists outlast a step.
    hottest = max(temperature or 0.0, first.keys.hottest)
    skin = divide(paced, choice.potential, settings, first.dt, hottest).skin
    start = (settings.seed, temperature, has_starts, bool(settings.keep_every))
    job = Job(system, source, choice.potential, rounds, plans, skin, *start)
    return dataclasses.replace(
        program,
        start=lockstep.Program.start,
        simulate=resident.gang_for(job, ranks_for(system)),
        warm_up=lambda: compiling.warm_up(analysis.warm_up, lambda: resident.load(job)),
    )


def ranks_for(system: System) -> int:
    return max(system.atoms // 250, 1)


def _stagings(
    settings: Settings, system: System, source: Source, potential: Potential, schedule: list[Stage]
) -> list[Staging]:
    """What a stage does and publishes never depends on later ones."""
    stagings: list[Staging] = []
    whole, known = divide(system, potential, settings), source.groups
    hottest = settings.initial_temperature or 0.0
    for stage in schedule:
        groups.check(stage, known, len(system.masses))
        paced = dataclasses.replace(system, timesteps_per_step=stage.timesteps_per_step)
        hottest = max(hottest, stage.keys.hottest)
        division = divide(paced, potential, settings, stage.dt, hottest)
        division = dataclasses.replace(division, count=whole.count)
        reports = settings.pressure_tensor or not all(system.periodic) or bool(stage.groups)
        reports |= stage.number > 1 or settings.steps is None
        earlier, known = stagings[-1] if stagings else None, stage.groups
        with lockstep.naming(f"stage {stage.number}"):
            stagings.append(Staging(stage, division, potential, settings.seed, reports, earlier))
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
    system: System, source: Source, potential: str, domains: int, schedule: list[Stage]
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
    grid, domains = " x ".join(map(str, system.grid.shape)), domains * system.grid.size
    lines.append(f"Grid: {grid} partitions, {domains:,} {'domains' if domains > 1 else 'domain'}")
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
    del values["steps"], values["keep_every"], values["keep_last"], values["analysis"]
    del values["stages"], values["pressure_tensor"]
    values["boundary"] = None if all(system.periodic) else system.boundary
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
    return identity | {**choice.identity, "md format": _FORMAT}


def _entry(key: str, value: Any) -> str:
    """An identity has little room. A run that began with a long entry keeps it."""
    text = msgspec.json.encode(value).decode()
    if len(text) <= _ENTRY_CHARS_MAX or text == lockstep.earlier_identity().get(key):
        return text
    return "sha256:" + hashlib.sha256(text.encode()).hexdigest()


def _digest(file: Path) -> str:
    with file.open("rb") as stream:
        return "sha256:" + hashlib.file_digest(stream, "sha256").hexdigest()
