"""Compiled functions, and arithmetic whose digits are the same on every processor.

In reading order:

    Compiling     kernel, kernel_cache, store, compiling, simd
    Exact digits  exact_sums, elementary, exact_numpy, noise, grouping
"""
