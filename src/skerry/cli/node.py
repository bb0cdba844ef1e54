"""`skerry robot`, `induct`, `eject` and `mirror`: one node of a site. `skerry init` writes their files."""

import errno
import fcntl
import itertools
import logging
import os
import re
import signal
import socket
import sqlite3
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import click
from msgspec.structs import replace

from skerry.admin.locations import Location, check_zone
from skerry.admin.new_site import write_site
from skerry.admin.plan_review import SINGLE_COPY
from skerry.admin.protection import protection_in_words
from skerry.admin.site_folder import SiteFolder
from skerry.cli.lif_options import lif_options
from skerry.floors.lif import LifOptions
from skerry.model.errors import BadInput, MustStop, RunFailed
from skerry.model.formats import FORMAT
from skerry.runtime.config_files import kind_in_file
from skerry.runtime.drivers import deferred_sigterm
from skerry.runtime.drivers.sqlite_disk import DiskLocked
from skerry.runtime.launch import OnPlanFile, launch_eject, launch_induct, launch_mirror, launch_robot
from skerry.runtime.logs import end_log
from skerry.site_plan import SignedPlan, describe

log = logging.getLogger("skerry.node")

_config = click.argument("config", type=click.Path(path_type=Path))

_SHORTAGES = (errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.ENOBUFS, errno.ENOSPC, errno.EDQUOT)
_PASSING_FAULTS = (errno.EIO, errno.EAGAIN, errno.EBUSY, errno.ENETDOWN, errno.ESTALE, errno.ETIMEDOUT)
_PASSING_SQLITE_CODES = (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR, sqlite3.SQLITE_NOMEM)


def _warn_of_unapplied_edits(plan_file: Path, given: SignedPlan) -> None:
    """On a machine that has the operator's files too, somebody may expect a restart to apply them."""
    folder = SiteFolder(plan_file)
    if given.plan.format < FORMAT:
        log.warning("plan_of_earlier_release", extra={"remedy": "run `skerry plan apply` once"})
    try:
        as_if_signed_now = replace(given.plan, format=FORMAT)
        changes = describe(as_if_signed_now, folder.next_plan([given])) if folder.draft_file.exists() else []
    except BadInput as error:
        changes = [str(error)]
    if changes:
        difference = f"{folder.draft_file} or its map differs from plan version {given.version}: {changes[0]}"
        remedy = "run `skerry plan apply`"
        log.warning("edits_not_applied", extra={"difference": difference, "remedy": remedy})


def _may_pass(error: BaseException | None) -> bool:
    """Whether this error, or one that led to it, is the machine's and may be gone at the next start."""
    match error:
        case None:
            return False
        case socket.gaierror():
            return error.errno == socket.EAI_AGAIN
        case OSError():
            return error.errno in _SHORTAGES + _PASSING_FAULTS
        case sqlite3.Error():
            return getattr(error, "sqlite_errorcode", 0) & 0xFF in _PASSING_SQLITE_CODES
    return _may_pass(error.__context__)


@contextmanager
def _restartable() -> Iterator[None]:
    """Bad input exits with 2, after which systemd leaves a node off. So a passing error must not."""
    try:
        yield
    except BadInput as error:
        if _may_pass(error):
            raise RunFailed(str(error)) from None
        raise


