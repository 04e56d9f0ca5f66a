"""Compiled functions, and arithmetic whose digits are the same on every processor.

In reading order:

    Compiling     kernel, kernel_cache, simd
    Exact digits  exact_sums, elementary, exact_numpy, noise, grouping
"""

from lockstep.apps.kernels import kernel_cache

kernel_cache.ensure_writable()
