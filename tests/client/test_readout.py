"""The numbers that the terminal shows of a run."""

from types import SimpleNamespace

from lockstep.cli import readout
from lockstep.client.collect import Progress
from lockstep.protocol.record import Phase, Totals

MANIFEST = SimpleNamespace(readout={"temperature": "K", "total_energy": "eV", "time": "ps"})


def shown(monkeypatch, published, apart_s=2):
    """After two results that are 0.5 ps apart."""
    status = SimpleNamespace(record=SimpleNamespace(phase=Phase.RUNNING, published=published))
    numbers = readout.Readout()
    for step in (0, 1):
        clock = SimpleNamespace(monotonic=lambda step=step: apart_s * step)
        monkeypatch.setattr(readout, "time", clock)
        line = b'{"temperature":300.25,"total_energy":-1234.5,"time":%f}' % (step / 2)
        text = numbers.numbers(Progress(status, step + 1, "", line, MANIFEST))
    return text


def test_numbers_have_their_units_and_time_is_a_speed(monkeypatch):
    assert shown(monkeypatch, 0) == "temperature 300.25 K, total energy -1234.5 eV, 21.6 ns/day"


def test_a_follower_that_fetches_again_keeps_its_numbers():
    status = SimpleNamespace(record=SimpleNamespace(phase=Phase.QUEUED))
    numbers = readout.Readout()
    for line in b'{"temperature":300}', b"":
        assert numbers.numbers(Progress(status, 1, "", line, MANIFEST)) == "temperature 300 K"


def test_results_that_come_together_show_no_speed(monkeypatch):
    assert "/day" not in shown(monkeypatch, 0, apart_s=0.003)


def test_a_reader_that_catches_up_shows_no_speed(monkeypatch):
    assert shown(monkeypatch, 500) == "temperature 300.25 K, total energy -1234.5 eV"


def test_the_cores_in_use_are_those_of_the_last_seconds():
    cores = readout.Readout()
    assert cores.cores_in_use(Totals()) == ""
    for second in range(1, 30):
        spent = (3.0 * min(second, 20) + max(second - 20, 0), second / 2)
        text = cores.cores_in_use(Totals(wall_s=second, spent=spent))
    assert text == "in use: 1.0 sim + 0.5 analysis"
