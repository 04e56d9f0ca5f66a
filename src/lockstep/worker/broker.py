"""Closes with seccomp what an older Landlock leaves open: Unix sockets, signals and truncation.

A filter cannot read a path. So a confined process can make no Unix socket that could connect, and
`gang/brokered.c` gets each from the run's broker, a process that the filter does not bind.
"""

import contextlib
import ctypes
import errno
import fcntl
import hmac
import os
import secrets
import select
import signal
import socket
import struct
import threading
import traceback
from collections.abc import Sequence
from pathlib import Path

from lockstep.linux import landlock, seccomp, syscalls
from lockstep.linux.seccomp import Argument, Rule

_VARIABLE = "LOCKSTEP_BROKER"  # Its abstract address, and then its password.
_REQUEST, _CONNECT, _WORD_BYTES = struct.Struct("32sii"), 0, 16  # As in `brokered.c`.
_F_SETOWN_EX, _FIOSETOWN, _SIOCSPGRP = 15, 0x8901, 0x8902

_SOCKETS = [
    Rule("socket", errno.EACCES, (Argument(0, socket.AF_UNIX), Argument(1, kind, 0xF)))
    for kind in (socket.SOCK_STREAM, socket.SOCK_SEQPACKET)
] + [Rule("io_uring_setup", errno.ENOSYS)]
_TRUNCATION = [
    Rule(call, errno.EACCES, (Argument(at, os.O_TRUNC | mode, os.O_TRUNC | os.O_ACCMODE),))
    for call, at in (("open", 1), ("openat", 2))
    for mode in (os.O_RDONLY, os.O_ACCMODE)  # Landlock takes neither for writing.
] + [Rule("truncate", errno.EACCES), Rule("openat2", errno.ENOSYS)]
_RECEIVER_AT = {"fcntl": 2, "setpgid": 1}  # In the others, it is the first argument.
_SIGNALS = [
    *(Rule(call, None) for call in ("kill", "tkill", "tgkill", "setpgid")),
    *(Rule(call, None) for call in ("rt_sigqueueinfo", "rt_tgsigqueueinfo")),
    Rule("fcntl", None, (Argument(1, fcntl.F_SETOWN),)),
    Rule("fcntl", errno.EPERM, (Argument(1, _F_SETOWN_EX),)),
    *(Rule("ioctl", errno.EPERM, (Argument(1, each),)) for each in (_FIOSETOWN, _SIOCSPGRP)),
    Rule("pidfd_send_signal", errno.ENOSYS),
]


def close_gaps(rules: Sequence[landlock.Rule]) -> None:
    """For a process without threads, which these `rules` have just confined."""
    if "sockets" not in (gaps := landlock.gaps()) or not seccomp.is_available():
        return
    name, password = secrets.token_hex(_WORD_BYTES), secrets.token_hex(_WORD_BYTES)
    line = _fork(_Broker(landlock.with_sockets(rules), password.encode()))
    landlock.confine(rules)  # From an inner domain, nothing can reach into the broker.
    seccomp.restrict(_SOCKETS + _TRUNCATION * ("truncation" in gaps))
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as requests:  # Of the inner domain.
        requests.bind(f"\0{name}")
        fds = [requests.detach()]
    if "signals" in gaps:
        with contextlib.suppress(OSError):  # A container's manager has the only listener.
            fds.append(seccomp.restrict(_SIGNALS))
    socket.send_fds(line, [b"."], fds)
    for fd in fds:
        os.close(fd)
    os.set_inheritable(line.detach(), True)  # The broker ends with the last that holds it.
    os.environ[_VARIABLE] = name + password


