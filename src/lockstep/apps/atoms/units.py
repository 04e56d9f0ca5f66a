"""LAMMPS's unit systems, with its values of the constants."""

from typing import NamedTuple


class Units(NamedTuple):
    boltzmann: float
    kinetic: float
    """Mass times velocity squared, in energy units."""
    pressure: float
    """Energy per volume, in pressure units."""
    dt: float
    spacing: float
    """How far apart atoms usually are in a solid."""


UNITS = {
    "lj": Units(boltzmann=1.0, kinetic=1.0, pressure=1.0, dt=0.005, spacing=1.05),
    "metal": Units(
        boltzmann=8.617343e-5, kinetic=1.0364269e-4, pressure=1.6021765e6, dt=0.001, spacing=2.5
    ),
}

KINETIC = {
    **dict.fromkeys(("si", "cgs", "micro", "nano"), 1.0),
    **{name: each.kinetic for name, each in UNITS.items()},
    "real": 48.88821291 * 48.88821291,
    "electron": 1.06657236,
}
"""`kinetic` in all of LAMMPS's systems, which the analysis of a script may meet."""

ANGSTROM = {"metal": 1.0, "real": 1.0, "electron": 1 / 0.52917721}
ANGSTROM |= {"nano": 0.1, "micro": 1e-4, "cgs": 1e-8, "si": 1e-10}
"""In each system's unit of length."""
