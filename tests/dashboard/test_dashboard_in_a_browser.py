import re
from pathlib import Path

import pytest

import lockstep
from benchmarks.sharing.lab import running_lab
from lockstep.client.access import find
from lockstep.client.inline import write_inline
from lockstep.client.leader import Leader
from lockstep.dashboard import passes
from lockstep.net.authority import read_identity
from lockstep.protocol.client import Revoke
from tests.dashboard import crowded
from tests.dashboard.painter import MARKUP
from tests.waiting import eventually

expect = pytest.importorskip("playwright.sync_api").expect

PAINTER = Path(__file__).with_name("painter.py")


def expect_frame(page, step):
    expect(page.locator("#step")).to_have_text(f"step {step}")
    expect(page.locator("#frames img")).to_have_js_property("naturalWidth", 10 + step)


def test_a_user_logs_in_looks_around_and_is_revoked(page, start_dashboard):
    with running_lab(2, 2) as lab:
        _, own_link = start_dashboard("--cluster", lab.access_file("operator"))
        url, ada = own_link.partition("#")[0], lab.access_file("ada")
        page.goto(url)
        expect(page.locator("#command")).to_have_text(f"lockstep link {url}")
        page.goto(f"{url}#pass={passes.sign(find(ada).credential, 1)}")
        expect(page.locator("#empty")).to_be_visible()
        assert page.url == url

        lab.user("bob").submit(PAINTER, name=MARKUP)
        expect_frame(page, 29)
        expect(page.locator("#published")).to_have_text("30 / 30")
        page.locator("#slider").fill("7")
        expect_frame(page, 7)
        expect(page.locator("#plots figcaption")).to_have_text([f"{MARKUP}49", "curveat step 7"])
        expect(page.locator("#plots path").first).to_have_attribute("d", re.compile("(L.*?){29}"))
        expect(page.locator("#cores path")).to_have_count(3)
        for place in ("#name", "#values dd", "#queue a"):
            expect(page.locator(place)).to_have_text(MARKUP)
        expect(page.locator("main img")).to_have_count(1)
        page.locator("#slider").fill("12")
        expect(page.locator("#step")).to_have_text("step 12, image of 11")
        page.locator("#live").click()
        expect_frame(page, 29)

        lab.user("cyd").submit(PAINTER, name="large", nodes_min=5)
        page.locator("#queue tr", has_text="large").click()
        expect(page.locator("#reason")).to_have_text("waiting for nodes: 2 of 5 are up")
        expect(page.locator("#frames")).to_have_text("No result yet")

        Leader(lab.local.access).call(Revoke(read_identity(ada).serial))
        expect(page.locator("#denial")).to_contain_text("revoked")
        expect(page.locator("main")).to_be_hidden()


def test_a_local_run_is_shown_while_it_runs_and_afterwards(page, start_dashboard, tmp_path):
    path, out = tmp_path / "long.py", tmp_path / "out"
    path.write_text(PAINTER.read_text().replace("steps=30", "steps=100_000"))
    with lockstep.run(path, nodes=2, cores=1, virtual_cores=True, out=out) as run:
        page.goto(start_dashboard(out)[1])
        next(result for result in run if result["step"] == 13)
        expect(page.locator("#phase")).to_have_text("running")
        expect(page.locator("#cluster")).to_contain_text("2 of 2 nodes up")
        expect(page.locator("#frames img")).to_be_visible()
    expect(page.locator("#cluster")).to_have_text("from the output folder · virtual cores")
    expect_frame(page, lockstep.verify(out).steps - 1)
    page.locator("#slider").fill("2")
    expect_frame(page, 2)


def test_a_thousand_nodes_fit_on_the_screen_and_trouble_is_named(page):
    with crowded.serving(crowded.Crowded()) as (url, own_pass):
        page.goto(f"{url}/#pass={own_pass}")
        expect(page.locator("#unwell")).to_have_text("node-617 is silent; node-240 is slow")
        box = page.locator("#map").bounding_box()
        assert box["height"] <= 320 and box["width"] * box["height"] >= 1000 * 10 * 10

        def point():  # Plots that load above the map move it away from under the pointer.
            page.locator("#map").hover(position={"x": 3, "y": 3})
            return page.locator("#tip").text_content()

        eventually(point, holds=lambda text: "node-000 on rack-0: up" in text)
        page.get_by_role("button", name="slowness").click()
        expect(page.locator("#low")).to_have_text("full speed")


def test_a_name_beside_a_short_value_is_shown_whole(page, start_dashboard, tmp_path):
    path, out = tmp_path / "short.py", tmp_path / "out"
    text = PAINTER.read_text().replace('"note": MARKUP', '"has_converged": "no"')
    path.write_text(text.replace("steps=30", "steps=1"))
    list(write_inline(path, out))
    page.goto(start_dashboard(out)[1])
    name = page.locator("#values dt")
    expect(name).to_have_text("has_converged")
    assert name.evaluate("name => name.scrollWidth <= name.clientWidth")
