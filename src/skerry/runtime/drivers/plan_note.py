"""How a robot that has lost its disk still knows that its site has traffic control.

A robot with traffic control crawls until a station has confirmed its plan, so an old plan does no harm. One
without it drives at full speed, and its plan file may be from before the site got traffic control. So a robot
with a real vehicle keeps a *plan note* beside its key: the later plan with which it last started.
"""

import logging
from contextlib import suppress
from pathlib import Path

from skerry.model.errors import BadInput
from skerry.site_plan import SignedPlan
from skerry.whole_file import write_file

log = logging.getLogger(__name__)


class PlanNote:
    def __init__(self, key_file: Path, name: str, installed: SignedPlan) -> None:
        self._path, self._is_needed = (
            key_file.with_name(f"{name}.plan"),
            not installed.plan.settings.has_scanners,
        )
        self.plan = installed
        """What the robot is to start with, unless its disk has a later plan."""
        with suppress(OSError, BadInput):
            if self._is_needed:
                noted = SignedPlan.read(self._path.read_bytes(), installed.site)
                self.plan = noted if noted.version > installed.version else installed

    def keep(self, signed: SignedPlan) -> None:
        """Call it at each start. A robot restarts for a plan that turns traffic control on or off."""
        if not self._is_needed or signed.plan.settings.has_scanners == self.plan.plan.settings.has_scanners:
            return
        try:
            write_file(self._path, signed.data)
            self.plan = signed
        except BadInput as error:
            remedy = "copy the newest site.plan to this robot, or it drives by its old one after a lost disk"
            log.warning("plan_note_unwritable", extra={"why": str(error), "remedy": remedy})
