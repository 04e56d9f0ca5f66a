"""In a real browser: the page shows the run that was asked for, as it really is."""

import re
import subprocess
import sys
from pathlib import Path

import psutil
import pytest
from msgspec import structs

from benchmarks.sharing.lab import running_lab
from lockstep.client.inline import write_inline
from lockstep.protocol.record import Phase, Totals
from tests.dashboard import crowded
from tests.dashboard.test_dashboard_server import get
from tests.waiting import eventually

expect = pytest.importorskip("playwright.sync_api").expect

PAINTER = Path(__file__).with_name("painter.py")
UNEVEN = """
import numpy as np
import lockstep

@lockstep.task
def measure(n):
    values = {"energy": np.nan if n == 333 or n > 700 else np.sin(n / 50), "lost": np.nan}
    if n % 10 == 9:
        frame = np.full((8, 10 + n // 10, 3), 200, np.uint8)
        values |= {"pressure": n, "frame": frame, "profile": [1, 2, np.nan, 4, 3]}
    return values

def simulate(step):
    step.save("n", step.number)

def analyse(step):
    step.publish_all(measure(step.snapshot("n")))

program = lockstep.Program(simulate=simulate, analyse=analyse, partitions=1, steps=805)
"""


def changed(status, **fields):
    return structs.replace(status, record=structs.replace(status.record, **fields))


def test_plots_show_nan_and_what_comes_every_tenth_step(page, start_dashboard, tmp_path):
    (tmp_path / "uneven.py").write_text(UNEVEN)
    list(write_inline(tmp_path / "uneven.py", tmp_path / "out"))
    page.goto(start_dashboard(tmp_path / "out")[1])
    captions = ["energyNaN in 105 stepsNaN", "lostNaN in 805 stepsNaN", "pressure799 (step 799)"]
    expect(page.locator("#plots figcaption")).to_have_text([*captions, "profileat step 799"])
    energy, lost, pressure, profile = page.locator("#plots .chart").all()
    for chart, marks, lines in ((energy, 2, 2), (pressure, 0, 1), (profile, 1, 2)):
        expect(chart.locator(".null")).to_have_count(marks)
        assert chart.locator(".line").get_attribute("d").count("M") == lines
    assert pressure.locator(".line").get_attribute("d").count("L") == 79
    assert lost.locator(".null").count() == 1 and not lost.locator(".line").count()
    expect(page.locator("#step")).to_have_text("step 804, image of 799")
    page.locator("#slider").fill("123")
    expect(page.locator("#step")).to_have_text("step 123, image of 119")
    expect(page.locator("#frames img")).to_have_js_property("naturalWidth", 21)


def test_a_long_run_that_fails_stays_and_no_other_stands_in(page):
    source = crowded.Crowded(10)

    def finished(n):
        ends = {"phase": Phase.FINISHED, "submitted_at": n, "totals": Totals(n, wall_s=1)}
        return changed(source.status, id=f"short-{n}", user="bob", **ends)

    source.others = [finished(n) for n in range(1, 41)]
    with crowded.serving(source) as (url, own_pass):
        page.goto(f"{url}/#pass={own_pass}")
        expect(page.locator("#phase")).to_have_text("running")
        ends = {"phase": Phase.FAILED, "error": "it broke", "totals": Totals(0.5, wall_s=99)}
        source.status = changed(source.status, **ends)
        expect(page.locator("#error")).to_have_text("it broke")
        expect(page.locator("#queue tr").first).to_contain_text("failed")
        source.others += [finished(n) for n in range(100, 140)]
        expect(page.locator("#older")).to_have_text("50 older runs")
        expect(page.locator("#queue tr.chosen")).to_contain_text("failed")

        page.locator("#find").fill("BOB short-7")
        expect(page.locator("#queue tr")).to_have_attribute("data-run", "short-7")
        page.locator("#find").fill("")

        page.locator("#queue tr", has_text="bob").first.click()
        expect(page.locator("#phase")).to_have_text("finished")
        page.go_back()
        expect(page.locator("#phase")).to_have_text("failed")

        page.goto(f"{url}/#pass={own_pass}&run=short-1")
        expect(page.locator("#about")).to_contain_text("short-1 ")
        page.goto(f"{url}/#run=mis/typed")
        expect(page.locator("#unknown")).to_contain_text("There is no run “mis/typed”")
        expect(page.locator("#run")).to_be_hidden()


def test_the_folder_of_a_submitted_run_and_a_dead_node(page, start_dashboard, tmp_path):
    path, out = tmp_path / "long.py", tmp_path / "out"
    path.write_text(PAINTER.read_text().replace("steps=30", "steps=100_000"))
    with running_lab(3, 1) as lab:
        options = ["--out", out, "--cluster", lab.access_file("ada")]
        command = [sys.executable, "-m", "lockstep", "submit", path, *options]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as follower:
            try:
                run = lab.admin.run(follower.stdout.readline().strip())
                eventually((out / "results.jsonl").exists)
                link = start_dashboard(out)[1]
                page.goto(link)
                expect(page.locator("#phase")).to_have_text("running")
                expect(page.locator("#uses")).to_contain_text(re.compile(r"\d%simulation"))
            finally:
                run.cancel()
        expect(page.locator("#phase")).to_have_text("cancelled")
        run.resume()
        expect(page.locator("#phase")).to_have_text("running")
        run.cancel()

        before, pids = lab.admin.status(), lab.local.pids()
        frozen = [psutil.Process(pids[name]) for name in ("node-002", before.leader)]
        try:
            for process in frozen:
                process.suspend()
            status = eventually(lab.admin.status, holds=lambda now: now.leader != before.leader)
            expect(page.locator("#cluster")).to_contain_text(f"{status.leader} leads")
            expect(page.locator("#cluster")).to_contain_text("2 of 3 nodes up")
            expect(page.locator("#unwell")).to_have_text(
                re.compile("^node-002 is silent(; [^;]* slow)?$")
            )
            url, _, own_pass = link.partition("/#pass=")
            line = 'lockstep_node_up{machine="stand-in-002",node="node-002"} 0.0'
            assert line in get(f"{url}/metrics", own_pass)[1]
        finally:
            for process in frozen:
                process.resume()
    expect(page.locator("#reason")).to_contain_text("as of the last fetch")
    expect(page.locator("#trouble")).to_contain_text("may be old")
    (out / "summary.json").unlink()
    expect(page.locator("#phase")).to_have_text("unknown")
