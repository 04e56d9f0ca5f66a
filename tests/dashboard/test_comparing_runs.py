"""In a real browser: runs lie over each other, and every number can be read off."""

import re

import pytest

from benchmarks.sharing.lab import running_lab
from lockstep import LockstepError
from tests.dashboard.test_plots_and_images import PROGRAM, heights, plot, publish

expect = pytest.importorskip("playwright.sync_api").expect


def point_at_the_end(figure):
    box = (chart := figure.locator(".chart")).bounding_box()
    chart.hover(position={"x": box["width"] - 2, "y": 30})


def test_dictionaries_and_vectors_get_a_plot_for_each_number(page, start_dashboard, tmp_path):
    values = "{'kinds': {'fcc': 4 - n, 'rest': {'hcp': n}}, 'at': [n, -n], 'at[0]': 7, 'no': {}}"
    page.goto(start_dashboard(publish(tmp_path, values, 5))[1])
    captions = ["at[0]7", "kinds.fcc0", "at[1]-4", "kinds.rest.hcp4"]
    expect(page.locator("#plots figcaption")).to_have_text(captions)
    assert heights(plot(page, "kinds.fcc"), 5) == pytest.approx([1, 0.75, 0.5, 0.25, 0], abs=0.01)
    expect(page.locator("#values")).to_have_text("no{}")
    point_at_the_end(plot(page, "at[1]"))
    expect(page.locator("#tip")).to_have_text("at[1]: -4 at step 4")
    page.locator("#name").hover()
    expect(page.locator("#tip")).to_be_hidden()


def test_runs_are_found_by_name_and_compared(page, start_dashboard, tmp_path):
    with running_lab(2, 2) as lab:
        ada, runs = lab.user("ada"), {}
        for name, slope, steps in (("Cold <b>", 1, 3), ("hot", 10, 5)):
            more = f"'rdf': [{slope}] * 5, 'calm': np.nan if {slope} > 1 and n == 1 else 0"
            (path := tmp_path / "program.py").write_text(
                PROGRAM.format(values=f"{{'heat': {slope} * n, {more}}}", steps=steps)
            )
            runs[name] = ada.submit(path, name=name)
            assert len(list(ada.run(name))) == steps
        with pytest.raises(LockstepError, match="there is no run 'hot'"):
            lab.user("bob").run("hot").status()

        cold, hot = (run.id for run in runs.values())
        page.goto(start_dashboard("--cluster", lab.access_file("ada"))[1] + f"&run={cold}")
        (compare := page.locator(f'tr[data-run="{hot}"] button')).click()
        expect(plot(page, "heat").locator(".line")).to_have_count(2)
        expect(page.locator("#compared")).to_have_text(f"Cold <b> ({cold[-8:]})hot ({hot[-8:]})")
        expect(plot(page, "rdf").locator(".line")).to_have_count(2)
        expect(plot(page, "calm").locator(".null")).to_have_count(0)
        point_at_the_end(plot(page, "heat"))
        said = f"hot ({hot[-8:]}): 40 at step 4\nCold <b> ({cold[-8:]}): 2 at step 2"
        expect(page.locator("#tip")).to_have_text(said)
        plot(page, "heat").locator(".chart").hover(position={"x": 1, "y": 30})
        assert page.locator("#tip").bounding_box()["x"] >= 0
        compare.click()
        expect(plot(page, "heat").locator(".line")).to_have_count(1)

        page.goto(page.url.partition("#")[0] + f"#run={hot}&with={cold}")
        expect(plot(page, "rdf").locator("figcaption")).to_have_text(
            "rdfcompared with step 2at step 4"
        )
        runs["Cold <b>"].delete()
        expect(page).to_have_url(re.compile(f"#run={hot}$"))

        again = ada.submit(path, name="hot")
        with pytest.raises(LockstepError, match=f"2 of your runs are named 'hot'.*{again.id}"):
            ada.run("hot")
