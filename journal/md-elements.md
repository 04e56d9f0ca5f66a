# Which element each type is

## The problem

An XYZ file names its atoms, and a potential numbers them. `md` took the order from `pair_coeff` if every type ended in an element's symbol there, and otherwise
sorted the names. `W NULL`, `H Ga4` and a list of EAM files all fell through to the alphabet. Gallium hydride had -78 eV in place of -311, with exit 0.

## Options

| Option | Verdict |
|---|---|
| Always demand `type_names` for named atoms | Safe, but it refuses every documented run file that worked, and a wrong `type_names` still passes. |
| Recognise more spellings, and keep the alphabet as the fallback | The next spelling is wrong in silence again. |
| Collect what each source says of each type, demand that it agrees, and refuse what stays open | Chosen. |

The sources are the input's names and masses, the run file's `type_names` and `masses`, and the potential's labels, masses and ZBL numbers.
A mass names an element within 0.1%: old potentials differ from today's weights by up to 0.06%, and cobalt and nickel are 0.4% apart.
The table of weights is our own, because a run's identity holds its masses, and a library's next revision would stop every resume.

## What failed

The first rule allowed any stated `type_names` to differ from the potential's label, so that germanium could run on silicon's potential.
It let `["He", "W"]` pass against `W NULL`. A stand-in is now allowed only if the potential's element is not the name of a type that the potential treats otherwise.
The first check of masses wanted both swapped types to be known to the potential, and missed the same case in a data file.
