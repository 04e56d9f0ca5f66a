"""What ranks write and print.

In reading order: jobs, streams, descriptors, audit, compressed, torn, working_folder, history.
"""
