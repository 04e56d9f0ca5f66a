"""A LAMMPS whose whole memory can be saved, and loaded again in any process on any machine.

Its code and its heap lie at fixed addresses, so every pointer in a saved image stays valid.
"""

from lockstep.apps.lammps.image.carried import has_avx2
from lockstep.apps.lammps.image.files import LAB, LEFT_BEHIND, SHORTAGES, Piece
from lockstep.apps.lammps.image.installed import plugin_names as installed_plugins
from lockstep.apps.lammps.image.instance import (
    EXITED,
    Image,
    Instance,
    build_id,
    fits,
    gist,
    has_mpi,
    join,
    prepare,
    session,
)
from lockstep.apps.lammps.image.places import ascii_name, local_name, plain_name
from lockstep.apps.lammps.image.running import Span

__all__ = [
    "EXITED",
    "LAB",
    "LEFT_BEHIND",
    "SHORTAGES",
    "Image",
    "Instance",
    "Piece",
    "Span",
    "ascii_name",
    "build_id",
    "fits",
    "gist",
    "has_avx2",
    "has_mpi",
    "installed_plugins",
    "join",
    "local_name",
    "plain_name",
    "prepare",
    "session",
]
