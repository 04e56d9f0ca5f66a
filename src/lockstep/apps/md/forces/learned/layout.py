"""The places in the kernel's tables, and in what it keeps for each bond."""

from lockstep.apps.md.forces.vectorised import lanes

# For each bond, after what `lanes.begin` keeps: 2 t and the first term, each with its slope, and
# the same for an inner basis. Then the repulsion's slope, and the mixed radial functions.
TWICE, INNER_TWICE = lanes.KEPT, lanes.KEPT + 4
CORE_SLOPE, MIXED = INNER_TWICE + 4, INNER_TWICE + 5

# Numbers for each type and kind of bond: a `Bond`, its repulsion's reach, and a family's constant.
FAMILY, TERMS, CUTOFF, PARAMETER, FADE, INNER, INNER_WIDTH, HEIGHT, RATE, REACH, END = range(11)
PER_CUTOFF, CUBIC, QUARTIC, LIFT = range(11, 15)  # The last three are of `zbl.switching`.
SCREENING = 15
BOND = SCREENING + 8

# Whole numbers for the same: their code's address, first sum and first weight for mixing.
CODE, FIRST_SUM, FIRST_WEIGHT = range(3)

# Numbers for each type. Four follow for each density: a factor, a power and two constants.
# If it gives a grade, it has some invariants.
CONSTANT, IS_SHIFTED, CORE, CORE_LIMIT, CORE_WIDTH, FACTOR, INVARIANTS, EMBEDDINGS = range(8)

# Whole numbers for each type: how many sums and values it has, and where its nodes of each kind
# begin. The first two kinds are linear: they mix sums, and take slopes back to those.
SUMS, VALUES, MIXING, UNMIXING, STORED, RESULTS, LAST = range(7)
INPUTS, NEURONS, NETWORK, SPAN = range(7, 11)  # Its network's sizes, and first weight.

TILE = 8
"""A network's matrices lie in strips of so many rows."""

ONES = 8
"""An atom's values begin with so many ones, lest each addition to their slope wait for the last."""
