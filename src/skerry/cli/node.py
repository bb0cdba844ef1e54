"""`skerry robot`, `induct`, `eject` and `mirror`: one node of a site."""

import errno
import fcntl
import logging
import os
import signal
import socket
import sqlite3
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import click

from skerry.admin.site_folder import SiteFolder
from skerry.model.errors import BadInput, MustStop, RunFailed
from skerry.model.formats import FORMAT
from skerry.runtime.config_files import kind_in_file
from skerry.runtime.drivers import deferred_sigterm
from skerry.runtime.drivers.sqlite_disk import DiskLocked
from skerry.runtime.launch import OnPlanFile, launch_eject, launch_induct, launch_mirror, launch_robot
from skerry.runtime.logs import end_log
from skerry.site_plan import SignedPlan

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
    if difference := folder.unapplied_edit(given):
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
def _run(
    launch: Callable[[Path, OnPlanFile | None], None],
    config: Path,
    on_plan_file: OnPlanFile | None = _warn_of_unapplied_edits,
) -> None:
    # Whatever a node has promised is on its disk already, so being killed is the one way to stop.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    deferred_sigterm.install()
    is_second_copy = _is_running_already(config)
    try:
        launch(config, on_plan_file)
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
def node(config: Path) -> None:
    """Run whichever node a config file names. One service unit can so run any of them."""
    run_node(config, _warn_of_unapplied_edits)


@_restartable()
def run_node(config: Path, on_plan_file: OnPlanFile | None) -> None:
    launches = {
        "robot": launch_robot,
        "induct": launch_induct,
        "eject": launch_eject,
        "mirror": launch_mirror,
    }
    _run(launches[kind_in_file(config)], config, on_plan_file)
