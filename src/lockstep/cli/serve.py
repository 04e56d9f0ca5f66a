"""The commands that are a cluster's processes. A thousand may start at once, so imports wait."""

import atexit
import contextlib
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import click

from lockstep import service
from lockstep.cluster.logs import log_as_json
from lockstep.linux.machine import machine_name
from lockstep.linux.syscalls import die_with_supervisor
from lockstep.net.credentials import Credential
from lockstep.net.tls import parse_address

_CPU_MAX = 1 << 16

_credential = click.option(
    "--credential",
    required=True,
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    help="This process's PEM file.",
)
_listen = click.option("--listen", required=True, metavar="HOST:PORT", help="Where to listen.")
_log_level = click.option(
    "--log-level",
    type=click.Choice(["debug", "info", "warning", "error"]),
    default="info",
    envvar="LOCKSTEP_LOG_LEVEL",
    help="The least that goes to the JSON log on standard error.  [default: info]",
)


def _cpu_list(_context: click.Context, _option: click.Parameter, text: str | None) -> Any:
    if text is None:
        return None
    cpus: set[int] = set()
    for span in text.split(","):
        first, dash, last = span.strip().partition("-")
        last = last if dash else first
        if not (first.isdecimal() and last.isdecimal() and int(first) <= int(last) < _CPU_MAX):
            raise click.BadParameter(f"{text!r} is not a list such as 0-3,8")
        cpus.update(range(int(first), int(last) + 1))
    return sorted(cpus)


@click.command()
@click.option("--name", required=True, help="The name in its credential.")
@click.option("--data", required=True, type=Path, help="Its folder, on this machine's own disk.")
@_credential
@click.option("--controllers", required=True, metavar="HOST:PORT,...", help="All of them.")
@click.option("--host", default="127.0.0.1", show_default=True, help="How others reach it.")
@click.option("--bind", help="The address to listen on.  [default: that of --host]")
@click.option("--port", type=click.IntRange(0, 65535), default=0, help="For other nodes.")
@click.option("--vault-port", type=click.IntRange(0, 65535), default=0, help="For copies.")
@click.option("--cpus", callback=_cpu_list, metavar="0-3,8", help="[default: all it may use]")
@click.option("--cores", type=click.IntRange(0), help="How many to use. With 0 it only stores.")
@click.option("--memory-bytes", type=click.IntRange(1), help="For blocks.")
@click.option("--rack", default="", help="Its second copies go to another one.")
@click.option("--confine", metavar="JSON", help='Confine tasks: {"readable": [], "writable": []}.')
@click.option("--checkpoints", metavar="DIR", help="A folder for them, which all nodes share.")
@click.option("--checkpoint-minutes", type=click.FloatRange(0), default=10.0, show_default=True)
@click.option("--machine", help="For tests: the name of a stand-in machine.")
@click.option("--virtual-cores", "virtual", is_flag=True, help="For tests: pin and lock nothing.")
@click.option("--slowdown", type=click.FloatRange(1), default=1.0, help="For tests: a factor.")
@_log_level
def node(
    controllers: str, bind: str | None, machine: str | None, log_level: str, **options: Any
) -> None:
    """Run one node: its agent, its vault and its workers."""
    _begin(options["name"], log_level)
    import msgspec

    from lockstep.node.agent import serve
    from lockstep.node.config import NodeConfig
    from lockstep.node.confining import with_secrets_hidden
    from lockstep.protocol.checkpoints import SharedFolder
    from lockstep.protocol.confinement import Allowance

    try:
        text = options.pop("confine") or "null"
        options["allowance"] = msgspec.json.decode(text, type=Allowance | None)
    except msgspec.DecodeError as error:
        raise click.BadParameter(str(error), param_hint="--confine") from None
    shared, minutes = options.pop("checkpoints"), options.pop("checkpoint_minutes")
    config = NodeConfig(
        checkpoints=shared and SharedFolder(str(Path(shared).absolute()), 60 * minutes),
        machine=machine or machine_name(),
        controllers=[parse_address(each) for each in controllers.split(",")],
        bind=bind or options["host"],
        **options,
    )
    with _skipping_finalization():
        serve(with_secrets_hidden(config))


@click.command()
@click.option("--name", required=True, help="The name in its credential.")
@_listen
@click.option("--ledger", required=True, metavar="URL", help="Such as etcd://HOST:PORT,...")
@click.option("--steering-notes", type=Path, hidden=True)
@_credential
@_log_level
def controller(name: str, listen: str, log_level: str, **options: Any) -> None:
    """Run one controller. Of those that share a ledger, one leads and the others stand by."""
    _begin(name, log_level)
    from lockstep.controller.server import ControllerConfig, serve

    bind, port = parse_address(listen)
    serve(ControllerConfig(name=name, bind=bind, port=port, **options))


@click.command()
@click.option("--file", required=True, type=Path, help="The SQLite database.")
@_listen
@_credential
@_log_level
def ledger(file: Path, listen: str, credential: Path, log_level: str) -> None:
    """Serve a SQLite ledger to the controllers of a cluster on one machine."""
    _begin("ledger", log_level)
    from lockstep.ledger.service import serve

    service.run(lambda: serve(file, parse_address(listen), Credential(credential)))


@click.command()
@click.option("--members", required=True, metavar="HOST:PORT,...", help="Their client ports.")
@click.option("--number", required=True, type=click.IntRange(0), help="Its place among them.")
@click.option("--bind", required=True, help="The IP address to listen on.")
@click.option("--data", required=True, type=Path, help="Its folder, on this machine's own disk.")
@click.option("--program", type=Path, help="The etcd executable.  [default: from the PATH]")
@_credential
@_log_level
def etcd(
    members: str, program: Path | None, credential: Path, log_level: str, **options: Any
) -> None:
    """Run one etcd member, and replace it safely if its disk may be behind."""
    _begin(f"etcd-{options['number']}", log_level)
    from lockstep.cluster.etcd_member import EtcdMember
    from lockstep.cluster.etcd_program import find_etcd

    member = EtcdMember(
        members=[parse_address(each) for each in members.split(",")],
        program=find_etcd(program),
        credential=Credential(credential),
        **options,
    )
    service.run(member.serve)


@contextlib.contextmanager
def _skipping_finalization() -> Iterator[None]:
    """Links' threads run on in compiled code, and would crash once Python or OpenSSL is gone."""
    status = 1
    atexit.register(lambda: os._exit(status))  # An error has been printed by then.
    yield
    status = 0


def _begin(name: str, log_level: str) -> None:
    die_with_supervisor()
    log_as_json(name, log_level)
