"""Takes the notes that 0.10.0 took before a set-up, which its saved steps refer to."""

from collections.abc import Callable, Collection, Mapping
from types import CodeType
from typing import Any

from lockstep.apps.drivers import set_up
from lockstep.apps.drivers.earlier import edits
from lockstep.apps.drivers.earlier.variables import Variables, as_loaded, own_owners, variables_of


class Earlier:
    def __init__(self, main: Callable[..., Any]) -> None:
        owners = own_owners(function := set_up.function_of(main))
        self._as_loaded = as_loaded(owners)
        self._watch = edits.Watch(function, {n: variables_of(each) for n, each in owners.items()})
        self._names = {each for each in set_up.words_before_loop(main) if isinstance(each, str)}

    def require_no_edit(self, saved: Mapping[str, str], called: Collection[CodeType]) -> None:
        edits.require_same(saved, self._watch.found(self._names, called))

    def variables(self, *given: Any) -> Variables:
        return Variables(*given, as_loaded=self._as_loaded)  # type: ignore[misc]
