"""How a program travels: from a file, a factory or an object, through a zip file, to each node.

In reading order:

    Loading             loading, reloading, imports
    Input files         listing, opened, prepared
    Packing             manifest, bundle, variables, command_line, relocation
    From a script       sending, factory, objects, reach, fingerprint
    Settings that go    library_settings, numerical_settings, earlier_settings
    Those that cannot   hidden_settings, footprint, handed, bytecode, first_values, clashes,
                        libraries, left_behind
    Naming its code     sealing, places, stored
"""
