"""Stored pickles name classes and functions as the release that wrote them did."""

import pytest

from lockstep.apps.analysis.materials.survey import MaterialSurvey
from lockstep.apps.lammps import analysing
from lockstep.apps.lammps.driver.interpreter import RunCommand
from lockstep.apps.lammps.spread.plan import PlannedRun
from lockstep.apps.lammps.start.survey import ScriptSurvey
from lockstep.bundle import stored
from lockstep.output import inert

RECORDS = [
    ("lammps.interpreter", "Run", RunCommand),  # Its module has moved as well.
    ("lammps.driver.interpreter", "Run", RunCommand),
    ("lammps.spread.plan", "Run", PlannedRun),
    ("lammps.start.rehearsal", "Survey", ScriptSurvey),
]
OTHERS = [
    ("analysis.materials.survey", "Survey", MaterialSurvey),
    ("lammps.program", "_Analyses", analysing.Analyses),
    ("lammps.program", "_analyse", analysing.declare),
]


def pickle_of(module, name):
    return f"clockstep.apps.{module}\n{name}\n.".encode()


@pytest.mark.parametrize(("module", "name", "present"), RECORDS + OTHERS)
def test_a_former_name_is_found(module, name, present):
    assert stored.loads(pickle_of(module, name)) is present


@pytest.mark.parametrize(("module", "name", "present"), RECORDS)
def test_a_reader_that_runs_no_code_finds_a_renamed_record(module, name, present):
    data = pickle_of(module, name)
    assert inert.read(b"p%d" % len(data), -1, data) is present
