"""Goes on from a step that 0.10.0 has saved, which knows the set-up's objects by their order."""
