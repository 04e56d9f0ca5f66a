"""What ranks write and print.

In reading order: working_folder, ending, compressed, filters, markers, torn, history, printed.
"""
