"""`skerry bundle` packs a computer's files, and `skerry examples` copies those that come with Skerry."""

from pathlib import Path

import click

from skerry.admin.bundle import check_real_hardware_is_declared, pack
from skerry.admin.examples import EXAMPLES
from skerry.admin.installing import prepare
from skerry.admin.locations import host_meant, nodes_by_host
from skerry.admin.site_folder import SiteFolder
from skerry.cli.plan_change import site_option
from skerry.model.errors import BadInput, as_bad_input
from skerry.model.node_names import in_words
from skerry.whole_file import write_file


@click.command()
@click.argument("hosts", metavar="HOST...", nargs=-1)
@click.option("--all", "every", is_flag=True, help="Make one for each host of the site.")
@click.option("--out", default=".", type=click.Path(path_type=Path), help="The folder to write them to.")
@site_option
def bundle(hosts: tuple[str, ...], every: bool, out: Path, folder: SiteFolder) -> None:
    """Pack all that one computer needs as skerry-HOST.tar.gz, with its systemd units and no other's secrets.

    HOST is an address in the plan, or the name or label of a node on it.
    """
    if bool(hosts) == every:
        raise BadInput("expected either a HOST or --all")
    signed = folder.plan()
    check_real_hardware_is_declared(folder, signed)
    by_host = nodes_by_host(signed.plan)
    chosen = by_host if every else [host_meant(signed.plan, host) for host in hosts]
    if edits := folder.unapplied_edit(signed):
        click.echo(f"{edits}. A bundle has that only after `skerry plan apply`.", err=True)
    for host in chosen:
        packed = pack(folder, signed, by_host[host], f"skerry-{host}")
        _make_folder(out)
        folder.note_that_it_may_have_run()
        write_file(path := out / f"skerry-{host}.tar.gz", packed.data, secret=True)
        click.echo(f"Wrote {path}, for {signed.plan.labels.in_text(in_words(by_host[host]))}.")
        for what in packed.left_out:
            click.echo(f"  {what}. Put that on its computer yourself.", err=True)
    click.echo("A bundle has its nodes' keys. Unpack it on its own computer, and run its install.sh as root.")


@click.command(hidden=True)
@click.argument("packed", type=click.Path(path_type=Path))
@click.argument("installed", type=click.Path(path_type=Path))
def before_install(packed: Path, installed: Path) -> None:
    """For a bundle's install.sh: check that its folder PACKED may be copied over INSTALLED."""
    for note in prepare(SiteFolder(packed), SiteFolder(installed)):
        click.echo(note)


@click.command()
@click.argument("out", metavar="FOLDER", required=False, type=click.Path(path_type=Path))
def examples(out: Path | None) -> None:
    """List the example maps and inventory, the systemd units and the alert rules, or copy them to FOLDER."""
    files = sorted(EXAMPLES.iterdir())
    if out is None:
        click.echo("\n".join(path.name for path in files))
        return
    for path in files:
        if (copy := out / path.name).exists() and copy.read_bytes() != path.read_bytes():
            raise BadInput(f"{copy}: it would be overwritten. Give another folder")
    _make_folder(out)
    for path in files:
        write_file(out / path.name, path.read_bytes())
    click.echo(f"Copied {len(files)} files to {out}.")


def _make_folder(path: Path) -> None:
    with as_bad_input(f"{path}: can't make the folder", OSError, briefly=True):
        path.mkdir(parents=True, exist_ok=True)
