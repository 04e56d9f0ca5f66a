"""A program that an earlier release has packed is computed by the nodes' release."""

import json
import zipfile

import msgspec

import lockstep
from lockstep.bundle.manifest import MANIFEST_NAME
from lockstep.client.packing import Packed, pack
from lockstep.release import release
from lockstep.scratch import OpenFile
from tests.client import growing
from tests.client.test_shared_cluster import running


def test_the_output_names_the_release_that_computed_it(tmp_path):
    packed, old = pack(growing.write(tmp_path / "grow.py", 1)), Packed("grow", OpenFile())
    manifest = msgspec.json.encode(msgspec.structs.replace(packed.manifest, lockstep="0.8.0"))
    with zipfile.ZipFile(packed.file) as source, zipfile.ZipFile(old.file, "w") as target:
        for name in source.namelist():
            target.writestr(name, manifest if name == MANIFEST_NAME else source.read(name))
    with running(tmp_path / "state", 2):
        (run := lockstep.connect().submit(old)).wait()
        run.fetch(tmp_path / "out")
    made = json.loads((tmp_path / "out/run.json").read_text())
    assert made["computed_by"] == [{"from_step": 0, "lockstep": release()}]
    assert made["versions"][0]["manifest"]["lockstep"] == "0.8.0"
