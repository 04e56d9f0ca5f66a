"""Runs a program in the calling process, task by task, for debuggers and tests."""

import contextlib
import functools
import os
import sys
import threading
from collections import deque
from collections.abc import Generator, Iterator
from pathlib import Path
from typing import Any

import threadpoolctl
from msgspec import structs

from lockstep.board import Job, WorkerHandle
from lockstep.board import pack as pack_graph
from lockstep.bundle import leftovers, loading, opened, reloading, sealing, seeds, spawned
from lockstep.bundle.factory import Factory
from lockstep.bundle.imports import Imports
from lockstep.client import rank_count, seeded
from lockstep.client.packing import Source, factory_of, run_name, with_arguments
from lockstep.client.steering import tables_from
from lockstep.errors import Ended, LockstepError, ProgramError, RunFailed
from lockstep.linux.cpus import memory_bytes
from lockstep.model import context, symbols, tracebacks
from lockstep.model.gang import Gang
from lockstep.model.pairing import check_pairing
from lockstep.model.program import Program
from lockstep.node.boards import shared_board
from lockstep.node.core.scheduling.partition_graph import Flow, Part, waits_on
from lockstep.output import doubts, joining, pending, program_files, snapshots
from lockstep.output import steering as steering_file
from lockstep.output.folder import INLINE_RUN, SUMMARY, Provenance, Release, values_of
from lockstep.output.meter import SUMMARY_FORMAT
from lockstep.output.output import Output
from lockstep.protocol.bulk import Manifest
from lockstep.protocol.doubts import spoilt
from lockstep.protocol.graph import FORM_BYTES, START, Blob, Side, split_written
from lockstep.protocol.knots import held_in_knots
from lockstep.protocol.record import Key, Kind, Phase, steps_if_ended_by
from lockstep.protocol.result import (
    Result,
    asks_to_end,
    asks_to_keep,
    failure_in,
    hash_of,
    pack,
    unpack,
)
from lockstep.protocol.steering import Steering, in_force, keep_every
from lockstep.release import release
from lockstep.worker import execute
from lockstep.worker.values import Heap

Pieces = dict[int, dict[str, Blob]]

_turns: dict[int, threading.RLock] = {}  # By process, since a fork may copy one that is held.


def run_inline(program: Source, **arguments: Any) -> Iterator[dict[str, Any]]:
    """Yields each step's published values, with a file's bytes in place of its path.

    Breakpoints work, and a task's exception reaches the caller. Nothing is saved.
    A file, or a factory with its `arguments`, runs in a child process with a worker's hash seed.
    A `Program` runs in this one.
    """
    if callable(source := with_arguments(program, arguments, run_inline)):
        source, in_child = factory_of(source), sys.gettrace() is None
    else:
        in_child = not isinstance(source, Program) and seeded.is_needed()
        source = Path(source) if in_child else source
    compute = functools.partial(inline_results, with_files=True)
    results = seeded.results(compute, source) if in_child else _in_turn(compute(source))
    with contextlib.closing(results):
        yield from map(values_of, results)


def _in_turn(results: Generator[Result, None, None]) -> Generator[Result, None, None]:
    """A step unfolds and runs in global variables, so threads make one step at a time."""
    with contextlib.closing(results):
        while True:
            with _turns.setdefault(os.getpid(), threading.RLock()):
                result = next(results, None)
            if result is None:
                return
            yield result


def write_inline(path: Path, out: Path, steering: Steering = ()) -> Iterator[Result]:
    """Also puts the results in an output folder, which cannot be resumed."""
    with Output(out) as output, contextlib.ExitStack() as stack:
        if output.last:
            raise LockstepError(f"{out} holds results already: choose another output folder")
        if output.provenance and output.provenance.run != INLINE_RUN:
            raise LockstepError(
                f"{out} belongs to run {output.provenance.run}, which may have saved steps to "
                "go on from: choose another output folder, or leave out --out"
            )
        with opened.watching() as read:
            program = loading.load(path)
        output.move_aside(0)  # Files that an earlier run left without their lines.
        identity = {str(name): str(value) for name, value in program.identity.items()}
        output.claim(
            Provenance(
                run=INLINE_RUN,
                name=run_name(path),
                partitions=program.partitions,
                steps=program.steps,
                identity=identity,
                computed_by=(Release(0, release()),),
                steering=steering,
            )
        )
        _keep_sources(path, out)
        doubts.inherit(out, doubts.inherited({*read, *loading.inputs().values()}))
        stack.enter_context(_noting_failure(output))
        stack.callback(pending.Presence(out).close)
        program.check()
        runner = _Runner(program, True, steering)
        if steering_file.has_more(out, steering):
            steering_file.set_aside(out)
        steering_file.write(out, steering)

        def keep(result: Result) -> None:
            with snapshots.writing(out, result.step, program.partitions) as writer:
                runner.write_pieces(result.step, writer)
                writer.finish(result.snapshot, run_name(path), identity)

        unkept = deque[Result](maxlen=program.keep_on_request)
        for result in runner.results():
            unkept.append(result)
            while unkept and asks_to_keep(result.line):
                keep(unkept.popleft())
            is_last = program.keep_last and result.step == program.steps - 1
            every = keep_every(steering, result.step, program.keep_every)
            if is_last or (every and result.step % every == 0):
                keep(result)
            output.join(result, runner.fill)
            output.append([(result, hash_of(pack(result)))])
            yield result
        if output.provenance and output.next_step < program.steps:
            if program.keep_last:
                keep(result)
            output.claim(structs.replace(output.provenance, steps=output.next_step))
    doubts.require_none(out)


