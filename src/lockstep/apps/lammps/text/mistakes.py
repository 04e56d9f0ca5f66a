"""Sorts LAMMPS's errors by whether other results, or atoms in other places, could avoid them."""

import re

NO_FILE = re.compile("[Cc]annot open|[Ff]ile .* does not exist|no restart file")
WRONG_NAME = re.compile(
    r"Unknown|Unrecognized|Could not find|Invalid (variable|compute|fix) (reference|name|ID)|"
    r"(?i:(fix|compute|variable|group|region|dump)\b.* does not exist)"
)
WRONG_WORDS = re.compile(
    r"Illegal (?!region)[\w/ ]+ command|Expected|Incorrect args|missing argument|syntax|"
    r"Invalid (thermo )?keyword|coeffs are not set|masses are set"
)
"""No result avoids these, unless it is substituted into the line."""
LIKELY = re.compile(
    f"{WRONG_NAME.pattern}|Illegal|Expected|Incorrect|Invalid|Cannot use|[Mm]ust |requires|"
    "not set|missing argument|syntax|"
    "compatible(?! ways)"  # A fix that has skipped samples still holds its lock on the chunks.
)
"""Mostly the script is wrong. But the true box, clock or atoms may pass the same test."""
OFF_PERIOD = re.compile("compatible time")
"""Only another clock avoids this."""
NO_ATOM_ENERGIES = re.compile(r"(?i)(cannot|support).* per[- ]?atom energ")
MAY_LACK_ATOM_ENERGIES = re.compile(r"pair_style (amoeba|hippo)|kspace_style \S*(dipole|spin)")
"""The features for which LAMMPS has that error."""
_BLIND = re.compile(
    r"(\w+_(style|coeff)|(comm|dump|kspace|min|neigh|pair|thermo)_modify|dump|lattice|mass|"
    r"neighbor|restart|special_bonds|thermo|timestep|fix \S+ \S+ (n[pv][eht]|langevin|deform|"
    r"print|\w+force|box/relax|(ave|press|temp|wall)/\S+))(\s|$)"
)


def is_blind(command: str) -> bool:
    """Whether it looks at no atom, and so fails with all of them if it fails with some."""
    has_index = "[" in command  # A fix may have a row for each molecule.
    return bool(_BLIND.match(" ".join(command.split()))) and not has_index


def is_in_the_text(message: str) -> bool:
    return any(each.search(message) for each in (NO_FILE, WRONG_NAME, WRONG_WORDS))
