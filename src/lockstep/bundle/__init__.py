"""How a program travels: from a file or an object, through a zip file, to each node.

In reading order:

    Loading             loading, reloading, imports
    Input files         listing, opened, prepared
    Packing             manifest, bundle
    Checking an object  module_values, module_digests, assignments, fresh_import, dry_run,
                        variables, library_settings
    Its classes         own_classes, program_classes, script_copies
"""
