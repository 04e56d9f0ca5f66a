"""In a real browser: among many runs and nodes, people find theirs and are told what is wrong."""

import threading

import pytest
from msgspec import structs

from lockstep.client.leader import Unreachable
from lockstep.dashboard import passes
from lockstep.net.authority import Authority
from lockstep.net.credentials import Credential, Role
from lockstep.protocol.client import StepStats
from lockstep.protocol.record import Phase, Totals
from tests.dashboard import crowded
from tests.dashboard.test_the_page_tells_the_truth import changed

expect = pytest.importorskip("playwright.sync_api").expect

NAME = "copper-tungsten interface under tension at 300 K, second attempt"
REASON = "waiting for node-017 (machine rack-4), which has gone silent, and holds the last snapshot"
OVERPRINTS = """() => {
  const boxes = [], walker = document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT);
  while (walker.nextNode()) {
    const range = new Range(), node = walker.currentNode;
    if (node.parentElement.closest(".scroll")) continue;
    range.selectNode(node);
    for (const box of range.getClientRects()) if (node.data.trim()) boxes.push([node.data, box]);
  }
  const meet = (a, b) => Math.min(a.right, b.right) - Math.max(a.left, b.left) > 1
    && Math.min(a.bottom, b.bottom) - Math.max(a.top, b.top) > 3;
  const clash = ([, a], i) => a.right > innerWidth || boxes.slice(0, i).some(([, b]) => meet(a, b));
  return boxes.filter(clash).map(([text]) => text);
}"""


def other(source, id, phase, at=1, user="bob", name=None, **fields):
    spec = structs.replace(source.status.record.spec, name=name or id)
    return changed(
        source.status, id=id, phase=phase, user=user, submitted_at=at, spec=spec, **fields
    )


def row(page, id):
    return page.locator(f'#queue tr[data-run="{id}"]')


@pytest.fixture
def source(tmp_path):
    source = crowded.Crowded(10)
    source.authority = Authority(tmp_path)
    source.credential = Credential(source.authority.issue(Role.ADMIN, "root"))
    return source


@pytest.fixture
def visit(page, source):
    def visit(user="ada"):
        signed = passes.sign(Credential(source.authority.issue(Role.USER, user)), 1)
        page.goto(f"{url}/#pass={signed}")

    with crowded.serving(source) as (url, _):
        yield visit


@pytest.fixture
def many(source):
    """Before `visit`, these are in the first survey."""
    source.others = [other(source, f"short-{n}", Phase.FINISHED, 100 + n) for n in range(40)]
    source.others += [
        other(source, "rests", Phase.PAUSED),
        other(source, "done", Phase.FINISHED, user="cyd"),
        structs.replace(other(source, "own", Phase.RUNNING, user="ada", name=NAME), reason=REASON),
        other(source, "new", Phase.RECOVERING),
        other(source, "hit", Phase.RECOVERING, attempt=1),
    ]


def test_it_opens_on_the_users_run_and_the_others_are_easy_to_find(page, many, visit):
    visit()
    expect(page.locator("#name")).to_have_text(NAME)
    first = page.locator("#queue tr").first
    expect(first).to_contain_text("ada (you)")
    assert first.bounding_box()["y"] < 200
    for text in (NAME, REASON):
        cell = first.locator("td", has_text=text)
        assert cell.evaluate("td => td.scrollWidth <= td.clientWidth")
    for id, phase in {"rests": "paused", "new": "loading", "hit": "recovering"}.items():
        expect(row(page, id).locator(".phase")).to_have_text(phase)
    page.locator("#find").fill("Bob paus")
    expect(page.locator("#queue a")).to_have_text(["rests"])
    visit("cyd")
    expect(page.locator("#name")).to_have_text("done")


