"""The manual's pages, their fenced examples, and the files that those take for granted."""

import itertools
import re
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).parents[2]
PAGES = [ROOT / "README.md", *sorted((ROOT / "docs").rglob("*.md"))]

_SLEEPER = """app = "synthetic"
mode = "sleep"
steps = {}
partitions = 2
sim = {{ cost = 0.01 }}
analysis = {{ cost = 0.01 }}
"""
_ATOMS = "".join(
    f"{number} 1 {1.2 * x} {1.2 * y} {1.2 * z}\n"
    for number, (x, y, z) in enumerate(itertools.product(range(5), repeat=3), 1)
)
_BOX = "".join(f"0 6 {axis}lo {axis}hi\n" for axis in "xyz")
GIVEN = {
    "melt.toml": _SLEEPER.format(3),
    "longer.toml": _SLEEPER.format(5),
    "profile.txt": "0.1\n0.2\n",
    "start.data": f"A cube\n\n125 atoms\n1 atom types\n{_BOX}\nAtoms\n\n{_ATOMS}",
    "in.melt": """units lj
lattice fcc 0.8442
region box block 0 4 0 4 0 4
create_box 1 box
create_atoms 1 box
mass 1 1.0
velocity all create ${T} 1
pair_style lj/cut 2.5
pair_coeff 1 1 1.0 1.0
fix 1 all nve
run 100
""",
}
GIVEN["in.tensile"] = (
    GIVEN["in.melt"].replace("${T}", "1").replace("run", "fix 2 all deform 1 x erate 0.1\nrun")
)


@dataclass(frozen=True)
class Example:
    language: str
    text: str
    line: int

    @property
    def file(self):
        """The name under which the reader is to save it, if its first line gives one."""
        named = re.match(r"# (\w+\.\w+)\n", self.text)
        return named and named[1]


def examples_of(page):
    text = page.read_text()
    return [
        Example(fence[1], fence[2], text.count("\n", 0, fence.start()) + 1)
        for fence in re.finditer(r"^```(\w*)\n(.*?)^```$", text, re.M | re.S)
    ]
