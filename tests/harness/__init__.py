"""How the suite runs. See docs/internals/tests.md.

In reading order:

    Before the tests  compile_kernels
    Which runs when   durations, batches
    Where each runs   scheduling
    Failures          early_news
"""
