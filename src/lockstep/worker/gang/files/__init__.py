"""What ranks write and print.

In reading order: streams, descriptors, audit, compressed, torn, working_folder, history, ending.
"""