def _is_running_already(config: Path) -> bool:
    """A node locks its file until its process ends. A tool that has opened the node's disk does not."""
    try:
        fcntl.flock(os.open(config, os.O_RDONLY | os.O_NONBLOCK), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False


@_restartable()
def _run(launch: Callable[[Path, OnPlanFile], None], config: Path) -> None:
    # Whatever a node has promised is on its disk already, so being killed is the one way to stop.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    deferred_sigterm.install()
    is_second_copy = _is_running_already(config)
    try:
        launch(config, _warn_of_unapplied_edits)
    except DiskLocked:
        if is_second_copy:
            raise MustStop(f"{config}: this node is running already. Leave this second copy off") from None
        raise
    except (BadInput, RunFailed):
        raise
    except Exception as error:
        log.critical("crashed", exc_info=True)
        raise RunFailed(f"the node stopped: {error!r}") from None
    finally:
        end_log()


@click.command()
@_config
def robot(config: Path) -> None:
    """Run one robot from its config file."""
    _run(launch_robot, config)


@click.command()
@_config
def induct(config: Path) -> None:
    """Run one induct station from its config file."""
    _run(launch_induct, config)


@click.command()
@_config
def eject(config: Path) -> None:
    """Run one eject station from its config file."""
    _run(launch_eject, config)


@click.command()
@_config
def mirror(config: Path) -> None:
    """Run one mirror, which holds copies of the stations' tasks, from its config file."""
    _run(launch_mirror, config)


@click.command()
@_config
@_restartable()
def node(config: Path) -> None:
    """Run whichever node a config file names. One service unit can so run any of them."""
    launches = {
        "robot": launch_robot,
        "induct": launch_induct,
        "eject": launch_eject,
        "mirror": launch_mirror,
    }
    _run(launches[kind_in_file(config)], config)


def _capability(option: str) -> tuple[str, range]:
    if not (given := re.fullmatch("(.*)=([0-9]{1,5})(?:-([0-9]{1,5}))?", option)):
        raise BadInput(f"--capability {option}: expected a name and robots' numbers, such as oversize=0-4")
    return given[1], range(int(given[2]), int(given[3] or given[2]) + 1)


def _location(option: str) -> Location:
    host, has_zone, zone = option.partition("=")
    return Location(host, check_zone(zone) if has_zone else "")


@click.command(context_settings={"show_default": True})
@click.argument("map_path", metavar="MAP", type=click.Path(path_type=Path))
@click.option("--out", required=True, type=click.Path(path_type=Path), help="A new or empty folder.")
@click.option("--robots", default=3, help="How many robots the site has.")
@click.option("--inducts", default=0, type=click.IntRange(0), help="Keep this many of the map's; 0: all.")
@click.option("--ejects", default=0, type=click.IntRange(0), help="Keep this many of the map's; 0: all.")
@click.option(
    "--host",
    multiple=True,
    default=["127.0.0.1"],
    metavar="ADDRESS[=ZONE]",
    help="A computer of the site. If it is repeated, the stations take them in turn, and those with no "
    "induct station get the mirrors that the site needs.",
)
@click.option("--port", default=7400, type=click.IntRange(1, 65535), help="The first of the ports to use.")
@click.option(
    "--accept", multiple=True, type=click.Choice([SINGLE_COPY]), help="Make a site of one induct station."
)
@click.option(
    "--belt",
    default="any",
    type=click.Choice(["any", "fifo"]),
    help="fifo: only a belt's head can be loaded.",
)
@click.option(
    "--capability",
    multiple=True,
    metavar="NAME=FIRST-LAST",
    help="Give it to these robots, as in oversize=0-4. It may be repeated.",
)
@click.option("--cell-m", default=1.0, type=click.FloatRange(0.1, 100), help="The room that a vehicle needs.")
@lif_options
def init(
    map_path: Path,
    out: Path,
    robots: int,
    inducts: int,
    ejects: int,
    host: tuple[str, ...],
    port: int,
    accept: tuple[str, ...],
    belt: str,
    capability: tuple[str, ...],
    cell_m: float,
    lif: LifOptions,
) -> None:
    """Write a site's config files and keys from a map, or from a LIF layout (.lif or .json)."""
    ports, capabilities = itertools.count(port), list(map(_capability, capability))
    computers = list(map(_location, host))
    names = write_site(
        map_path,
        out,
        robots,
        inducts,
        ejects,
        computers,
        ports,
        accept,
        belt,
        capabilities,
        cell_m=cell_m,
        lif=lif,
    )
    click.echo(f"Wrote {len(names)} nodes to {out}. Start each with its own command:")
    for kind, same in itertools.groupby(names, lambda name: name.partition("-")[0]):
        first, *others = same
        click.echo(f"  skerry {kind} {out / first}.toml" + (f"    # up to {others[-1]}" if others else ""))
    for line in protection_in_words(SiteFolder(out).plan().plan):
        click.echo(line)
    task = 'PARCEL-1 --induct induct-0 --eject eject-0 --scanned-at "$(date -u +%FT%TZ)"'
    click.echo(f"Then: skerry submit {task} --site {out}")
