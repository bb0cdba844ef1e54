"""`skerry up SITE` runs this computer's share of a site. `skerry up SCENARIO` belongs to the test bed."""

from pathlib import Path
from typing import Any

import click

from skerry.cli import plugged_in
from skerry.cli.site_options import ca_option, plain_http_option
from skerry.model.errors import BadInput


class _SiteOrScenario(click.Command):
    def make_context(
        self, info_name: str | None, args: list[str], parent: click.Context | None = None, **extra: Any
    ) -> click.Context:
        """Only a scenario has `--out`, and it always does."""
        if any(word.partition("=")[0] == "--out" for word in args) and (command := plugged_in("up")):
            return command.make_context(info_name, args, parent, **extra)
        return super().make_context(info_name, args, parent, **extra)


@click.command(cls=_SiteOrScenario)
@click.argument("site", type=click.Path(path_type=Path), default=".", envvar="SKERRY_SITE")
@click.option(
    "--host", multiple=True, help="Only this host's nodes. Default: all with this computer's addresses."
)
@click.option("--console/--no-console", default=True, help="It runs unless SITE has no endpoints.json.")
@click.option("--listen", metavar="ADDRESS", default="127.0.0.1", show_default=True, help="The console's.")
@click.option(
    "--port", type=click.IntRange(0, 65535), help="The console's. Default: 7380, or any that is free."
)
@ca_option
@plain_http_option
def up(
    site: Path,
    host: tuple[str, ...],
    console: bool,
    listen: str,
    port: int | None,
    ca: Path | None,
    accept: str | None,
) -> None:
    """Start a site's nodes on this computer and its console, or a scenario's fleet, until interrupted.

    SITE is a folder that `skerry init` wrote, or the one in a bundle. A node that ends is started again, and
    the logs are in SITE/logs.

    `skerry up SCENARIO --out DIR` starts an emulated fleet instead. Add --help to that for its options.
    """
    # A scenario's nodes are forked from this process too, and have no use for these.
    from skerry.admin.site_folder import SiteFolder
    from skerry.cli.console import check_listening
    from skerry.cli.local_site import LocalSite

    if not (folder := SiteFolder(site)).plan_file.is_file() or site.suffix == ".toml":
        raise BadInput(
            f"{site}: expected a site's folder, which has a site.plan, or a scenario and --out DIR"
        )
    if console:
        check_listening(listen, accept)
    LocalSite(folder, host, ca).run((listen, port) if console else None)
