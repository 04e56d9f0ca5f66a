"""The page of an output folder shows that folder's run, and never parts of two."""

import json
import shutil

import pytest

from lockstep.client.inline import write_inline
from lockstep.dashboard.hub import Hub
from lockstep.dashboard.sources import FolderSource
from lockstep.net.vault_client import Unavailable
from tests.dashboard.test_dashboard_server import get

expect = pytest.importorskip("playwright.sync_api").expect

PROGRAM = """
import numpy as np
import lockstep

@lockstep.task
def measure(n):
    return {{"value": {}, "frame": np.zeros((600, 800, 3), np.uint8)}}

def analyse(step):
    step.publish_all(measure(step.snapshot("n")))

program = lockstep.Program(
    simulate=lambda step: step.save("n", step.number), analyse=analyse, partitions=1, steps=3
)
"""


def fill(out, name, value):
    (path := out.with_name(f"{name}.py")).write_text(PROGRAM.format(value))
    list(write_inline(path, out))


def test_another_runs_results_are_never_given_as_this_ones(tmp_path):
    fill(out := tmp_path / "out", "old", "1")
    source = FolderSource(out)
    [old], results = source.survey().runs, source.results()
    frame = json.loads(results.line(old, 2))["frame"]
    shutil.rmtree(out)
    fill(out, "new", "2")
    with pytest.raises(Unavailable, match="another run"):
        results.line(old, 2)
    with pytest.raises(Unavailable, match="another run"):
        results.file(old, 2, frame)


def test_the_next_run_in_a_folder_inherits_no_plots(tmp_path):
    fill(out := tmp_path / "out", "old", "1")
    hub = Hub(source := FolderSource(out))
    old = hub.track("inline")
    shutil.rmtree(out)
    fill(out, "new", "2")
    hub.status = source.survey()
    assert hub.track("inline") is not old
    assert hub.track("inline").status.record.spec.name == "new"


def test_a_page_gets_no_step_of_another_edition(start_dashboard, tmp_path):
    fill(out := tmp_path / "out", "old", "1")
    url, token = start_dashboard(out)[1].split("#pass=")
    edition = json.loads(get(f"{url}api/runs/inline", token)[1])["edition"]
    assert get(f"{url}api/runs/inline/steps/1?edition={edition}", token)[0] == 200
    assert get(f"{url}api/runs/inline/steps/1?edition=earlier", token)[0] == 409


def test_a_chosen_run_gives_way_to_the_next_and_to_its_failure(page, start_dashboard, tmp_path):
    fill(out := tmp_path / "out", "old", "1")
    page.goto(start_dashboard(out)[1] + "&run=the-one-before")
    expect(page.locator("#name")).to_have_text("old")
    shutil.rmtree(out)
    with pytest.raises(ZeroDivisionError):
        fill(out, "new", "1 // n")
    expect(page.locator("#phase")).to_have_text("failed")
    expect(page.locator("#error")).to_contain_text('new.py", line 7, in measure')
    fill(out, "new", "n")
    expect(page.locator("#phase")).to_have_text("finished")
    assert not (out / "summary.json").exists()


def test_the_summarys_efficiency_and_a_whole_picture_are_shown(page, start_dashboard, tmp_path):
    fill(out := tmp_path / "out", "melt", "n")
    figures = {"efficiency": 0.56, "useful_core_s": 6.0, "core_s": 10.0}
    (out / "summary.json").write_text(json.dumps({"run": "inline", "steps": 3} | figures))
    page.set_viewport_size({"width": 1280, "height": 800})
    page.goto(start_dashboard(out)[1])
    expect(page.locator("#figures")).to_contain_text("56%mean efficiency")
    page.locator(".stack").evaluate("cards => cards.style.height = '1000px'")  # As on a cluster.
    expect(page.locator("#frames img")).to_be_in_viewport(ratio=1)
    assert page.locator(".viewer").bounding_box()["height"] < 700