def _keep_sources(path: Path, out: Path) -> None:
    """Of the program that has just been loaded."""
    entry, imports = loading.place_of(path), Imports()
    if entry.suffix == ".py":
        imports.add_file(entry.name, entry)
    inputs = {
        str(loading.place_of_input(entry.parent, n, p)): p for n, p in loading.inputs().items()
    }
    chosen = program_files.small({name: each.stat().st_size for name, each in inputs.items()})
    paths = {str(entry.parent / name): each for name, each in imports.files.items()}
    paths |= {name: inputs[name] for name in chosen} | {str(entry): entry}
    files = program_files.placed(
        {name: each.read_bytes() for name, each in paths.items()}, str(entry)
    )
    if program_files.is_due(out, bundle := os.urandom(16).hex()):
        program_files.write(out, bundle, files, ())


@contextlib.contextmanager
def _noting_failure(output: Output) -> Iterator[None]:
    """An inline run has no figures, so it gets a summary only to tell of its error."""
    (output.path / SUMMARY).unlink(missing_ok=True)
    try:
        yield
    except (Exception, SystemExit) as error:
        summary = {"format": SUMMARY_FORMAT, "run": INLINE_RUN, "steps": output.next_step}
        summary |= {"phase": Phase.FAILED, "error": tracebacks.describe(error)}
        with contextlib.suppress(LockstepError, OSError):  # The folder itself may be the error.
            output.write_json(SUMMARY, summary)
        raise


def inline_results(
    source: Program | Factory | str | os.PathLike[str],
    steering: Steering = (),
    with_files: bool = False,
) -> Generator[Result, None, None]:
    """The same results that a cluster would publish, or else `with_files` in place of names."""
    if isinstance(source, Program):
        source.check()
        yield from _Runner(source, False, steering).results(with_files)
        return
    path = Path(loading.PICKLE_NAME if isinstance(source, Factory) else source)
    with opened.watching() as read:
        program = source.load() if isinstance(source, Factory) else loading.load(path)
    error = spoilt(doubts.inherited({*read, *loading.inputs().values()}))
    program.check()
    spawned.allow(path)
    results = _Runner(program, True, steering).results(with_files)
    path, origin = path.resolve(), loading.origin
    with contextlib.closing(results):
        for result in results:
            with reloading.set_aside(path, origin.folder):
                yield result  # The caller may run another file before it asks for the next.
            loading.origin = origin
    if error:
        raise RunFailed(error)


