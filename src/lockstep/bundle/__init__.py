"""How a program travels: from a file, a factory or an object, through a zip file, to each node.

In reading order:

    Loading             loading, reloading, imports
    Input files         listing, opened, prepared
    Packing             manifest, bundle, variables
    From a script       sending, factory, objects, reach, fingerprint
    Libraries' settings library_state, library_settings
    Naming its code     sealing, places, stored
"""
