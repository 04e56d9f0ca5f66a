"""In a real browser: whatever a run publishes is drawn as it is."""

import re
import shutil
from decimal import Decimal

import pytest

from lockstep.client.inline import write_inline

expect = pytest.importorskip("playwright.sync_api").expect

PROGRAM = """
import numpy as np
import lockstep

def picture(width):
    return np.full((8, width, 3), 200, np.uint8)

@lockstep.task
def measure(n):
    return {values}

def simulate(step):
    step.save("n", step.number)

def analyse(step):
    step.publish_all(measure(step.snapshot("n")))

program = lockstep.Program(simulate=simulate, analyse=analyse, partitions=1, steps={steps})
"""


def publish(tmp_path, values, steps):
    (path := tmp_path / "program.py").write_text(
        PROGRAM.format(values=values, steps=steps), "utf-8"
    )
    list(write_inline(path, tmp_path / "out"))
    return tmp_path / "out"


def plot(page, name):
    return page.locator("#plots figure").filter(has=page.get_by_title(name, exact=True))


def heights(figure, points):
    """Of the line's points, from 0 at the bottom of its axis to 1 at the top."""
    if points:
        expect(figure.locator(".line")).to_have_attribute(
            "d", re.compile(f"(L[^L]*){{{points - 1}}}")
        )
    bottom, *_, top = (float(each.get_attribute("y1")) for each in figure.locator(".grid").all())
    ys = re.findall(r",([^LMh]+)", figure.locator(".line").get_attribute("d"))
    return [(bottom - float(y)) / (bottom - top) for y in ys]


def labels(figure):
    texts = figure.locator("svg text").all_text_contents()[:-2]
    return [Decimal(text.replace(",", "")) for text in texts]


def test_extreme_numbers_and_small_drifts_are_drawn_to_scale(page, start_dashboard, tmp_path):
    series = {
        "blows up": "10.0 ** (34 * n)",
        "alternates": "(-1) ** n * 1.7e308",
        "grows both ways": "(-1) ** n * 10.0 ** (34 * n)",
        "tiny": "n * 1e-290",
        "drifts": "-2.5e6 + n * 1e-4",
        "drifts far out": "4e12 + n",
        "drifts near zero": "1e-5 + n * 1e-13",
    }
    values = "{" + ", ".join(f"{name!r}: {text}" for name, text in series.items()) + "}"
    page.goto(start_dashboard(publish(tmp_path, values, 10))[1])
    for name, text in series.items():
        drawn, levels = heights(plot(page, name), 10), labels(plot(page, name))
        assert levels == sorted(set(levels)), name
        low, high = levels[0], levels[-1]
        wanted = [float((Decimal(eval(text, {"n": n})) - low) / (high - low)) for n in range(10)]
        assert drawn == pytest.approx(wanted, abs=0.01), name
        assert max(drawn) - min(drawn) > 0.3, name
    expect(plot(page, "drifts").locator("b")).to_have_text("-2,499,999.9991")


def test_a_long_list_keeps_its_spikes_and_its_nan(page, start_dashboard, tmp_path):
    values = "{'list': [{1234: 9, 3001: -9, 4001: np.nan}.get(i, 0) for i in range(5000)]}"
    page.goto(start_dashboard(publish(tmp_path, values, 1))[1])
    expect(plot(page, "list").locator(".null")).to_have_count(1)
    drawn = heights(plot(page, "list"), 0)
    assert (min(drawn), max(drawn)) == pytest.approx((0.05, 0.95), abs=0.01)