class _Runner(context.Context):
    def __init__(self, program: Program, is_loaded: bool, steering: Steering = ()) -> None:
        """A program that `is_loaded` as on a node also names its code as there."""
        self._program, self._is_loaded, self._symbols = program, is_loaded, symbols.Table()
        program.require_steerable(tables_from(steering, 0))
        self._steering, self._steps = steering, program.steps
        self._board = shared_board(rank_count.inline(program) or 1)
        self._board.limit(memory_bytes())
        self._seat = WorkerHandle(self._board.seat(0))
        self._heap = Heap(self._board.source)
        self._tasks = execute.Runner(self._heap)
        self._result: Blob | None = None
        self._written: Pieces = {}
        self._latest = deque[tuple[int, Pieces]](maxlen=program.keep_on_request or 1)
        self.empty = self._heap.empty  # type: ignore[method-assign]

    def results(self, with_files: bool = False) -> Generator[Result, None, None]:
        with contextlib.closing(self._snapshots()) as simulated:
            for result in self._results(simulated):
                yield joining.in_memory(result, self.fill) if with_files else result

    def fill(self, files: joining.Joining) -> str:
        """With the written copies of the last result."""
        for partition in [*files.lacking]:
            key = Key("", files.step, Kind.WRITTEN, partition, 0)
            files.add(*self._copy_of(key, self._written[partition]))
        return ""

    def _is_last(self, step: int) -> bool:
        return step == self._steps - 1

    def _snapshots(self) -> Generator[Pieces, None, None]:
        if isinstance(gang := self._program.simulate, Gang):
            from lockstep.client import inline_gang, inline_rank  # They load a library.

            count = rank_count.inline(self._program)
            if gang.ranks_max and count == 1 and not gang.mpi:
                yield from inline_rank.snapshots(
                    self._program, self._board, self._seat, self._is_last
                )
            else:
                yield from inline_gang.snapshots(self._program, self._board, self._is_last)
            return
        pieces: Pieces = {partition: {} for partition in range(self._program.partitions)}
        pieces = self._step(Side.SIMULATION, START, pieces, {})
        for step in range(self._program.steps):
            yield (pieces := self._step(Side.SIMULATION, step, pieces, {}))

    def _results(self, simulated: Iterator[Pieces]) -> Iterator[Result]:
        carries: Pieces = {partition: {} for partition in range(self._program.partitions)}
        watch: Any = contextlib.nullcontext if self._is_loaded else leftovers.Watch(self._program)
        # One thread, as in a worker: the digits of a threaded sum depend on the count.
        with threadpoolctl.threadpool_limits(1), watch(True):
            if not self._is_loaded:
                seeds.forget()
            with seeds.noting():
                self._program.warm_up()
            if self._is_loaded:
                self._symbols = sealing.table_of(self._program)
        libraries = threadpoolctl.ThreadpoolController()
        for step in range(self._program.steps):
            if step == self._steps:
                return
            with libraries.limit(limits=1), watch():
                try:
                    self._latest.append((step, pieces := next(simulated)))
                except Ended:
                    if step == 0:
                        raise
                    return
                self._written = {}
                for partition, kept in self._step(Side.ANALYSIS, step, pieces, carries).items():
                    carries[partition], written = split_written(kept)
                    self._written[partition] = written or {}
            assert self._result is not None
            yield (result := unpack(self._heap.read(self._result)))
            if failure := failure_in(result.line):
                raise ProgramError(failure)
            if asks_to_end(result.line):
                self._steps = min(self._steps, steps_if_ended_by(step))

    def write_pieces(self, step: int, writer: snapshots.Writer) -> None:
        """Of a step that the last result could ask to keep."""
        for partition, blobs in sorted(dict(self._latest)[step].items()):
            writer.add(*self._copy_of(Key("", step, Kind.KEPT, partition, 0), blobs))

    def _copy_of(self, key: Key, blobs: dict[str, Blob]) -> tuple[Manifest, Iterator[bytes]]:
        raw = (Blob(FORM_BYTES, -1, blob.offset, blob.nbytes) for blob in blobs.values())
        return Manifest.of(key, blobs), (self._heap.read(each) for each in raw if each.nbytes)

    def _step(self, side: Side, step: int, pieces: Pieces, carries: Pieces) -> Pieces:
        outer, symbols.table = symbols.table, self._symbols
        try:
            return self._compute(side, step, pieces, carries)
        finally:
            symbols.table = outer

    def _compute(self, side: Side, step: int, pieces: Pieces, carries: Pieces) -> Pieces:
        flow = Flow(self._board, side, step, "", len(pieces), lambda partition: "")
        steering = in_force(self._steering, step)
        graphs = {
            partition: execute.unfold_piece(
                self._heap, self._program, side, step, partition, piece, 1, steering
            )
            for partition, piece in sorted(pieces.items())
        }
        check_pairing(graphs)
        for partition, graph in graphs.items():
            part = Part(flow, partition, pack_graph(graph), pieces[partition])
            part.post(sys.maxsize)
            part.release_digest()
        for partition, blobs in carries.items():
            flow.parts[partition].carry(blobs)
        ready: list[Job] = []
        kept: Pieces = {}
        while True:
            jobs, _, ended = self._board.collect() or ([], [], [])
            ready += jobs
            for part in ended:
                kept[part.partition], result = part.close() or ({}, None)
                self._result = result or self._result
            if ready:
                if not (job := ready.pop()).hold():
                    job.finish(self._run(job))
            elif held := self._board.held():
                waits = waits_on(self._board, flow.parts.values())
                self._board.widen(held, held_in_knots([waits]))
            else:
                break
        if self._board.broken:
            raise ProgramError(f"the program cannot go on: {self._board.fault}")
        if flow.parts:
            raise ProgramError("the program cannot go on:\n" + "\n".join(flow.waits()))
        self._board.close_through(side, step)
        return kept

    def _run(self, job: Job) -> list[Blob]:
        flow = job.part.flow
        outer, context.current = context.current, self
        try:
            blobs = self._tasks.call(self._seat, job.call())[0].blobs()
        except (Exception, SystemExit) as error:
            where = f"{flow.side} step {flow.step}, partition {job.part.partition}"
            error.add_note(f"in task {job.name} of {where}")
            raise
        finally:
            context.current = outer
        self._board.claim(0, blobs)
        return blobs
