"""The built-in measurements. No result depends on how the atoms are partitioned."""
