"""`lockstep dashboard` and `lockstep link`."""

import asyncio
import signal
import ssl
from hashlib import sha256
from pathlib import Path
from urllib.parse import urlsplit

import click

from lockstep.cli.options import cluster_option
from lockstep.client import access
from lockstep.dashboard import passes, server
from lockstep.dashboard.sources import ClusterSource, FolderSource


@click.command()
@click.argument(
    "out", required=False, type=click.Path(exists=True, file_okay=False, path_type=Path)
)
@cluster_option
@click.option(
    "--host", default="127.0.0.1", show_default=True, help="Any but loopback is served with TLS."
)
@click.option("--port", type=click.IntRange(0, 65535), help="[default: 7410, or a free one]")
@click.option(
    "--certificate",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    help="A PEM file with a certificate that browsers trust, and its key.",
)
def dashboard(
    out: Path | None, cluster: Path | None, host: str, port: int | None, certificate: Path | None
) -> None:
    """Serve a live web page and Prometheus metrics, and print a link that logs you in.

    It shows the cluster or, with OUT, that output folder's run, while it runs and afterwards.
    """
    source = FolderSource(out, cluster) if out else ClusterSource(access.find(cluster))

    def ready(url: str, own_pass: str) -> None:
        click.echo(_link(url, own_pass))
        if source.credential:
            click.echo(f"Others get their own link with: lockstep link {url}", err=True)
        if source.credential and url.startswith("https") and not certificate:
            click.echo(
                "Browsers will not know the certificate. Its SHA-256 fingerprint is "
                f"{_fingerprint(source.credential.path)}",
                err=True,
            )

    signal.signal(signal.SIGTERM, signal.default_int_handler)
    asyncio.run(server.serve(source, server.Options(host, port, certificate), ready))


@click.command()
@click.argument("url", required=False)
@cluster_option
@click.option(
    "--days",
    type=click.IntRange(1, passes.DAYS_MAX),
    default=7,
    show_default=True,
    help="How long it works, unless your credential is revoked.",
)
def link(url: str | None, cluster: Path | None, days: int) -> None:
    """Print a link that logs you in to the dashboard at URL.

    Without URL, print only the pass, which is the bearer token for Prometheus.
    """
    if url and urlsplit(url).scheme not in ("http", "https"):
        raise click.UsageError("write the dashboard's address in full, as in https://head:7410")
    signed = passes.sign(access.find(cluster).credential, days)
    click.echo(_link(url, signed) if url else signed)


def _link(url: str, token: str) -> str:
    """Browsers never send the part after the #, so it reaches no proxy's log."""
    return f"{url.partition('#')[0].rstrip('/')}/#pass={token}"


def _fingerprint(path: Path) -> str:
    text = path.read_text("utf-8-sig")
    own = text[text.index(ssl.PEM_HEADER) : text.index(ssl.PEM_FOOTER)] + ssl.PEM_FOOTER
    return sha256(ssl.PEM_cert_to_DER_cert(own)).hexdigest()
