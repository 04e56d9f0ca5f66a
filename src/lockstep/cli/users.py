"""Users: their access, their caps and their use of cores."""

from datetime import datetime
from pathlib import Path

import click
import msgspec

from lockstep.cli.options import cluster_option, json_option, print_json
from lockstep.cli.views import table
from lockstep.client import access
from lockstep.client.remote import connect
from lockstep.client.usage import PERIODS
from lockstep.cluster import admin
from lockstep.errors import LockstepError
from lockstep.words import count

_DAY = click.DateTime(["%Y-%m-%d"])


@click.group()
def user() -> None:
    """Give and revoke access. This needs the cluster's state folder, which has its keys."""


@user.command()
@click.argument("name")
@click.option("--out", type=Path, help="The access file to write.  [default: NAME.pem]")
@click.option("--admin", "is_admin", is_flag=True, help="May drain nodes and change any run.")
@cluster_option
def add(name: str, out: Path | None, is_admin: bool, cluster: Path | None) -> None:
    """Write an access file for NAME."""
    out = out or Path(f"{name}.pem")
    admin.add_user(admin.state_of(access.find(cluster)), name, out, is_admin)
    click.echo(f"Give {out} to {name} alone, to keep as ~/.config/lockstep/access.pem.")


@user.command()
@click.argument("name")
@cluster_option
def revoke(name: str, cluster: Path | None) -> None:
    """Make NAME's access file useless. Their runs go on."""
    admin.revoke_user(admin.state_of(access.find(cluster)), name)
    click.echo(f"{name} has no access any more.")


@user.command()
@click.argument("name")
@click.argument("cores")
@cluster_option
def cap(name: str, cores: str, cluster: Path | None) -> None:
    """Keep NAME's runs on nodes with at most CORES cores in all. `none` lifts that."""
    if not (cores == "none" or cores.isdecimal()):
        raise click.UsageError(f"CORES is a number or `none`, not {cores!r}")
    if name not in (each.name for each in admin.list_users(admin.state_of(access.find(cluster)))):
        raise LockstepError(f"there is no user {name!r}")
    connect(cluster).cap(name, most := None if cores == "none" else int(cores))
    click.echo(f"{name} has " + (f"at most {count(most, 'core')}." if most else "no cap."))


@click.command()
@click.option("--since", type=_DAY, metavar="YYYY-MM-DD", help="The first day, in UTC.")
@click.option("--until", type=_DAY, metavar="YYYY-MM-DD", help="The last day.")
@click.option("--by", type=click.Choice([*PERIODS]), default="month", show_default=True)
@cluster_option
@json_option
def usage(
    since: datetime | None, until: datetime | None, by: str, cluster: Path | None, as_json: bool
) -> None:
    """Report the core-hours that each user's runs were granted, deleted runs included."""
    rows = connect(cluster).usage(since and since.date(), until and until.date(), by)
    if as_json:
        print_json(rows)
        return
    cells = ((e["period"], e["user"], f"{e['core_hours']:,.2f}", e["cap"] or "") for e in rows)
    click.echo(table([("PERIOD", "USER", "CORE-HOURS", "CAP"), *cells]))


@user.command("list")
@cluster_option
@json_option
def list_users(cluster: Path | None, as_json: bool) -> None:
    """List everyone who was given access."""
    users = admin.list_users(admin.state_of(access.find(cluster)))
    if as_json:
        click.echo(msgspec.json.encode(users))
        return
    width = max(len(each.name) for each in users)
    for each in users:
        standing = "revoked" if each.revoked else "admin" if each.admin else "user"
        click.echo(f"{each.name:{width}}  {standing:7}  {each.serial}")
