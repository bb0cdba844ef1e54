"""`skerry full`: what the button of a chute without a sensor does."""

from pathlib import Path

import click

from skerry.admin.site_folder import SiteFolder
from skerry.model.errors import BadInput, as_bad_input
from skerry.model.node_names import Kind, id_of, kind_of
from skerry.runtime.config_files import EjectFile, read_file
from skerry.runtime.drivers.chute_button import ChuteWithButton


@click.command()
@click.argument("eject")
@click.option("--undo", is_flag=True, help="It has been emptied.")
@click.option(
    "--site",
    type=click.Path(path_type=Path),
    default=".",
    envvar="SKERRY_SITE",
    show_envvar=True,
    help="The folder that has the eject station's own file.",
)
def full(eject: str, undo: bool, site: Path) -> None:
    """Report a chute as full. Run it on its eject station's machine."""
    eject = SiteFolder(site).name_of(eject)
    if kind_of(id_of(eject)) is not Kind.EJECT:
        raise BadInput(f"{eject}: expected an eject station")
    node = read_file((site.parent if site.is_file() else site) / f"{eject}.toml", EjectFile)
    if not node.disk.exists():
        remedy = f"run this on its machine, or use `skerry drain {eject}`"
        raise BadInput(f"{eject} has never run here, since there is no {node.disk}: {remedy}")
    with as_bad_input(f"{node.button}: can't write it", OSError, briefly=True):
        ChuteWithButton(node.button).press(not undo)
    click.echo(f"{eject} is {'no longer ' * undo}full")
