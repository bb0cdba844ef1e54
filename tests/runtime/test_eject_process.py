"""An eject station is closed before each orderly stop, so that it leaves no permit in doubt."""

import signal
import subprocess
import sys
from unittest.mock import Mock

import pytest

from skerry.runtime.eject_process import run_eject
from skerry.site_plan import PlanChanged


def test_sigterm_ends_it_only_once_it_has_been_closed():
    program = """if True:
        import math, signal
        from unittest.mock import Mock
        from skerry.runtime import eject_process
        from skerry.runtime.drivers import deferred_sigterm
        from skerry.runtime.drivers.wakeup import Wakeup

        def step(now, frames):
            signal.raise_signal(signal.SIGTERM)
            return math.inf

        def close(now):
            print("closed", flush=True)
            return True

        eject_process._CLOSE_S = 3600.0
        deferred_sigterm.install()
        eject_process.run_eject(Mock(step=step, close=close), dock=Wakeup(), wire=Wakeup(), sensor=Wakeup())
    """
    done = subprocess.run([sys.executable, "-c", program], capture_output=True, check=False, timeout=600)
    assert (set(done.stdout.split()), done.returncode) == ({b"closed"}, -signal.SIGTERM)


def test_so_does_a_plan_for_which_it_has_to_restart():
    eject, link = Mock(**{"step.side_effect": PlanChanged(Mock())}), Mock(fileno=lambda: 0)
    with pytest.raises(PlanChanged):
        run_eject(eject, dock=link, wire=link)
    eject.close.assert_called_once()
