"""A fake site with three chutes, for the stories about parcels that have several."""

import math

from skerry.model.tasks import StatusCode
from tests.induct.fake_site import EJECT, HOME, FakeSite, on_time

NEAR, MIDDLE, FAR = ALL = EJECT, EJECT + 1, EJECT + 2


class ChuteSite(FakeSite):
    """A robot is loaded within 3 s, reaches `NEAR` 10 s later, and needs 3 s to each next chute."""

    def __init__(self, inducts=3, robots=1, chutes="S.....S.....S", **more):
        super().__init__(inducts, robots, chutes=chutes, **more)

    def sort(self, barcode, *ejects, **more):
        assert self.submit(barcode, ejects[0], ejects=ejects, **more) is StatusCode.SAVED

    def fill(self, *chutes, full=True):
        for chute in chutes:
            self.hardware[chute].full = full
            self.call(chute)

    def empty(self, *chutes):
        self.fill(*chutes, full=False)

    def bound_for(self, barcode, at=HOME):
        return self.status(barcode, at).task_request.eject

    def went_down(self, barcode, at=HOME):
        """The one chute that took it, which its outcome has to name."""
        chutes = self.floor.eject_ids
        [chute] = [chute for chute in chutes for taken in self.hardware[chute].taken if taken == barcode]
        assert (self.outcome(barcode, at), self.bound_for(barcode, at)) == ("delivered", chute)
        return chute

    def row(self, at=HOME):
        [row] = [row for row in self.nodes[at]._held[HOME].ledger.rows.values() if not row.is_page]
        return row

    def hold_with_a_permit(self, barcode, *ejects):
        """Its carrier stands at `NEAR`, which has a permit and whose gate is stuck."""
        self.hardware[NEAR].busy_until = math.inf
        self.sort(barcode, *ejects)
        self.run(16)
        assert self.row().holders == {NEAR}

    def free_the_gate(self):
        self.hardware[NEAR].busy_until = 0.0

    def heal(self):
        self.fate = on_time
        self.cut.clear()
        self.parted.clear()