class _Broker:
    def __init__(self, folders: Sequence[Path], password: bytes) -> None:
        """The sockets in those `folders` may be called."""
        self._folders, self._password = folders, password
        self._bound: dict[bytes, int] = {}  # The inodes of the run's own abstract sockets.
        self._working_folder = threading.Lock()

    def serve(self, line: socket.socket) -> None:
        _, fds, _, _ = socket.recv_fds(line, 1, 2)
        requests, poll = socket.socket(fileno=fds[0]), select.poll()
        for fd in (line.fileno(), *fds):
            poll.register(fd, select.POLLIN)
        while line.fileno() not in (ready := dict(poll.poll())):
            if ready.pop(requests.fileno(), 0):
                request, given, _, _ = socket.recv_fds(requests, 4096, 2)
                threading.Thread(target=self._answer, args=(request, given), daemon=True).start()
            for listener in (fd for fd in ready if ready[fd] & select.POLLIN):
                with contextlib.suppress(OSError):
                    question = seccomp.next_question(listener)
                    seccomp.answer(listener, question, _stays_within_run(question))

    def _answer(self, request: bytes, fds: list[int]) -> None:
        """`fds` are the way back, and the caller's working folder."""
        with contextlib.suppress(OSError, ValueError, struct.error), contextlib.ExitStack() as held:
            for fd in fds:
                held.callback(os.close, fd)
            (back, folder), (password, verb, kind) = fds, _REQUEST.unpack_from(request)
            if not hmac.compare_digest(password, self._password):
                return
            caller = held.enter_context(socket.socket(fileno=os.dup(back)))
            if (address := request[_REQUEST.size :])[:1] != b"\0":
                address = address.partition(b"\0")[0]
            try:
                made = held.enter_context(socket.socket(socket.AF_UNIX, kind))
                (self._connect if verb == _CONNECT else self._listen)(made, address, folder)
            except OSError as error:
                caller.send(struct.pack("i", error.errno or errno.EINVAL))
            else:
                socket.send_fds(caller, [struct.pack("i", 0)], [made.fileno()])

    def _listen(self, made: socket.socket, address: bytes, folder: int) -> None:
        """Landlock judges the path. A socket that listens can connect no more."""
        with self._working_folder:
            os.fchdir(folder)
            try:
                made.bind(address)
            finally:
                os.chdir("/")
        made.listen()
        if isinstance(name := made.getsockname(), bytes):
            self._bound[name] = os.fstat(made.fileno()).st_ino

    def _connect(self, made: socket.socket, address: bytes, folder: int) -> None:
        if address in self._bound:
            made.connect(address)
            alive = (row.split()[6:7] for row in Path("/proc/net/unix").read_bytes().splitlines())
            if [b"%d" % self._bound[address]] in alive:  # Or another process has the name by now.
                return
        elif not address.startswith(b"\0"):
            fd = os.open(address, os.O_PATH, dir_fd=folder)  # The path could change meanwhile.
            try:
                if any(map(Path(f"/proc/self/fd/{fd}").readlink().is_relative_to, self._folders)):
                    made.connect(f"/proc/self/fd/{fd}")
                    return
            finally:
                os.close(fd)
        raise PermissionError(errno.EACCES, "it is no socket of this run")


def _fork(broker: _Broker) -> socket.socket:
    (ours, theirs), group = socket.socketpair(), os.getpid()
    if os.fork():
        theirs.close()
        return ours
    try:
        os.closerange(3, theirs.fileno())
        os.closerange(theirs.fileno() + 1, max(map(int, os.listdir("/proc/self/fd"))) + 1)  # noqa: PTH208
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        syscalls.kill_group_with(broker, group)  # The run's processes cannot do without it.
        broker.serve(theirs)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(0)


def _stays_within_run(question: seccomp.Question) -> bool:
    receiver = question.arguments[_RECEIVER_AT.get(question.call, 0)]
    if receiver == 0:  # Its own group, and it could join no other than the run's.
        return True
    if receiver > 0 and question.call != "setpgid":
        return _is_of_run(receiver)
    members = []
    for pid in (int(each.name) for each in Path("/proc").glob("[0-9]*")):
        with contextlib.suppress(OSError):
            members += [pid] * (os.getpgid(pid) == abs(receiver))
    return all(map(_is_of_run, [abs(receiver), *members]))


def _is_of_run(pid: int) -> bool:
    """Landlock lets the broker inspect just those. One that does not exist counts too."""
    room = ctypes.byref(ctypes.c_void_p())
    try:
        seccomp.call("get_robust_list", pid, room, room)
    except OSError as error:
        return error.errno == errno.ESRCH
    return True
