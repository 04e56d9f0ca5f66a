"""Where a program, its inputs and its environment lie is no part of it. Their contents are.

A manifest's digests include places, so two are compared once one has the places of the other.
"""

import os
from collections.abc import Callable, Iterable, Mapping
from pathlib import PurePath

import xxhash
from msgspec import structs

from lockstep.bundle import variables
from lockstep.bundle.manifest import Input, Manifest, meaning_of, other_files


def placed_as(ours: Manifest, theirs: Manifest, read: Callable[[str], bytes]) -> Manifest:
    """`ours`, if its files lay where the others did. It is unchanged if they are not the same."""
    names = _paired(ours.inputs, theirs.inputs)
    if names is None or ours.modules != theirs.modules:
        return ours
    inputs = {
        new: structs.replace(ours.inputs[old], path=theirs.inputs[new].path) for old, new in names
    }
    is_in_place = (ours.entry, ours.module_folders) == (theirs.entry, theirs.module_folders)
    if is_in_place and ours.inputs == inputs:
        return ours
    places = {ours.place_of(name): theirs.place_of(name) for name in ours.modules}
    digests = {new: xxhash.xxh3_128_hexdigest(read(old)) for old, new in places.items()}
    digests |= {each.path: each.xxh3_128 for each in inputs.values() if not each.prepared}
    digests = {place: digests[place] for place in sorted(digests) if place != theirs.entry}
    script = {places[place]: digest for place, digest in ours.script.items()}
    is_alike = ours.placeless_pickle == theirs.placeless_pickle
    pickle = theirs.pickle if is_alike else ours.pickle
    code = bytes.fromhex(pickle) or read(ours.entry)
    is_read_alike = ours.variables.keys() == theirs.variables.keys() and not variables.differing(
        theirs.variables, theirs.other_files, os.environ
    )
    return structs.replace(
        ours,
        entry=theirs.entry,
        module_folders=theirs.module_folders,
        inputs=inputs,
        script=script,
        pickle=pickle,
        meaning=meaning_of(pickle, ours.library_settings),
        other_files=other_files(code, digests | script),
        with_main_part=other_files(code, digests) if script else "",
        variables=theirs.variables if is_read_alike else ours.variables,  # Salted with the places.
    )


def without_places(names: Iterable[str]) -> dict[str, str]:
    """For the name of each input, one that stays as it is when the file moves."""
    names = [*names]
    absolute = sorted(filter(os.path.isabs, names), key=_from_the_end)
    ranked = {name: f"/{rank}/{PurePath(name).name}" for rank, name in enumerate(absolute)}
    return {name: ranked.get(name, name) for name in names}


def _paired(ours: Mapping[str, Input], theirs: Mapping[str, Input]) -> list[tuple[str, str]] | None:
    """The two names of each input, if all have the same contents."""
    if len(ours) != len(theirs):
        return None
    moved = (
        sorted(a.keys() - b.keys(), key=_from_the_end) for a, b in [(ours, theirs), (theirs, ours)]
    )
    pairs = [*zip(*moved, strict=True)]
    if not all(_may_have_moved(*pair) for pair in pairs):
        return None
    pairs += ((name, name) for name in ours.keys() & theirs.keys())
    return pairs if all(ours[a].xxh3_128 == theirs[b].xxh3_128 for a, b in pairs) else None


def _may_have_moved(one: str, other: str) -> bool:
    a, b = PurePath(one), PurePath(other)
    return a.name == b.name and (a.is_absolute() or b.is_absolute())


def _from_the_end(name: str) -> tuple[str, ...]:
    return PurePath(name).parts[::-1]
