"""What ranks write and print. In reading order:

That a step's bytes are in its files: jobs, timers, streams, descriptors, audit, compressed,
closed_look, mending, writes.
The working folder: working_folder, tree, building, stand_ins, replayed, versions, watch, carried,
afresh, holding, luggage, earlier_releases.
"""