def test_an_image_that_is_mostly_none_shows_the_nearest_one(page, start_dashboard, tmp_path):
    values = (
        "{'frame': picture(10 + n) if n % 50 == 9 else None, 'curve': None if n % 7 else [n] * 5}"
        " | {f'every {k}': n for k in range(2, 14) if n % k == 0}"
    )
    page.goto(start_dashboard(publish(tmp_path, values, 200))[1])
    expect(page.locator("#step")).to_have_text("step 199, image of 159")
    slider = page.locator("#slider").bounding_box()
    for step, frame in ((108, 59), (59, 59), (57, 9), (3, None)):
        page.locator("#slider").fill(str(step))
        older = f", image of {frame}" if frame not in (step, None) else ""
        expect(page.locator("#step")).to_have_text(f"step {step}{older}")
        widths = page.locator("#frames img").evaluate_all("all => all.map(i => i.naturalWidth)")
        assert widths == ([10 + frame] if frame else [])
        expect(plot(page, "curve").locator("b")).to_have_text(f"at step {step // 7 * 7}")
        expect(plot(page, "every 13").locator("b")).to_contain_text(str(step // 13 * 13))
        assert page.locator("#slider").bounding_box() == slider
    assert "NaN" not in page.locator("#run").text_content()


def test_every_view_is_shown_whatever_its_name(page, start_dashboard, tmp_path):
    names = ["a", "b", "c", "side view", "vue_élevée", "温度"]
    values = f"{{name: picture(10 + k) for k, name in enumerate({names}) if k or not n}}"
    page.goto(start_dashboard(publish(tmp_path, values, 3))[1])
    expect(page.locator("#frames figcaption")).to_have_text(["a (step 0)", *names[1:]])
    expect(page.locator("#frames img")).to_have_count(len(names))
    for width, name in enumerate(names, 10):
        page.locator("#views").get_by_role("button", name=name, exact=True).click()
        expect(page.locator("#frames img")).to_have_count(1)
        expect(page.locator("#frames img")).to_have_js_property("naturalWidth", width)
    page.get_by_role("button", name="All 6").click()
    expect(page.locator("#frames img")).to_have_count(len(names))


def test_values_without_a_plot_are_named(page, start_dashboard, tmp_path):
    page.goto(start_dashboard(publish(tmp_path, "{f'v{k}': n for k in range(50)}", 2))[1])
    expect(page.locator("#partial")).to_have_text("There is no room to plot v48, v49.")


@pytest.mark.parametrize("watched", [True, False])
def test_a_rerun_into_the_folder_replaces_everything(page, start_dashboard, tmp_path, watched):
    out = publish(tmp_path, "{'old': n, 'frame': picture(10), 'same': n}", 8)
    page.goto(start_dashboard(out)[1])
    expect(page.locator("#plots figcaption")).to_have_text(["old7", "same7"])
    shutil.rmtree(out)
    if watched:
        expect(page.locator("#trouble")).to_contain_text("these figures are old")
    publish(tmp_path, "{'frame': picture(20), 'same': 7 - n}", 8)
    expect(page.locator("#plots figcaption")).to_have_text(["same0"])
    expect(page.locator("#frames img")).to_have_js_property("naturalWidth", 20)
    drawn = heights(plot(page, "same"), 8)
    assert drawn == sorted(drawn, reverse=True)
    expect(page.locator("#trouble")).to_be_empty()


def test_a_folders_login_page_asks_for_the_printed_link(page, start_dashboard, tmp_path):
    link = start_dashboard(publish(tmp_path, "{'n': n}", 1))[1]
    page.goto(link.partition("#")[0])
    expect(page.locator("#for-folder")).to_be_visible()
    assert "lockstep link" not in page.locator("#login").inner_text()


def test_only_a_list_that_is_named_as_an_axis_is_one(page, start_dashboard, tmp_path):
    values = (
        "{'rdf': [1] * 5, 'rdf_integral': [*range(70, 75)], 'rdf_r': [*range(10, 15)], "
        "'sizes': [1] * 5, 'sizes_cumulative': [*range(30, 35)]}"
    )
    page.goto(start_dashboard(publish(tmp_path, values, 1))[1])
    ends = {"rdf": "14", "rdf_integral": "4", "sizes": "4", "sizes_cumulative": "4"}
    expect(page.locator("#plots figcaption span")).to_have_text([*ends])
    for name, end in ends.items():
        expect(plot(page, name).locator("svg text").last).to_have_text(end)


def test_the_page_claims_no_count_or_policy_that_it_does_not_know(page, start_dashboard, tmp_path):
    page.goto(start_dashboard(publish(tmp_path, "{f'v{k}': n for k in range(300)}", 2))[1])
    expect(page.locator("#partial")).to_contain_text("and over 190 more")
    expect(page.locator("#about")).to_have_text("inline")
