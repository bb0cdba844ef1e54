"""How the run is going, on standard error: one line that is redrawn on a terminal, and a few in a log."""

import shutil
import sys
import time
from collections.abc import Mapping
from pathlib import Path

from skerry_testbed import STARTED_AT
from skerry_testbed.machine.run_context import RunContext

_COUNTS = ("running", "groups", "saved", "refused", "open", "delivered", "undeliverable", "cores")


class Progress:
    """Prints the state of the run, at a bounded rate."""

    def __init__(self, run_context: RunContext) -> None:
        self._run_context = run_context
        self._terminal = sys.stderr.isatty()
        self._every_s = 0.25 if self._terminal else 10.0
        self._shown_at = time.monotonic()
        self._started = False

    def wait(self, what_for: str) -> None:
        self._now_and_then(f"waiting for {what_for}")

    def ready(self, endpoints: Path, dashboard: str) -> None:
        # The token unlocks the page's buttons. It is shown to a person, and kept out of logs.
        link = f"{dashboard}/#token={self._run_context.machines.token}" if self._terminal else dashboard
        self.say(f"ready: addresses and token in {endpoints}; the dashboard is at {link}")

    def show(self, status: Mapping[str, object]) -> None:
        run_context, scenario = self._run_context, self._run_context.fleet_setup.scenario
        if not self._started:
            self._started = True
            took_s = time.monotonic() - STARTED_AT
            strategy, nodes = run_context.strategy.name, len(run_context.mine)
            self.say(f"{scenario.name}, {strategy}: {nodes} node processes in {took_s:.1f} s")
        t = float(str(status["t"]))
        when = f"{t:.0f} s"
        if not run_context.endless:
            when += f" of {scenario.duration_s:g}" if t < scenario.duration_s else ", draining"
        parts = [f"{status[name]} {name}" for name in _COUNTS if status.get(name)]
        if run_context.machines.count > 1:
            parts.append(f"machines {status['machines']}")
        self._now_and_then(f"{when}: {', '.join(parts)}")

    def say(self, line: str) -> None:
        self.end()
        print(line, file=sys.stderr, flush=True)

    def end(self) -> None:
        if self._terminal:
            print("\r\x1b[K", end="", file=sys.stderr, flush=True)

    def _now_and_then(self, line: str) -> None:
        if time.monotonic() - self._shown_at < self._every_s:
            return
        self._shown_at = time.monotonic()
        if self._terminal:
            self.end()
            print(line[: shutil.get_terminal_size().columns - 1], end="", file=sys.stderr, flush=True)
        else:
            self.say(line)