def test_a_click_and_the_focus_outlast_updates(page, source, many, visit):
    def update(n):
        source.status = structs.replace(changed(source.status, published=n), reason=f"reason {n}")
        source.others.insert(0, other(source, f"later-{n}", Phase.QUEUED))
        expect(row(page, "a")).to_contain_text(f"reason {n}")

    visit()
    row(page, "rests").locator("a").focus()
    update(1)
    expect(row(page, "rests").locator("a")).to_be_focused()
    row(page, "a").locator("td").last.hover()
    page.mouse.down()
    update(2)
    page.mouse.up()
    expect(page.locator("#name")).to_have_text("long")


def test_dead_nodes_come_before_any_number_of_slow_ones(page, source, visit):
    source.nodes[:40] = [structs.replace(node, speed=0.2) for node in source.nodes[:40]]
    source.nodes[900] = structs.replace(source.nodes[900], state="cut off")
    visit()
    start = "node-617 is silent; node-900 is cut off; node-000, node-001"
    expect(page.locator("#unwell")).to_contain_text(start)
    expect(page.locator("#unwell")).to_contain_text("and 29 more are slow")
    expect(page.locator("#unwell")).to_be_in_viewport()


def test_unknown_figures_leave_gaps_and_repeated_work_has_its_share(page, source, visit):
    def stats(n):
        latency_s, simulation_s = (None, None) if n in (4, 5) else (0.0002, 5)
        return StepStats(n, n, latency_s, simulation_s, 3, 20, 12, 1)

    totals = Totals(1, spent=(60, 20, 20), repeated_core_s=20)
    source.status = structs.replace(
        changed(source.status, totals=totals), steps=[*map(stats, range(10))]
    )
    visit()
    uses = ["45%simulation", "20%runtime", "20%repeated work", "15%analysis"]
    expect(page.locator("#uses span")).to_have_text(uses)
    for line in (page.locator("#cores .cost"), page.locator("#delays .line").last):
        stretches = line.get_attribute("d").split("M")[1:]
        assert [each.count(",") for each in stretches] == [4, 4]
        assert len({point.partition(",")[2] for point in stretches[0][:-2].split("L")}) == 1
    assert not page.locator("#delays .null, #cores .null").count()


@pytest.mark.parametrize("fault", ["no leader", "survey hangs", "server is gone", "server hangs"])
def test_old_figures_are_called_old_wherever_the_page_is_scrolled(page, source, visit, fault):
    def fail():
        if fault == "survey hangs":
            mended.wait()
        raise Unreachable("nobody answers")

    visit()
    expect(page.locator("#phase")).to_have_text("running")
    expect(page.locator("#trouble")).to_be_empty()
    mended, held = threading.Event(), []
    try:
        if fault.startswith("server"):
            page.route(
                "**/api/**", held.append if "hangs" in fault else lambda route: route.abort()
            )
        else:
            source.survey = fail
        page.locator("#map").scroll_into_view_if_needed()
        expect(page.locator("#trouble")).to_contain_text("these figures are old")
        expect(page.locator("#trouble")).to_be_in_viewport()
        expect(page.locator("main")).to_have_css("filter", "grayscale(1)")
    finally:
        vars(source).pop("survey", None)
        mended.set()
    for route in held:
        route.abort()
    page.unroute("**/api/**")
    expect(page.locator("#trouble")).to_be_empty()


def test_results_that_stop_arriving_are_called_old(page, source, visit):
    source.last_step = lambda status: 4
    visit()
    expect(page.locator("#partial")).to_contain_text("old: the run has published step 9")


def test_nothing_overprints_on_a_phone(page, source, many, visit):
    totals = Totals(1, wall_s=1e5, core_s=9, useful_core_s=8, recoveries=1234, spent=(6, 2, 2))
    source.others[-3] = changed(source.others[-3], totals=totals)
    visit()
    expect(page.locator("#plots .line")).to_be_visible()
    for width in (320, 390, 820, 1160):
        page.set_viewport_size({"width": width, "height": 800})
        expect(page.locator("#plots .grid").first).to_have_attribute(
            "x2", str(page.locator("#plots .chart").evaluate("box => box.clientWidth"))
        )
        assert page.evaluate(OVERPRINTS) == [], width
