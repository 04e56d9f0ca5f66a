"""The measurements of crystals, their defects and their surfaces.

In reading order:

    Which of them run           survey
    What they work on           tiles, library
    With OVITO on each tile     templates, grains, rotations, surface, dislocations, stitching
    Against a reference         reference, bearings, witnesses, following, strain, sites
"""
