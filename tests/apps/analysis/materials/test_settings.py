"""What cannot be measured is refused while the program loads."""

import os
import subprocess
import sys

import pytest

from lockstep import ProgramError
from lockstep.apps.analysis import Analysis, AnalysisSettings
from lockstep.apps.analysis.materials import library
from tests.apps.analysis.scenes import program_of, system_of


@pytest.mark.parametrize(
    ("table", "cause"),
    [
        ({"colour": "grain"}, "needs grains = true"),
        ({"hide": {"template": "fcc"}}, "needs templates = true"),
        ({"strain": True, "colour": "strains"}, r"only strains\[1\] to strains\[6\]"),
        ({"reference": 3}, "reference needs strain or vacancies"),
        ({"probe_radius": 2}, "probe_radius needs surface"),
        ({"surface": True, "probe_radius": 200}, "probe_radius can be"),
        ({"line_radius": 1}, "line_radius needs dislocations"),
        ({"dislocations": "sc"}, "dislocations"),
        ({"partial_rdf": True, "rdf_bins": 0}, "partial_rdf needs rdf_bins"),
        ({"strain": True, "strain_distance": 7}, "shortest side"),
    ],
)
def test_a_setting_that_cannot_be_honoured_is_refused(table, cause):
    with pytest.raises(ProgramError, match=cause):
        program_of(system_of(12), [], **table)


@pytest.mark.parametrize("change", [{"strain": False}, {"vacancies": True}, {"reference": 9}])
def test_the_reference_cannot_be_steered(change):
    with pytest.raises(ProgramError, match="cannot be steered"):
        Analysis(system_of(12), AnalysisSettings(strain=True)).steered(change)


def test_a_plane_has_no_grains():
    with pytest.raises(ProgramError, match="grains needs three dimensions"):
        program_of(system_of(12, dimensions=2), [], grains=True)


def test_loading_the_library_keeps_the_locale():
    code = (
        f"import locale, {library.__name__} as library; library.load(); "
        "assert locale.setlocale(locale.LC_TIME) == 'C'"
    )
    subprocess.run([sys.executable, "-c", code], env=os.environ | {"LC_ALL": "C.UTF-8"}, check=True)


def test_a_missing_extra_is_named(monkeypatch):
    monkeypatch.setitem(sys.modules, "ovito.data", None)
    library.load.cache_clear()
    with pytest.raises(ProgramError, match=r"extra \[ovito\]"):
        program_of(system_of(12), [], dislocations="fcc")
