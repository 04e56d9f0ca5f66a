"""With steps of milliseconds, new copies come due while the last are being fetched."""

from tests.simulation.stories import Story


def test_a_run_that_lacks_nothing_is_never_called_short_of_copies():
    story = Story(nodes=4, costs_s=(0.002, 0.002), steps=9999).reach(40)
    for _ in range(40):
        story.wait(0.1)
        assert "short of copies" not in story.reason


def test_nor_is_a_run_that_ends_while_its_results_move_to_their_first_homes():
    story = Story(nodes=2, costs_s=(0.002, 0.002), steps=17).reach(1)
    reasons = []
    for _ in range(500):
        story.wait(0.01)
        reasons.append(story.reason)
    assert not [each for each in reasons if "short of copies" in each]
    assert any("being checked" in each for each in reasons) and not reasons[-1]
