# Descriptors in an image of LAMMPS

## The problem

An image holds whatever numbers a style keeps. A loaded stream had its old address and a new descriptor, so a plugin that wrote to the number from `fileno` lost its later steps, or wrote into another file.

## The rule

A stream's descriptor follows from its slot, as its address does: 1,023 downwards for the first 512 slots, and then 1,024 upwards (`image/descriptors.py`). It is a true descriptor, so every call and every library can use it.
Nothing new is stored, and older images load as they are. Whatever is to carry `open` for a library later need only give it a slot.

| Option | Why not |
|---|---|
| Store each number, and `dup2` to it | A low number belongs to a socket or to the arena in the next process. |
| Invented numbers, which hooks translate | Each call that takes a descriptor needs a hook, and a missed one fails in silence. |
| A range far above, such as 16,384 | Many machines have a hard limit of 1,024 or 4,096. |
| **From the usual limit down** | The kernel gives out the lowest free number, so the two meet last. |

A rank of a large gang may have a thousand sockets. So the first 32 numbers are held by a stand-in from before MPI starts, and whenever no stream has them.
A stream that still cannot have its number keeps another. LAMMPS's own code calls `fileno` only in `ftruncate`, `guesspath` and `is_console`, and keeps nothing, so only a script with a plugin is then refused.

An image of 0.9.2 may hold a number of that time, and nothing says which stream it meant. `read`, `write` and their kin therefore refuse a number that is no stream's, and `close` leaves it alone.
`fdopen` is refused too, since its `FILE` would lie outside the image.

## A wrong guess

That the number was all. A loaded stream was placed with `fseek`, after which `ftell` answers from memory. So the next image had a stale place for any reader that passes the stream by, as C++'s `ifstream` does.
