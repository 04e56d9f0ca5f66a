"""Saves all that a driver's next step can reach as one graph, and puts it in place of the set-up's.

The graph is complete without the set-up, which adds only what cannot be saved. In reading order:
own_code, anchors, pickling and unpickling, buffers, streams, places, libraries, variables.
See journal/a-drivers-state.md.
"""
