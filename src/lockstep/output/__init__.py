"""The output folder of a run.

In reading order:

    Writing it                folder, output, table, file_errors
    Files made of parts       joining, parts, whole_files, compressed, ranks_files, recipes,
                              left_step
    Its figures               meter, spending, timeline
    A folder that has a past  histories, versions, aside
    Links out of it           data_link, linked_files
    Kept snapshots            snapshots, inert
    What it lacks             due, pending, losses, whole_check, lacking
    Using it                  verify, movie
"""
