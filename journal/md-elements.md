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

## The rules in full

Potentials, `masses` and lists in `[lj]` refer to types by number. A lattice or a data file has such numbers. An XYZ file, or a dump
without a `type` column, has only names, and `md` numbers them by the first of these that applies:

1. The order of `type_names`. If the file's names are numbers, it names the types of those numbers.
2. What the run file shows of each type's element: the names that end a `pair_coeff` line (`Ga4` and `Si(D)` count as Ga and Si),
   ZBL's atomic numbers, the masses in the potential's files, and `masses`. If one type is left open, as by `NULL`, it gets the name that is left.
3. The alphabet, if nothing in the run file depends on the order, or if the names are not elements, such as `A` and `B`. Names that are all numbers are in the order of those.

Otherwise the run is refused, and asks for `type_names`. These inputs are refused too:

| The input | What to do |
|---|---|
| It shows real elements, by their names or masses, and the run file has no potential. | Choose a potential, or set `units = "lj"` for the default Lennard-Jones. |
| Two types have each other's names or masses, compared with the potential or `type_names`. Masses count even if they are rounded. A united atom's, such as 14.027 for CH2, counts as its own element's. | Put the potential's elements in the order of the types. |
| It numbers its types, and `type_names` adds one with the name or the mass of one of them. | List the elements that the input lacks last. |
| It names an element that the potential is not for. | To let one element stand in for another, state `type_names`, and `masses` if the potential has its own. |
