"""A line means what it means to LAMMPS, whatever its quotes, comments, variables and rows."""

import random

import pytest

import lockstep
from benchmarks.lammps import differential
from lockstep.apps.lammps import build
from lockstep.apps.lammps.driver import columns
from lockstep.apps.lammps.spread import translator, trial
from lockstep.bundle import parameters
from tests.apps.lammps import comparing
from tests.apps.lammps.styles import NVE

pytest.importorskip("lammps")

LEFT, RIGHT, APOSTROPHE, HARD_SPACE, MINUS = "\u201c", "\u201d", "\u2019", "\u00a0", "\u2212"
VARIABLES = """variable a index "cu#1"
variable b index '$d'
variable c index "it's"
variable d index plain
variable e equal 1+step
variable two index "title 'x # y'"
"""
BARE = ("x", "$a", "${b}", "$c$c", "$d", "$e", "$(step+1:%.1f)", "&\n", "&  \n", f"{MINUS}1")
QUOTED = (*BARE, " ", "  ", "\t", "#", " # ", HARD_SPACE, "& x")


def text(draw):
    kinds = [
        ("", "", BARE),
        ('"', '"', (*QUOTED, "'$a #'")),
        ("'", "'", (*QUOTED, '"$e "')),
        ('"""', '"""', (*QUOTED, "\n", " \n\n", " &\n", "&\n\n", '"$d" ', "'$e'")),
        (LEFT, RIGHT, (*BARE, " ")),
        (APOSTROPHE, APOSTROPHE, (*BARE, " ")),
    ]
    left, right, parts = draw.choice(kinds)
    return f"{left}x{''.join(draw.choices(parts, k=draw.randrange(6)))}{right}"


def command(draw, number):
    file = f"f{number}{draw.choice(('', '$a', '${b}', '$c'))}.txt"
    condition = draw.choice(("$b==plain", "$d==$d", '"$e > 0"', f"{LEFT}$e > 9{RIGHT}"))
    words = draw.choice(
        [
            ["print", text(draw), "file", file],
            ["fix", f"p{number}", "all", "print", "5", text(draw), "file", file, "${two}"],
            ["if", condition, "then", f'"print $b file {file}"', "else", f"'print $a file {file}'"],
        ]
    )
    gaps = draw.choices((" ", "\t", " &\n", " &\n  ", HARD_SPACE), k=len(words) - 1)
    end = draw.choice(("", " ", "# it's $z", ' # "', "\r", " # &\nprint $z"))
    return "".join(word + gap for word, gap in zip(words, [*gaps, end], strict=True))


def files_of(folder, script, **keys):
    program = comparing.load(folder, script, **keys)
    return differential.joined([*lockstep.run_inline(program)]), program


@pytest.mark.parametrize("seed", range(4))
def test_random_lines_read_as_in_lammps(seed, tmp_path):
    draw = random.Random(seed)
    lines = "\n".join(command(draw, number) for number in range(150))
    found, _ = files_of(tmp_path, f"{NVE}; {VARIABLES}{lines}; run 15", ranks=1)
    expected = differential.unbroken(tmp_path / "in.test")
    assert len(expected.files) > 150 and differential.differences(expected, found) == []


def test_a_value_that_is_not_ascii_is_not_garbled(tmp_path):
    (tmp_path / "names.txt").write_text("Müller\n", "utf-8")
    found, _ = files_of(tmp_path, f"{NVE}; variable n file names.txt; print $n file $n.txt; run 1")
    assert found.files["Müller.txt"].decode() == "Müller\n"


def test_md_substitutes_nothing_within_inner_quotes(tmp_path, monkeypatch):
    monkeypatch.setattr(translator, "ATOMS_MIN", 0)
    said = "\"$(step) '$(temp)'\""
    script = f"{NVE}; neigh_modify delay 0; fix p all print 5 {said} file a.txt; run 10"
    program = comparing.load(tmp_path, f"{script}; print {said} file b.txt")
    assert "md does its timesteps" in program.description
    assert comparing.differences(tmp_path, program) == []


@pytest.mark.parametrize("least_atoms", [0, 10**6])
@pytest.mark.parametrize("heading", ["time", "clusters", "run_ended", "Temp", "vacancies"])
def test_a_renamed_column_replaces_no_other_value(heading, least_atoms, tmp_path, monkeypatch):
    monkeypatch.setattr(translator, "ATOMS_MIN", least_atoms)
    script = f"{NVE}; neigh_modify delay 0; variable own equal 77; thermo_style custom temp v_own"
    program = comparing.load(tmp_path, f"{script}; thermo_modify colname v_own {heading}; run 20")
    _, last = lockstep.run_inline(program)
    holders = [name for name, value in last.items() if value == 77]
    assert holders == [heading if heading == "vacancies" else "v_own"] and "Temp" in last


@pytest.mark.parametrize("name", ["temp", "t", "heat"])
def test_a_sweep_cannot_set_a_word_that_is_no_variable(name, tmp_path, monkeypatch):
    comparing.load(tmp_path, f"{NVE}; fix heat all nvt temp 1 1 1; print a file t.txt; run 1")
    monkeypatch.setattr(parameters, "given", {name: 2})
    with pytest.raises(lockstep.ProgramError, match=f"sets {name}, which the script never names"):
        next(lockstep.run_inline(tmp_path / "in.test"))


def test_md_knows_every_name_that_a_column_cannot_have(tmp_path):
    comparing.load(tmp_path, f"{NVE}; replicate 2 2 2; thermo_style custom step; run 1")
    analysis = dict.fromkeys(("strain", "vacancies", "structures"), True)
    analysis |= {"partial_rdf": True, "dump_every": 1, "colour": "energy", "width": 16}
    table = {"input": str(tmp_path / "in.test"), "analysis": analysis}
    [result] = lockstep.run_inline(build(table))
    names = result.keys() - {"Step", "log.lammps"} - columns._TAKEN
    assert [name for name in names if not trial._OF_THE_ANALYSIS.fullmatch(name)] == []
