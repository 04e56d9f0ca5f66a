"""`lockstep.run`: a run on a local cluster, which goes on while the caller reads its results."""

import atexit
import json
import os
import sys
import threading
import traceback
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any, Self

from lockstep.client.collect import Progress
from lockstep.client.packing import Captured, Source, capture, with_arguments
from lockstep.cluster.local.run import Options, past_parameters, run_in, run_local
from lockstep.errors import LockstepError, whole_number
from lockstep.output import folder
from lockstep.output.steering import read as read_steering
from lockstep.protocol import not_finite
from lockstep.protocol.policy import Policy

Place = str | os.PathLike[str]


def run(
    program: Source,
    *,
    out: Place,
    nodes: int | None = None,
    cores: int | None = None,
    policy: str = "auto",
    virtual_cores: bool = False,
    slow: Mapping[int, float] | None = None,
    data: Place | None = None,
    ledger: str | None = None,
    trace: bool = False,
    accept_changed_inputs: bool = False,
    steering: Place | None = None,
    **arguments: Any,
) -> "LocalRun":
    """Does what `lockstep run` does, and returns as soon as the run is under way.

    Other keywords go to `program`, if that is a factory.
    """
    options = Options(
        nodes=None if nodes is None else whole_number("nodes", nodes),
        cores=None if cores is None else whole_number("cores", cores),
        policy=Policy.parse(policy),
        virtual=virtual_cores,
        slow=slow or {},
        data=None if data is None else Path(data).absolute(),
        ledger=ledger,
        trace=trace,
        accept_changed_inputs=accept_changed_inputs,
        steering=read_steering(steering),
    )
    return LocalRun(with_arguments(program, arguments, run), Path(out).absolute(), options)


def analyse(
    past: Place,
    file: Place,
    *,
    out: Place,
    replica: int | None = None,
    nodes: int | None = None,
    cores: int | None = None,
    virtual_cores: bool = False,
) -> "LocalRun":
    """Does what `lockstep analyse` does, and returns as soon as that is under way."""
    replica = None if replica is None else whole_number("replica", replica)
    options = Options(
        nodes=None if nodes is None else whole_number("nodes", nodes),
        cores=None if cores is None else whole_number("cores", cores),
        virtual=virtual_cores,
        parameters=past_parameters(Path(past), Path(file), Path(out), replica),
    )
    return LocalRun(file, Path(out).absolute(), options)


class LocalRun:
    """Iterating yields every step's values from step 0, with files as bytes.

    They are read from the output folder, so a slow reader never holds the run back. The run
    stops early on `stop`, at the end of a `with` block, and when the script dies of an exception.
    """

    def __init__(self, program: Source, out: Path, options: Options) -> None:
        self.out = out
        self._stop = threading.Event()
        self._changed = threading.Condition()
        self._written: int | None = None
        self._ended = False
        self._summary: dict[str, Any] = {}
        self._error: BaseException | None = None
        source = capture(program)
        threading.Thread(target=self._work, args=(source, options), name="lockstep").start()
        self._await_more_than(-1)
        if self._written is None:
            self.wait()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    def __iter__(self) -> Iterator[dict[str, Any]]:
        step = offset = 0
        while step < (written := self._await_more_than(step)):
            with (self.out / folder.RESULTS).open("rb") as lines:
                lines.seek(offset)
                for number in range(step, written):
                    if folder.step_of(line := lines.readline()) != number:
                        raise LockstepError(f"{self.out} lacks step {number}: see {folder.GAPS}")
                    values = not_finite.restored(json.loads(line))
                    yield {name: self._value(number, each) for name, each in values.items()}
                step, offset = written, lines.tell()
        self.wait()

    def wait(self) -> dict[str, Any]:
        """Returns the summary. Raises `RunFailed` if the run failed."""
        self._await_more_than(sys.maxsize)
        if self._error:
            atexit.unregister(self._print_error)
            raise self._error
        return self._summary

    def steer(self, settings: Mapping[str, Any], from_step: int | None = None) -> int:
        """See `Run.steer`."""
        return run_in(self.out).steer(settings, from_step)

    def stop(self) -> None:
        """Like Ctrl-C: what is saved is kept, and the same call resumes."""
        self._stop.set()
        with self._changed:
            self._changed.wait_for(lambda: self._ended)

    def _await_more_than(self, steps: int) -> int:
        """Returns how many steps the folder has, which is no more only if the run has ended."""
        try:
            with self._changed:
                self._changed.wait_for(
                    lambda: self._ended or (self._written is not None and self._written > steps)
                )
                return int(self._summary.get("steps", self._written or 0))
        except KeyboardInterrupt:
            self.stop()
            raise

    def _value(self, step: int, value: Any) -> Any:
        if isinstance(value, str) and folder.FILE_NAME.fullmatch(value):
            seal, path = folder.line_of(self.out, step, folder.SEALS), self.out / value
            if seal and value in json.loads(seal)["files"] and path.is_file():
                return path.read_bytes()
        return value

    def _print_error(self) -> None:
        print(f"The run in {self.out} has failed:", file=sys.stderr)
        traceback.print_exception(self._error)

    def _observe(self, progress: Progress) -> None:
        if not threading.main_thread().is_alive() and hasattr(sys, "last_value"):
            self._stop.set()
        with self._changed:
            self._written = progress.written
            self._changed.notify_all()

    def _work(self, program: Captured, options: Options) -> None:
        try:
            self._summary = run_local(program, self.out, options, self._observe, _print, self._stop)
        except BaseException as error:
            self._error = error
            if not threading.main_thread().is_alive():
                raise  # Nobody is left to ask, so Python prints it.
            atexit.register(self._print_error)
        finally:
            with self._changed:
                self._ended = True
                self._changed.notify_all()


def _print(node: str, line: str) -> None:
    print(f"{node}: {line}", file=sys.stderr)
