import functools
import inspect
import re
from contextlib import ExitStack, contextmanager

import pytest

import lockstep
from tests.docs.pages import PAGES, ROOT, examples_of
from tests.docs.reader import Reader, furnish, shell


@contextmanager
def account(home):
    """Whatever cluster is started meanwhile is this account's default, and is stopped."""
    furnish(home)
    with pytest.MonkeyPatch.context() as patch:
        for name in ("XDG_CONFIG_HOME", "XDG_STATE_HOME"):
            patch.setenv(name, str(home / name))
        try:
            yield
        finally:
            shell("lockstep cluster stop", home)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with account(home := tmp_path_factory.mktemp("home")):
        shell("lockstep cluster start --nodes 2 --cores 1", home)
        yield


@pytest.mark.parametrize(
    "page", [page for page in PAGES if examples_of(page)], ids=lambda p: p.name
)
def test_every_example_works(page, cluster, tmp_path, tmp_path_factory, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(lockstep, "run", functools.partial(lockstep.run, virtual_cores=True))
    examples = examples_of(page)
    reader = Reader(examples)
    with ExitStack() as stack:
        if any("cluster start" in example.text for example in examples):
            stack.enter_context(account(tmp_path_factory.mktemp("own")))
        for example in examples:
            try:
                reader.follow(example)
            except Exception as error:
                error.add_note(f"in the example at {page.name}:{example.line}")
                raise


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_every_link_leads_somewhere(page):
    for file, anchor in re.findall(r"\]\((?!\w+:)([^)#]*)#?([^)]*)\)", page.read_text()):
        target = page.parent / file if file else page
        assert target.exists(), file
        if anchor:
            headings = re.findall(r"^#+ (.*)", target.read_text().lower(), re.M)
            assert anchor in [re.sub(r"[^\w -]", "", h).replace(" ", "-") for h in headings]


def test_the_reference_has_every_public_name():
    text = "".join(
        (ROOT / "docs/reference" / page).read_text()
        for page in ("programs.md", "gangs.md", "python.md")
    )
    names = [*dir(lockstep), *inspect.signature(lockstep.Program).parameters]
    for kind in (
        "Rank",
        "RankStep",
        "Block",
        "Grid",
        "SimulationStep",
        "AnalysisStep",
        "Cluster",
        "LocalRun",
    ):
        members = inspect.getmembers(getattr(lockstep, kind), inspect.isfunction)
        names += [name for name, _ in members if not name.startswith("_")]
    assert [name for name in names if not re.search(rf"[`.]{name}\b", text)] == []
