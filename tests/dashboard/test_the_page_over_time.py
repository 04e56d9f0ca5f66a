"""In a real browser: what the page shows stays true as runs resume, end and are replaced."""

import threading
import time

import pytest
from msgspec import structs

from lockstep.client.leader import Unreachable
from lockstep.dashboard import track
from lockstep.dashboard.sources import FolderSource
from lockstep.protocol.client import StepStats
from lockstep.protocol.record import Phase, Totals
from tests.dashboard import crowded
from tests.dashboard.test_the_page_tells_the_truth import changed
from tests.waiting import eventually

expect = pytest.importorskip("playwright.sync_api").expect


@pytest.fixture
def source():
    return crowded.Crowded(10)


@pytest.fixture
def opened(page, source):
    with crowded.serving(source) as (url, own_pass):
        page.goto(f"{url}/#pass={own_pass}")
        expect(page.locator("#step")).to_have_text("step 9")
        yield page


def test_an_old_survey_takes_no_result_back(source, monkeypatch):
    def watch(run):
        yield changed(source.status, published=15)
        stopped.wait()
        raise Unreachable("no controller leads")

    monkeypatch.setattr(track, "_QUIET_S", 0.0)
    stopped, source.watch, asked_at = threading.Event(), watch, time.monotonic()
    followed = track.Track(source, source.status)
    eventually(lambda: followed.status.record.published == 15)
    followed.offer(source.status, asked_at)
    assert followed.status.record.published == 15
    followed.offer(changed(source.status, published=16), time.monotonic())
    assert followed.status.record.published == 16
    followed.viewed_at = -1e9
    stopped.set()


def test_the_pace_after_a_resume_is_the_new_one(opened, source):
    pace = opened.locator("#figures div", has_text="a step")
    expect(pace).to_have_text("3 sa step")
    steps = [StepStats(n, 100 + 20.0 * n, 1, 5, 3, 1, 1, 1) for n in (10, 11)]
    resumed = changed(source.status, published=11, totals=Totals(admitted_at=5, wall_s=321))
    source.status = structs.replace(resumed, steps=steps)
    expect(pace).to_have_text("20 sa step")


def test_a_last_verdict_is_not_given_for_the_whole_run(opened, source):
    ended = changed(source.status, phase=Phase.FINISHED)
    source.status = structs.replace(ended, reason="", diagnosis="analysis-bound")
    expect(opened.locator("#reason")).to_have_text("At the last look: analysis-bound")


def test_the_nodes_trouble_goes_with_the_nodes(opened, source):
    expect(opened.locator("#unwell")).to_contain_text("is slow")
    source.nodes = [structs.replace(source.nodes[5], speed=0.25, runs=[])]
    expect(opened.locator("#unwell")).to_have_text("node-005 is slow")
    source.nodes = []
    expect(opened.locator("#unwell")).to_be_hidden()


def test_the_slider_stays_where_it_was_put_while_the_server_reads_anew(opened, source):
    opened.locator("#slider").fill("5")
    expect(opened.locator("#step")).to_have_text("step 5")
    source.line, source.origin = lambda status, step: b"", lambda status, step: "anew"
    expect(opened.locator("#slider")).to_be_disabled()
    del source.line
    expect(opened.locator("#slider")).to_have_attribute("max", "9")
    expect(opened.locator("#step")).to_have_text("step 5")


class Folder(crowded.Crowded, FolderSource):
    """One whose run a leader knows."""


@pytest.mark.parametrize("source", [Folder(10)])
def test_a_folders_page_turns_to_its_new_run_while_a_leader_answers(opened, source):
    spec = structs.replace(source.status.record.spec, name="second")
    source.watch = lambda run: iter(())
    source.status = changed(source.status, id="b", spec=spec)
    expect(opened.locator("#name")).to_have_text("second")
