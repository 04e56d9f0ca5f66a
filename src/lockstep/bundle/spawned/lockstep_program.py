from lockstep.bundle import spawned

spawned.load()
