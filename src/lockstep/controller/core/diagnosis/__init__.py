"""Says why a run is slow.

In reading order: summary, delays, bottleneck, grain.
"""
