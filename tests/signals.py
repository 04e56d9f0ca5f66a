import signal


def heed_signals():
    """For `preexec_fn`. `nohup` ignores SIGHUP, a shell's `&` SIGINT, and children inherit that."""
    for number in (signal.SIGHUP, signal.SIGINT):
        signal.signal(number, signal.SIG_DFL)
