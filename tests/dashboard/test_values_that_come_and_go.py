"""In a real browser: the page is true to runs that are steered, swept, or publish now and then."""

import json

import pytest
from msgspec import structs

import lockstep
from lockstep.client.inline import write_inline
from lockstep.client.steering import change_of
from lockstep.dashboard import documents, offline
from lockstep.dashboard.history import History
from tests.client import growing
from tests.client.test_shared_cluster import running
from tests.dashboard import crowded
from tests.dashboard.test_plots_and_images import PROGRAM, expect, plot, publish
from tests.fixtures.test_stored_sweeps import unpack


def test_only_what_was_measured_is_plotted(page, start_dashboard, tmp_path):
    values = "{'v': None if n % 3 else [1, 2], 'continued': []} | ({'x': n} if n % 8 < 2 else {})"
    page.goto(start_dashboard(publish(tmp_path, values, 10))[1])
    expect(page.locator("#step")).to_have_text("step 9")
    expect(page.locator("#partial")).to_be_hidden()
    expect(page.locator("#plots figcaption span")).to_have_text(["x", "v[0]", "v[1]"])
    assert plot(page, "x").locator(".dots").get_attribute("d").count("M") == 4
    expect(page.locator("#values")).to_have_text("")


def test_none_is_no_nan_and_hides_none(page, start_dashboard, tmp_path):
    values = (
        "{'x': np.nan if n == 20 else None if n % 10 else n, 'top': -np.inf if n else 0,"
        " 'curve': [1, None, 3, 4, np.nan, 6]}"
    )
    page.goto(start_dashboard(publish(tmp_path, values, 35))[1])
    captions = ["xNaN in 1 step30 (step 30)", "topinfinite in 34 steps-∞", "curveat step 34"]
    expect(page.locator("#plots figcaption")).to_have_text(captions)
    for name in ("x", "curve"):
        expect(plot(page, name).locator(".null")).to_have_count(1)
    assert plot(page, "curve").locator(".line").get_attribute("d").count("M") == 3
    page.locator("#slider").fill("25")
    expect(plot(page, "x").locator("b")).to_have_text("NaN (step 20)")


def test_the_nulls_of_an_earlier_release_may_be_either(page, start_dashboard, tmp_path):
    out = publish(tmp_path, "{'x': None if n % 2 else n, 'never': None}", 5)
    seals = out / ".lockstep/seals.jsonl"
    seals.write_text(seals.read_text().replace(',"format":2', ""))
    page.goto(start_dashboard(out)[1])
    expect(page.locator("#plots figcaption")).to_have_text(["xNaN or None in 2 steps4"])


def test_a_members_name_shortens_long_values():
    record = (status := crowded.Crowded(1).status).record
    spec = structs.replace(record.spec, name="cool", parameters=json.dumps({"at": [*range(99)]}))
    status = structs.replace(status, record=structs.replace(record, spec=spec))
    name = documents.run_view(status, {}, History(0), False)["name"]
    assert name == "cool at=[0, 1, 2, 3, 4, …95, 96, 97, 98]"


def test_a_view_that_is_steered_away_leaves_the_page(page, start_dashboard, tmp_path):
    values = "{'top': picture(8)} | ({'side': picture(9)} if n < 2 else {})"
    (file := tmp_path / "views.py").write_text(
        PROGRAM.format(values=values, steps="4, check_steering=len")
    )
    list(write_inline(file, tmp_path / "out", (change_of(2, {"views": {}}),)))
    page.goto(start_dashboard(tmp_path / "out")[1])
    expect(page.locator("#step")).to_have_text("step 3")
    expect(page.locator("#frames figcaption")).to_have_text(["top"])


