"""Names each failure as it happens. pytest tells only at the end, which a run may not reach."""


class EarlyNews:
    def __init__(self, config):
        self._config = config

    def pytest_runtest_logreport(self, report):
        if report.failed and (terminal := self._config.pluginmanager.getplugin("terminalreporter")):
            place = str(getattr(report.longrepr, "reprcrash", report.longrepr))
            place = place if len(place) < 1500 else f"{place[:300]} ... {place[-1200:]}"
            terminal.write(f"\n{report.nodeid} fails at {place}\n", flush=True)
