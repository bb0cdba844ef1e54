"""This computer's share of a site, as `skerry up SITE` runs it."""

import os
import secrets
import shlex
import socket
import time
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from importlib import import_module
from math import inf
from pathlib import Path

import click

from skerry.admin.bundle import check_real_hardware_is_declared
from skerry.admin.installing import hosts_in
from skerry.admin.locations import host_meant, is_this_computer, nodes_by_host, why_unreachable
from skerry.admin.site_folder import SiteFolder
from skerry.cli.console import CONSOLE_PORT, listen_and_announce
from skerry.cli.node import run_node
from skerry.client.transport import Transport
from skerry.console.server import run
from skerry.console.site_server import site_application
from skerry.model.errors import BadInput, as_bad_input
from skerry.model.node_names import Kind, NodeId, in_words, name_of
from skerry.runtime.addresses import resolve
from skerry.runtime.drivers.udp_link import bind_udp
from skerry.runtime.supervisor import Supervisor
from skerry.site_plan import MemberStatus, SitePlan

_CONSOLE = "console"
_POLL_S = 0.5
_STOP_BEYOND_A_LIFT_S = 30.0  # longer than any node defers SIGTERM for a transfer
_EXPLAIN_AFTER_S = 10.0


class LocalSite:
    """With no `hosts`, it has every node whose address is one of this computer's."""

    def __init__(self, folder: SiteFolder, hosts: Sequence[str], ca: Path | None) -> None:
        self._folder, self._ca, self._signed = folder, ca, folder.plan()
        self._hosts = {host_meant(self._signed.plan, host) for host in hosts}
        stop_s = self._signed.plan.settings.handling_s + _STOP_BEYOND_A_LIFT_S
        self._supervisor = Supervisor(folder.path / "logs", self._say, stop_s)
        self._token, self._view_key = os.environ.get("SKERRY_TOKEN"), secrets.token_urlsafe()
        self._explain_at = inf  # why a station is not ready

    def run(self, console_at: tuple[str, int | None] | None) -> None:
        nodes, supervisor = self._checked_nodes(), self._supervisor
        has_token = self._folder.endpoints_file.exists()
        transport = Transport(self._folder.endpoints_file, self._ca, token=self._token) if has_token else None
        listener = _listen(*console_at, self._view_key) if console_at and has_token else None
        import_module("skerry.runtime.induct_process")  # once, and not in each station
        self._folder.note_that_it_may_have_run()
        with supervisor:
            self._start(nodes)
            self._explain_at = time.monotonic() + _EXPLAIN_AFTER_S
            if listener:
                supervisor.start(_CONSOLE, partial(self._serve_console, listener), [listener.fileno()])
            elif console_at:
                self._say(f"There is no console, since that needs {self._folder.endpoints_file}.")
            while supervisor.wait(_POLL_S):
                if not supervisor.alive - {_CONSOLE}:
                    raise BadInput("no node is left running")
                self._follow_the_plan()
                if transport and self._announce_if_ready(transport):
                    transport.close()
                    transport = None

    def _own_hosts(self) -> dict[str, list[NodeId]]:
        """A bundle has only one, though on loopback every host is this computer."""
        plan, is_bundle = self._signed.plan, not self._folder.draft_file.exists()
        hosts = hosts_in(self._folder, plan) if is_bundle else nodes_by_host(plan)
        is_meant = self._hosts.__contains__ if self._hosts else is_this_computer
        return {host: hosts[host] for host in filter(is_meant, hosts)}

    def _nodes(self) -> list[NodeId]:
        return [node for nodes in self._own_hosts().values() for node in nodes]

    def _checked_nodes(self) -> list[NodeId]:
        """Nothing is started if some of them already run."""
        plan, nodes, logs = self._signed.plan, self._nodes(), self._folder.path / "logs"
        if not nodes:
            first = next(iter(nodes_by_host(plan)))
            raise BadInput(
                f"no node has an address of this computer. Pack a host's files: `skerry bundle {first}`"
            )
        check_real_hardware_is_declared(self._folder, self._signed)
        for node in nodes:
            with as_bad_input(plan.labels.both(name_of(node)), BadInput):
                bind_udp(resolve(plan.nodes[node].wire or plan.nodes[node].dock)).close()
        with as_bad_input(f"{logs}: can't make it", OSError, briefly=True):
            logs.mkdir(exist_ok=True)
        if edits := self._folder.unapplied_edit(self._signed):
            self._say(f"{edits}. Nodes go by that only after `skerry plan apply`.")
        if why := why_unreachable(plan, self._own_hosts()):
            self._say(f"{why}.")
        return nodes

    def _start(self, nodes: Sequence[NodeId]) -> None:
        for name in map(name_of, nodes):
            if self._supervisor.must_stop:  # hundreds of nodes take a minute to start
                return
            self._supervisor.start(name, partial(run_node, self._folder.path / f"{name}.toml", None))
        self._say(f"Started {in_words(nodes)}. Each logs to {self._supervisor.log_of('NAME')}.")

    def _follow_the_plan(self) -> None:
        """A new plan may add a node, or mend what one has refused."""
        with suppress(BadInput, OSError):
            if self._folder.plan_file.read_bytes() != self._signed.data:
                self._signed, known = self._folder.plan(), self._supervisor.alive | self._supervisor.stopped
                if absent := [node for node in self._nodes() if name_of(node) not in known]:
                    self._start(absent)

    def _serve_console(self, listener: socket.socket) -> None:
        run(site_application(self._folder.path, self._ca, self._token, self._view_key), listener)

    def _announce_if_ready(self, transport: Transport) -> bool:
        """Only this computer's induct stations are asked."""
        alive = self._supervisor.alive
        inducts = [name for name in transport.inducts if name in alive]
        if not inducts:
            return False
        for name in inducts:
            if not (reply := transport.ask(name, "GET", "/readyz", None, 1.0)).ok:
                if time.monotonic() >= self._explain_at:
                    self._explain_at = inf
                    self._say(f"{name} is not ready yet: {reply.detail}")
                return False
        trial = f" Try: `{_first_submission(self._signed.plan, self._folder.path, inducts[0])}`"
        self._say("Ready." if self._signed.plan.settings.equipment.declared else f"Ready.{trial}")
        return True

    def _say(self, text: str) -> None:
        with suppress(OSError):  # the nodes run on if nobody reads this
            click.echo(self._signed.plan.labels.in_text(text))


def _first_submission(plan: SitePlan, site: Path, induct: str) -> str:
    ejects = plan.existing(Kind.EJECT)
    eject = name_of(max(ejects, key=lambda node: ejects[node].status is MemberStatus.OPEN))
    stations = f"--induct {plan.labels.label(induct)} --eject {plan.labels.label(eject)}"
    return (
        f"skerry submit PARCEL-1 {stations} --scanned-at $(date -u +%FT%TZ) --site {shlex.quote(str(site))}"
    )


def _listen(address: str, port: int | None, view_key: str) -> socket.socket:
    if port is None:
        with suppress(BadInput):
            return listen_and_announce("Console", address, CONSOLE_PORT, view_key)
    return listen_and_announce("Console", address, port or 0, view_key)
