"""A chute without a sensor, which a person reports full through a file on its eject station's machine.

The chute is full while that file exists and holds anything but 0. So it may be the value of an input pin, or
be written by a button's own program or by `skerry full`. It outlasts a restart, as a full chute does.
"""

from collections.abc import Callable
from pathlib import Path

from skerry.runtime.drivers.bare_stand import BareStand
from skerry.runtime.drivers.threaded import ThreadedHardware

BUTTON_POLL_S = 0.25


class ChuteWithButton(BareStand):
    def __init__(self, full_file: Path) -> None:
        self._path = full_file

    def is_full(self) -> bool:
        """A file that can't be read counts as full, which `skerry status` then shows."""
        try:
            with self._path.open("rb") as file:
                return file.read(16).strip() != b"0"
        except FileNotFoundError:
            return False
        except OSError:
            return True

    def press(self, is_full: bool) -> None:
        if is_full:
            self._path.write_text("1\n")
        else:
            self._path.unlink(missing_ok=True)


class ThreadedChute(ThreadedHardware):
    """A chute that has a driver keeps its button."""

    def __init__(self, driver: object, button: ChuteWithButton, wake: Callable[[], None]) -> None:
        super().__init__(driver, "chute", wake)
        self._button = button

    def is_full(self) -> bool:
        return super().is_full() or self._button.is_full()
