"""Ray-traces and measures each snapshot of a system of atoms. See docs/reference/analysis.md."""

from lockstep.apps.analysis.analysis import Analysis
from lockstep.apps.analysis.settings import AnalysisSettings

__all__ = ["Analysis", "AnalysisSettings"]
