"""A node's radio under `--strategy central`. Traffic's frames go on the air, the rest to the dispatcher."""

from skerry.grants.frames import MARK
from skerry.model.node_names import NodeId
from skerry_testbed.link_emulator.node_radio import EmulatedRadio
from skerry_testbed.machine.run_context import RunContext
from skerry_testbed.machine.system_calls import hear_bell, ring_bell


class _DispatchedRadio(EmulatedRadio):
    def __init__(self, run_context: RunContext, node: NodeId) -> None:
        assert run_context.dispatcher is not None
        self._link, self._index = run_context.dispatcher, run_context.fleet_setup.place[node]
        super().__init__(run_context, node)

    def send(self, frame: bytes) -> None:
        if frame.startswith(MARK):
            super().send(frame)
        else:
            self._link.reports.put(self._index, frame, 0.0)
            ring_bell(self._link.bell)

    def drain(self) -> list[bytes]:
        hear_bell(self.fileno())  # the dispatcher rings it too, and counts nothing
        return super().drain() + self._link.orders.take_all(self._index)


def radio_of(run_context: RunContext, node: NodeId) -> EmulatedRadio:
    return (_DispatchedRadio if run_context.dispatcher else EmulatedRadio)(run_context, node)
