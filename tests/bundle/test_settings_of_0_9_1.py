"""A run that 0.9.1 stored keeps the settings that it captured, and is still recognised."""

import json

import pytest

from tests.bundle.test_same_program_everywhere import on_a_node, python

JAX = """
import os
class Config:
    jax_enable_x64 = "JAX_ENABLE_X64" in os.environ
    def update(self, name, value): self.jax_enable_x64 = value
config, _options = Config(), {"a": {"b": 1}}
"""
SCRIPT = """
import json, math, zipfile, msgspec, jax, numpy as np, lockstep, first, second
from lockstep.bundle.manifest import meaning_of
from lockstep.client.packing import pack
__per_process__ = ["jax"]
def look():
    own = [first.AT_IMPORT, second.AT_IMPORT, jax.config.jax_enable_x64, jax._options["a"]["b"]]
    return [str(np.ones(1) / 3), math.tau, *own]
analyse = lambda step: step.publish("x", look())
{setting}
packed = pack(lockstep.Program(simulate=id, analyse=analyse, partitions=1, steps=1))
zipfile.ZipFile(packed.file).extractall("node")
settings = {stored!r}
meaning = meaning_of(packed.manifest.pickle, settings)
old = msgspec.structs.replace(
    packed.manifest, library_settings=settings, meaning=meaning, pickle="", placeless_pickle="",
    imports=[],
)
open("node/manifest.json", "wb").write(msgspec.json.encode(old))
print(json.dumps(packed.is_same_program("", old)))
"""
OPTIONS = '["numpy._core.arrayprint", "format_options", ""'
DEFAULTS = {
    "edgeitems": "3",
    "threshold": "1000",
    "floatmode": "'maxprec'",
    "suppress": "False",
    "linewidth": "75",
    "nanstr": "'nan'",
    "infstr": "'inf'",
    "sign": "'-'",
    "formatter": "None",
    "legacy": "9223372036854775807",
    "override_repr": "None",
}
FOUND = {
    OPTIONS + "]": "{}",
    **{f'{OPTIONS}, "{key}"]': text for key, text in (DEFAULTS | {"precision": "2"}).items()},
    '["math", "tau"]': "6",
    '["jax", "_options", "a", "b"]': "5",
}
SETTINGS = ["np.set_printoptions(precision=2)", "math.tau = 6", "jax._options['a']['b'] = 5"]


@pytest.fixture
def is_recognised(tmp_path, monkeypatch):
    (installed := tmp_path / "site-packages").mkdir()
    (installed / "jax.py").write_text(JAX)
    monkeypatch.setenv("PYTHONPATH", str(installed), prepend=":")
    for name in "first", "second":
        (tmp_path / f"{name}.py").write_text("import jax\nAT_IMPORT = jax.config.jax_enable_x64")

    def run(stored, *settings):
        script = SCRIPT.format(stored=stored, setting="\n".join(settings))
        return json.loads(python(tmp_path, "-c", script))

    return run


def test_what_it_found_is_set_again(is_recognised, tmp_path):
    assert is_recognised({"*": FOUND, "mpmath": 99}, *SETTINGS) is False  # It has no mpmath.
    assert is_recognised({"*": FOUND}, *SETTINGS)
    assert on_a_node(tmp_path / "node")["x"] == ["[0.33]", 6, False, False, False, 5]


@pytest.mark.parametrize(
    "settings",
    [
        *(SETTINGS[:at] + SETTINGS[at + 1 :] for at in range(len(SETTINGS))),
        [*SETTINGS, "np.set_printoptions(suppress=True)"],
        [*SETTINGS, "math.e = 3"],
    ],
)
def test_a_script_with_other_settings_is_another_version(is_recognised, settings):
    assert not is_recognised({"*": FOUND}, *settings)


@pytest.mark.parametrize(("stored", "first"), [(True, True), (["first"], False)])
def test_each_module_has_the_precision_that_it_had(is_recognised, tmp_path, stored, first):
    assert not is_recognised({"jax": stored, "mpmath": 99})
    assert on_a_node(tmp_path / "node")["x"][2:5] == [first, True, True]
