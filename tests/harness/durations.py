"""How long tests take. Each run leaves its own in build/, and `make durations` records those.

A line of the record is for a file, a function or one case. A test takes the nearest, so
new tests are judged by their neighbours, and only the exceptions need a line.
"""

import collections
import json
import statistics
from pathlib import Path

RECORD = Path(__file__).with_name("durations.txt")
LAST_RUN = Path(__file__).parents[2] / "build/durations.json"
NEW_FILE_S = 10.0
"""As if each test started a cluster. Too high a guess costs less than one that is too low."""


def read(path=RECORD):
    lines = (line.split(maxsplit=1) for line in path.read_text().splitlines())
    return {name: float(seconds) for seconds, name in lines}


def expected_s(test, record):
    return next((record[name] for name in reversed(_names(test)) if name in record), NEW_FILE_S)


def updated(record, measured):
    """The record with the files that have run replaced."""
    files = {_names(test)[0] for test in measured}
    record = {name: s for name, s in record.items() if _names(name)[0] not in files}
    for level in range(3):
        members = collections.defaultdict(list)
        for test, seconds in measured.items():
            members[_names(test)[level]].append(seconds)
        for name, times in members.items():
            mean, guess = statistics.fmean(times), expected_s(name, record)
            if level == 0 or abs(mean - guess) > 3 + min(mean, guess) / 2:
                record[name] = round(mean, 1)
    return record


def _names(test):
    return test.partition("::")[0], test.partition("[")[0], test


class Stopwatch:
    """A plugin of pytest. Fixtures count for the test that sets them up."""

    def __init__(self):
        self._seconds = collections.Counter()

    def pytest_runtest_logreport(self, report):
        self._seconds[report.nodeid] += report.duration

    def pytest_sessionfinish(self):
        LAST_RUN.parent.mkdir(exist_ok=True)
        LAST_RUN.write_text(json.dumps(self._seconds, indent=0))


def main():
    record, root = updated(read(), json.loads(LAST_RUN.read_text())), LAST_RUN.parents[1]
    names = sorted(name for name in record if (root / _names(name)[0]).exists())
    RECORD.write_text("".join(f"{record[name]:5.1f} {name}\n" for name in names))


if __name__ == "__main__":
    main()
