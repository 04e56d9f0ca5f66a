"""The programming model: what a researcher writes, and how it unfolds into graphs.

In reading order:

    What a researcher writes  program, task, step, context, settings
    From a step to a graph    unfold, builder, loop, look_ahead
    From a graph to a result  tally, publishing
    From a file to a bundle   loading, imports, pickling, manifest, bundle
    A class in every process  own_classes, class_copies, program_classes, script_copies
    Errors                    tracebacks
"""
