"""Prints the stress-strain curve of tension.toml as CSV: python stress_strain.py OUTPUT_FOLDER"""

import json
import sys
from pathlib import Path

GPA = 1e4  # In bars.

print("strain,stress_gpa,hcp_atoms")
for line in Path(sys.argv[1], "results.jsonl").read_text().splitlines():
    step = json.loads(line)
    if step["stage"] == "pull":
        stress = -step["pressure_tensor"]["xx"] / GPA
        print(f"{step['strain']['x']:.4f},{stress:.4f},{step['structures']['hcp']}")