def test_steering_one_view_leaves_the_earlier_images_and_values(page, start_dashboard, tmp_path):
    values = "{} if n else {'a.frame': picture(8), 'b.frame': picture(9), 'rdf': [1] * 5}"
    (file := tmp_path / "views.py").write_text(
        PROGRAM.format(values=values, steps="4, check_steering=len")
    )
    change = change_of(2, {"views": {"a": {"width": 9}, "b": None}})
    list(write_inline(file, tmp_path / "out", (change,)))
    page.goto(start_dashboard(tmp_path / "out")[1])
    expect(page.locator("#frames figcaption")).to_have_text(["a.frame (step 0)"])
    expect(plot(page, "rdf").locator("b")).to_have_text("at step 0")


def test_a_long_value_keeps_its_step_and_the_page_its_size(page, start_dashboard, tmp_path):
    many = "{f'v{each}': n for each in range(40)}"
    values = f"{many} | ({{}} if n else {{'table': {{'x' * 30 + str(e): e for e in range(20)}}}})"
    page.goto(start_dashboard(publish(tmp_path, values, 3))[1])
    expect(age := page.locator("#values .age")).to_have_text("(step 0)")
    box, row = age.bounding_box(), page.locator("#values").bounding_box()
    assert box["width"] > 30 and box["x"] + box["width"] <= row["x"] + row["width"] + 1
    page.evaluate("document.getElementById('ownership').hidden = false")
    assert page.evaluate("document.getElementById('cores').offsetHeight") < 500
    tip = "(await import('./dom.js')).tip({clientX: 300, clientY: 3}, 'a\\n'.repeat(7))"
    page.evaluate(f"async () => {tip}")
    assert page.locator("#tip").bounding_box()["y"] >= 0


def test_the_efficiency_counts_all_the_time_that_the_nodes_have_spent():
    record = (status := crowded.Crowded(1).status).record
    totals = structs.replace(record.totals, core_s=82.0, useful_core_s=41.0, spent=(41.0, 0, 59.0))
    status = structs.replace(status, record=structs.replace(record, totals=totals))
    view = documents.run_view(status, {}, History(0), False)
    assert view["efficiency"] == view["uses"][0]["share"] == 0.41


def test_members_show_their_values_and_the_delays_of_a_step(page, start_dashboard, tmp_path):
    file, access = growing.write(tmp_path / "grow.py"), tmp_path / "state/access.pem"

    def with_known_lags(route):
        run = route.fetch().json()
        for each in run["stats"]:
            each["lag"] = 10 + each["step"]
        route.fulfill(json=run)

    with running(tmp_path / "state", 2):
        lockstep.sweep(file, {"rate": 2}, out=tmp_path / "out", cluster=access)
        page.route(f"**/runs/{lockstep.connect().runs()[0].id}", with_known_lags)
        page.goto(start_dashboard()[1])
        expect(page.locator("#name")).to_have_text("grow rate=2")
        expect(page.locator("#cluster")).to_contain_text("4 virtual cores")
        expect(page.locator("#step")).to_have_text("step 2")
        page.locator("#slider").fill("0")
        expect(page.locator("#delays figcaption b").first).to_have_text("10")
        page.unroute_all(behavior="ignoreErrors")


def test_a_member_of_an_ended_sweep_is_not_in_doubt(tmp_path):
    file = growing.write(tmp_path / "grow.py", more='step.publish("y", lockstep.task(int)("hot"))')
    [member] = lockstep.sweep(file, {"rate": 2}, out=tmp_path / "out", virtual_cores=True)
    status = offline.read_status(member.out)
    assert (status.phase, status.is_doubtful) == ("failed", False)
    assert json.loads(status.record.spec.parameters) == {"rate": 2}
    with pytest.raises(lockstep.LockstepError, match="one of the folders within it"):
        offline.read_status(tmp_path / "out")


def test_a_factorys_member_shows_its_values_too(page, start_dashboard, tmp_path):
    unpack("0.8.1", tmp_path)
    page.goto(start_dashboard(*tmp_path.glob("kept/factory/shape=_9*"))[1])
    expect(page.locator("#name")).to_have_text("swept shape=[9, 1]")
