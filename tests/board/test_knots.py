"""A stall gives memory only to the partitions that wait for each other and for no other."""

from hypothesis import given
from hypothesis import strategies as st

from lockstep.protocol.knots import Waits, held_in_knots

SOME = st.lists(st.integers(0, 6), max_size=2, unique=True)


@given(st.lists(st.tuples(st.integers(0, 6), SOME, SOME), max_size=8), SOME)
def test_a_partition_is_in_a_knot_if_all_that_it_waits_for_wait_for_it(graphs, held):
    waits = {(reader, giver) for reader, awaited, _ in graphs for giver in awaited}
    waits |= {(giver, reader) for reader, _, unread in graphs for giver in unread if giver in held}
    for _ in range(3):
        waits |= {(a, d) for a, b in waits for c, d in waits if b == c}
    in_knots = [
        one
        for one in sorted(held)
        if (one, one) in waits and all((b, a) in waits for a, b in waits if a == one)
    ]
    assert held_in_knots([Waits(graphs, []), Waits([], held)]) == in_knots
