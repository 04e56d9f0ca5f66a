"""The batch script with a program that is not exact, and what must hold from job to job."""

import json
from itertools import pairwise

import lockstep as api
from lockstep.client.checkpoint import saved_in
from tests.cluster.rig import lockstep, synthetic
from tests.waiting import eventually


def lines_in(folder):
    path = folder / "results.jsonl"
    return path.read_text().split("\n")[:-1] if path.exists() else []


class Batch:
    def __init__(self, folder, is_exact=False, partitions=6):
        self._is_exact, self._partitions = is_exact, partitions
        self.script, self.program = folder / "job.sbatch", folder / "job.toml"
        self.out, self.data, self.log = folder / "my out", folder / "scratch", folder / "log"
        self.checkpoints = folder / "my out.checkpoints"
        self.script.write_text(lockstep("cluster", "sbatch").stdout)
        self.note_the_end()

    def command(self, steps, *options):
        synthetic(self.program, steps, partitions=self._partitions)
        exact = f"deterministic = {json.dumps(self._is_exact)}\n"
        self.program.write_text(exact + self.program.read_text())
        return [self.script, self.program, self.out, "--data", self.data, *options]

    def lines(self):
        return lines_in(self.out)

    def said(self):
        return self.log.read_text() if self.log.exists() else ""

    def checkpointed(self):
        """The steps of the checkpoints, newest first."""
        return [int(path.name.removeprefix("step-")) for path in saved_in(self.checkpoints)]

    def await_steps_beyond_a_new_checkpoint(self, is_alive):
        def is_there():
            assert is_alive(), self.said()
            newest = max(self.checkpointed(), default=-1)
            return len(self._before) <= newest < len(self.lines()) - 3

        eventually(is_there, 240)

    def note_the_end(self, origin=None):
        """Of a job. The next should go on from the step `origin`, by default the newest."""
        self._before = self.lines()
        self._origin = max(self.checkpointed(), default=-1) if origin is None else origin

    def note_a_kill(self):
        """The next job gets the same disks, so it should compute no step again."""
        self.note_the_end(origin=len(self.lines()) - 1)

    def superseded_lines(self):
        """A kill can also leave a step's files without its line, and those go aside by right."""
        return [line for aside in self.out.glob("superseded/*") for line in lines_in(aside)]

    def check_that_it_went_on(self):
        """Returns the lines that were moved aside."""
        first, lines = self._origin + 1, self.lines()
        assert lines[:first] == self._before[:first]
        if lost := self._before[first:]:
            last = len(self._before) - 1
            [aside] = self.out.glob(f"superseded/*-steps-{first}-{last}")
            assert lines_in(aside) == lost and lines[first] != lost[0]
            assert api.verify(aside).problems == []
            assert f"computed again. The earlier lines and files are now in {aside}" in self.said()
        results = list(map(json.loads, lines))
        assert [each["step"] for each in results] == list(range(len(lines)))
        assert self._is_exact or all(
            after["parent"] == before["state"] for before, after in pairwise(results)
        )
        assert api.verify(self.out).problems == []
        return lost
