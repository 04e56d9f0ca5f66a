"""The columns of the arrays of doubles that pass between the tasks of a step."""

# A point is what forces depend on: a position in columns 0 to 2, and a type counted from 0.
TYPE = 3
POINT = 4

# An atom is a point with more columns.
ID = 4
VELOCITY = 5
IMAGE = 8
GROUPS = 11  # A bit for each.
RESTING = 12  # Its coordinates with all their digits, or NaN once they change: see `space`.
ANCHOR = 15  # Where neighbour lists take it to be: see `anchors`.
ATOM = 18

# A force has its components in columns 0 to 2. When tallying, the atom's shares of totals follow.
FORCE = 3
ENERGY = 3
VIRIAL = 4
TALLY = 5
FULL_TALLY = 11  # With the six components of the virial tensor, for each atom's stress.
