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
# If it gives a grade, it has some invariants. The shares are those of `Shares`.
CONSTANT, IS_SHIFTED, CORE, CORE_LIMIT, CORE_WIDTH, FACTOR, OWN_SHARE, OTHER_SHARE = range(8)
INVARIANTS, EMBEDDINGS = range(8, 10)

# Whole numbers for each type. An atom's values lie in one array: `ONES` ones, the other sums over
# bonds, the nodes' targets, room for the results and a network, and then the energy's fall with
# each. The first three say where the sums and the targets end, and where the falls begin.
SUMS, VALUES, FALLS = range(3)
FORWARD, BACKWARD, LAST_BLOCK = range(3, 6)  # The bounds of its blocks of nodes.
RESULTS, LAST_RESULT = range(6, 8)  # Those of its nodes that add up to the densities.
INPUTS, NEURONS, NETWORK, SPAN = range(8, 12)  # Its network's sizes, and first weight.

BLOCK = 4
"""So many nodes are added up at once, which hides the time that each addition takes."""

TILE = 8
"""A network's matrices lie in strips of so many rows."""

ONES = 8
"""An atom's values begin with so many ones, lest each addition to their slope wait for the last."""
