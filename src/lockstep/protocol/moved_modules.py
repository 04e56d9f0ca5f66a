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
    ("apps.analysis.materials.survey", "Survey"): "MaterialSurvey",
    ("apps.lammps.driver.interpreter", "Run"): "RunCommand",
    ("apps.lammps.spread.plan", "Run"): "PlannedRun",
    ("apps.lammps.start.rehearsal", "Survey"): "ScriptSurvey",
    ("apps.lammps.start.survey", "Survey"): "ScriptSurvey",
}
"""By their present modules."""
_CALLED = {(f"lockstep.{module}", old): new for (module, old), new in _RENAMED.items()}


def present_names(module: str, name: str) -> tuple[str, str]:
    """Of a module, and of a class or function in it."""
    module = _NOW.get(module, module)
    return module, _CALLED.get((module, name), name)
