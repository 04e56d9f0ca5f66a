import os


class Fatal:
    """An output that signals its process when it is read, which happens under the lock."""

    def __init__(self, number):
        self._number = number

    @property
    def offset(self):
        os.kill(os.getpid(), self._number)
        return 0
