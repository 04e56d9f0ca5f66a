"""Analyses an existing LAMMPS dump. Each frame is a step, which is read and not simulated."""

from lockstep.apps.dump.program import build as build
from lockstep.apps.dump.program import build_in_place as build_in_place
from lockstep.apps.dump.program import render as render
