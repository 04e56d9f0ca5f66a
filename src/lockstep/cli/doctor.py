"""`lockstep doctor` and `lockstep install-etcd`."""

import os
import tempfile
from pathlib import Path

import click
import msgspec

from lockstep.cli.options import cluster_option, json_option
from lockstep.client import access
from lockstep.cluster import etcd_install
from lockstep.cluster.admin import ACCESS_FILE
from lockstep.cluster.doctor import examine_cluster, examine_hosts, examine_machine
from lockstep.cluster.etcd_program import checked_version, find_etcd
from lockstep.cluster.hosts.hosts import divide, read_cluster_file
from lockstep.cluster.launch import keep_control, state_folder
from lockstep.errors import LockstepError
from lockstep.net.authority import Authority

_COLOURS = {"ok": "green", "warning": "yellow", "problem": "red"}


@click.command()
@click.argument(
    "file", required=False, type=click.Path(exists=True, dir_okay=False, path_type=Path)
)
@click.option("--data", type=Path, default=".", help="Try this folder's disk.  [default: .]")
@cluster_option
@json_option
@click.pass_context
def doctor(
    context: click.Context, file: Path | None, data: Path, cluster: Path | None, as_json: bool
) -> None:
    """Check this machine, or every host of a cluster FILE, and the cluster if there is one.

    The exit status is 1 if something needs mending.
    """
    if file is None:
        findings = examine_machine(data)
        if cluster or os.environ.get(access.VARIABLE) or access.default_path().exists():
            findings += examine_cluster(access.find(cluster))
    else:
        described = keep_control(read_cluster_file(file), state_folder(file), lambda _: None)
        with tempfile.TemporaryDirectory() as folder:  # Checks need the roles, not the real keys.
            findings = examine_hosts(described, divide(described, Authority(Path(folder))))
        if (own := cluster or state_folder(file) / ACCESS_FILE).exists():
            findings += examine_cluster(access.find(own))

    if as_json:
        click.echo(msgspec.json.encode(findings))
    else:
        titles = [f"{each.host} {each.check}".strip() for each in findings]
        width = max(map(len, titles))
        for title, each in zip(titles, findings, strict=True):
            level = click.style(f"{each.level:8}", fg=_COLOURS[each.level])
            click.echo(f"{level} {title:{width}}  {each.found}")
            if each.mend:
                click.echo(f"{'':{width + 11}}{each.mend}.")
    context.exit(any(each.level == "problem" for each in findings))


@click.command()
@click.argument("archive", required=False)
def install_etcd(archive: str | None) -> None:
    """Get the etcd that a cluster of several hosts needs, unless this host has a good one.

    It needs no root, and checks the download's checksum and version. Without internet access,
    give the path or URL of a copy of etcd's release ARCHIVE.
    """
    try:
        program = find_etcd()
    except LockstepError:
        program = etcd_install.install(archive)
    click.echo(f"{program} is etcd {'.'.join(map(str, checked_version(program)))}.")
