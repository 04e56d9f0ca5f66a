# A driver's state is one graph

**Problem.** An independent test of 0.10.0 found 18 ways in which one stop changed a driver's trajectory or files, mostly with exit 0. A quench ended at 880 K in place of 160 K.
They had one cause. A resume repeated the set-up, and then fitted saved values into its objects by guesses: by the order in which a pickler or the garbage collector met them, by a list of classes that could be refilled, and by a list of instructions that counted as an edit. Whatever a list lacked began afresh in silence.

**The rule.** The saved step has all that the next step can reach, as one graph that is complete without the set-up. The set-up adds only what cannot be saved, which is named by its path, and is declared or checked.

## Options

| Option | Verdict |
|---|---|
| Lengthen the lists | Each of the 18 needed another entry, and the next input another. |
| An image of the process | No edit, no new release, and no socket or child survives. Not built. |
| Restore by value only | The graph is right. But a `with` statement, a compiled calculator and a logger still hold the set-up's objects. Not built. |
| **By value, into the object at the same path** | Chosen. A wrong or missing match costs only an identity with unsaved holders, and never a value. |

A path is the shortest chain of names from a variable, such as `windows[3]._calc`. The resume follows the saved chain, so a new alias changes nothing. The set-up's object is used if it would be pickled from the same arguments. That one test covers plain objects, slots, deques, partials and random generators.
Cells are objects of the graph. A frame does not show its own, so each is given a mark and found by `gc.get_referrers`. Buffers are saved by their memory, and views as an offset into it.
A global variable is saved if the run has set it, or if code that the pickler has met names it. Saving all would fail a driver for an analysis function's database.
The graph is also pickled once before the first step, so a refusal costs no timestep. Some objects pickle and cannot be opened, so a forked process opens each save that has a new class.

The paths of the working folder, the program and the scratch folder are saved as marks. Any other absolute path comes back as it was, unless this node lacks it and the new set-up has put another in that variable, as with `mkdtemp`.

## Calculators

They are saved attribute by attribute, and those that fail a trial are *handles*. Most handles are made by the first calculation, so the set-up has none. A resume therefore repeats the last calculation while the set-up's files and folder are still there, compares the forces, and only then replaces the other attributes.
For a subclass of the user's, that is the calculation of the library's class. Comparing the subclass's own refused metadynamics, whose last hill comes after the last calculation.
A model of PyTorch or the like is left out for its size, unless the driver reaches its tensors, as an optimiser does. That must be saved as a fact: after a resume the tensors are copies, and the first try then took the model for unshared.
A command that the loop sends to `calc.lmp` may act only later, so no comparison shows it. Such a use is refused before the first step.

Making each handle afresh in every step was proposed, and would make a resume exact. It was rejected, since every run would then differ from plain ASE, and a self-consistent field would lose its warm start in each step. So a change below 0.01 eV/Å is still published, and not refused: otherwise no such run could survive a node.

## Edits

| Test for an edit | Verdict |
|---|---|
| The first value differs | An unseeded generator or the time of day then refuses every extension. |
| The lines differ | `HOT, LENGTH = 600, 3` is one line, with one name that may change. |
| **Both** | Chosen. The lines are the statements at the top of the files that the variable depends on. |

The first try counted the driver's own body among those lines wherever it was named, so an edit of the loop "edited" an unseeded generator.
A script's functions come as a pickle, without lines. There any other first value counts as an edit once the bundle has changed.
A function that a step has made gets the present code of its name. Among several lambdas it is found by its digest, or by its place if all others are unchanged. Otherwise the edit is refused.

## Files

The gang gives each start the working folder of the last saved step. The set-up runs in one that looks like the program's own, and the saved files then replace what it has made.
Elsewhere nothing has a copy. So whatever the repeated set-up is about to remove or truncate first gets a hard link, far up the user's tree, where `rmtree` does not reach. Moving the set-up's folders aside was rejected: the first run of a sweep makes the folder that all use. Its `mkdir` is made to succeed instead.
A file that was born after the last save does not come back, but goes to `.NAME.unsaved`. A file that another program holds open at a place of its own is not put back. The first try counted a pool's workers among those, which had only inherited the driver's files.

## Atoms

Ids were matched by distance whenever the number of atoms changed. An entry in `atoms.arrays` would be exact, but shows in every file that the driver writes. So ASE's methods that add, remove, select and copy atoms do the same to ids beside them. Distance is left for atoms that are built anew.

## What stays

- A set's order depends on the history of its table. Writing that table through `ctypes` could crash the process, so each save lays a set out as a restore would.
- Settings of libraries other than those in `libraries.py` are not seen.
- Before the first save nothing records what the run has done outside its working folder.
- A step that 0.10.0 has saved is opened by that release's rules, in `earlier/`, once.

## Cost

The rank's CPU time, on a host with a load of about 100. Old and new ran in turn, three times each.

| | 0.10.0 | Now |
|---|---|---|
| A step without timesteps, 32 atoms under EMT | 15 to 22 ms | 19 to 32 ms |
| The same of LAMMPS, 32,000 atoms, now with a restart file | 33 to 38 ms | 36 to 54 ms |
| 100 timesteps of those 32 atoms | 356 to 450 ms | 500 to 576 ms |
| The fastest of 300 single timesteps, with both running at once | 2.48 to 2.50 ms | 2.61 to 2.72 ms |

The third row did not repeat. Timed beside a fixed loop, which takes the host's load out, a timestep took 3.42 to 3.47 of that loop before, and 3.39 to 3.58 now. A quiet host has not measured it.

On a quieter host, the save of those 32,000 atoms took 22 to 24 ms in 0.10.0 and 50 to 52 now. The restart file is 18 of that: a copy of the heap, LAMMPS's writing, and the heap put back. The rest is spread over searches of modules, open files and garbage, of about 3 ms each.
Looking at the first words of a page before all of it gave 46 and 49 ms, which is within the noise. We stopped there, since 100 timesteps of those atoms take seconds.
