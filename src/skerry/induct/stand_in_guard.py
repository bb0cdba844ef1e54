"""Keeps a station's knowledge that its site is real (`model/real_hardware.py`), and acts when that grows.

The station learns it from the plan, its own belt, a chute's state, a robot's report, and the header of any
ledger that it holds. It writes the result into its own ledger's header. So the knowledge outlasts a lost
disk, and spreads from ledger to ledger. Each `Ask` tells it to the vehicle, which refuses an unsafe loading.

In a trial no parcel exists, so any belt can present any parcel. Once something is real, a belt that gives
only its head is first-in, first-out, whatever the plan says.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from skerry.induct.loading.handover import HandoverControl
from skerry.induct.roles.ledger_roles import HeldLedger
from skerry.model.evidence import ParcelEvidence
from skerry.model.ledger_rows import LedgerHeader
from skerry.model.node_names import NOBODY, NodeId
from skerry.model.ports import NodeContext
from skerry.model.real_hardware import Real


class StandInGuard:
    def __init__(
        self, context: NodeContext, held: Mapping[NodeId, HeldLedger], handover: HandoverControl
    ) -> None:
        self._context = context
        self._held = held
        self._ledger = held[context.me].ledger
        self._handover = handover

    def learn(self) -> None:
        """Call it before the belt is used, and again after each new plan, which resets the equipment."""
        context, hardware = self._context, self._context.hardware
        hardware.learn(max(held.ledger.header.real for held in self._held.values()))
        if hardware.real and hardware.gives_only_its_head and not context.equipment.is_fifo:
            context.equipment = replace(context.equipment, belt="fifo")

    def record(self) -> None:
        """Call it while the station serves. Stand-ins may have been given parcels that are still here."""
        ledger, real = self._ledger, self._context.hardware.real
        if real <= ledger.header.real:
            return
        self._context.recorder.event("site_is_real", real=real.name.lower())
        ledger.write_header(LedgerHeader(real=real))
        loaded = [row for row in ledger.rows.values() if row.carrier != NOBODY]
        for row in loaded:
            if row.open and ParcelEvidence.SEEN not in row.evidence:
                ledger.write(replace(row, evidence=row.evidence | ParcelEvidence.UNVOUCHED))
        if real is Real.VEHICLES and (loaded or ledger.header.horizon):
            self._handover.stop_stand()
