"""The programming model: what a researcher writes, and how it unfolds into graphs.

In reading order:

    What a researcher writes  program, task, step, gang, context, settings, parallel
    From a step to a graph    unfold, builder, loop, look_ahead, urgency, pairing, topology
    From a graph to a result  storing, claims, changed_files, tally, publishing
    Naming code               symbols, pickling, class_copies
    Errors                    tracebacks
"""
