"""With steps of milliseconds, new copies come due while the last are being fetched."""

from tests.simulation.stories import Story


def test_a_run_that_lacks_nothing_is_never_called_short_of_copies():
    story = Story(nodes=4, costs_s=(0.002, 0.002), steps=9999).reach(40)
    for _ in range(40):
        story.wait(0.1)
        assert "short of copies" not in story.reason
