"""What ranks write and print.

In reading order: jobs, timers, streams, descriptors, audit, compressed, mending, working_folder,
history, lengths, carried, luggage.
"""
