"""Sorts LAMMPS's errors by whether other results, or atoms in other places, could avoid them."""

import re

NO_FILE = re.compile("Cannot open|[Ff]ile .* does not exist|no restart file")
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
