"""Finds what stored pickles name: blocks and programs of earlier releases."""

_MOVES = {
    ("apps.md.analysis", "apps.analysis"): (
        "again analysis cells custom dump halo quantities selection settings surroundings view"
    ),
    ("apps.md.analysis", "apps.analysis.measures"): (
        "centrosymmetry clusters displacement far_pairs mechanics nearest pairs shells structure"
    ),
    ("apps.md.analysis.render", "apps.analysis.render"): (
        "camera colours fragments frame legend png shading tracer"
    ),
    ("apps.md", "apps.atoms"): ("box periodic_table snapshot units"),
    ("apps.md", "apps.md.config"): (
        "conditions elements first_shell potentials settings split_check stages"
    ),
    ("apps.md", "apps.md.integrate"): (
        "couplings dynamics groups integrator minimizer opening pacing thermo"
    ),
    ("apps.md", "apps.kernels"): (
        "elementary exact_numpy exact_sums grouping kernel kernel_cache noise simd"
    ),
    ("apps.md.inputs", "apps.atoms.formats"): (
        "bins branch configuration conversion data dump frame kept lines shuffle source table "
        "text xyz"
    ),
    ("apps.md.inputs", "apps.md.forces"): ("eam_files"),
    ("apps.md.inputs", "apps.md.config"): ("lattice"),
    ("apps.lammps", "apps.lammps.driver"): (
        "columns edits failures interpreter outputs past ramps replay single_columns stepping "
        "upgrade"
    ),
    ("apps.lammps", "apps.lammps.start"): "inputs rehearsal",
    ("apps.lammps", "apps.lammps.system"): (
        "atoms changes final_state jumps newcomers per_atom renumbering sample whole_state"
    ),
    ("apps.lammps", "apps.lammps.text"): (
        "commands file_names mistakes result_dependence script shell sizes"
    ),
    ("client", "output"): (
        "aside data_link file_errors folder histories inert linked_files meter movie output "
        "snapshots spending table timeline verify versions"
    ),
    ("model", "bundle"): "bundle imports listing loading manifest opened prepared",
}
_NOW = {
    f"lockstep.{old}.{name}": f"lockstep.{new}.{name}"
    for (old, new), names in _MOVES.items()
    for name in names.split()
}
_RENAMED = {
    "analysis.materials.survey:Survey": "analysis.materials.survey:MaterialSurvey",
    "lammps.driver.interpreter:Run": "lammps.driver.interpreter:RunCommand",
    "lammps.program:_Analyses": "lammps.analysing:Analyses",
    "lammps.program:_analyse": "lammps.analysing:declare",
    "lammps.spread.plan:Run": "lammps.spread.plan:PlannedRun",
    "lammps.start.rehearsal:Survey": "lammps.start.survey:ScriptSurvey",
    "lammps.start.survey:Survey": "lammps.start.survey:ScriptSurvey",
}
"""Classes and functions of the apps, as they were called after the moves above."""
_APPS = "lockstep.apps."
_CALLED = {_APPS + old: _APPS + new for old, new in _RENAMED.items()}


def present_names(module: str, name: str) -> tuple[str, str]:
    """Of a module, and of a class or function in it."""
    whole = f"{_NOW.get(module, module)}:{name}"
    module, _, name = _CALLED.get(whole, whole).partition(":")
    return module, name
