"""A node's radio in a run.

As with a network card, frames go out through one ring in shared memory, the *outbox*, and come in through
another, the *inbox*. The node reads its inbox at each step, and its loop waits on a *bell*, which the
emulator rings only for a frame that wakes the node. The driver tells the emulator what a site's driver tells
the kernel: which digest the node sleeps through, and until when it naps.
"""

from skerry.model.node_names import NodeId
from skerry_testbed.machine.run_context import RunContext
from skerry_testbed.machine.system_calls import hear_bell, ring_bell


class EmulatedRadio:
    def __init__(self, run_context: RunContext, node: NodeId) -> None:
        shared_memory = run_context.shared_memory
        self._place = run_context.fleet_setup.place[node]
        self._outboxes, self._inboxes = shared_memory.outboxes, shared_memory.inboxes
        self._digests = shared_memory.radio_digest
        self._naps_until_s = shared_memory.radio_nap_until_s
        self._rung, self._heard = shared_memory.bell_rung, shared_memory.bell_heard
        self._bell, self._ingress_bell = run_context.bells[node], run_context.ingress_bell
        self._ingress_sleeps = shared_memory.ingress_sleeps
        self._digests[self._place], self._naps_until_s[self._place], self._nap_s = 0, 0.0, 0.0
        self.mtu = run_context.fleet_setup.scenario.radio.mtu
        self.kbit_s = run_context.fleet_setup.scenario.radio.kbit_s
        self._clock = shared_memory.true_clock()
        self.drain()  # what came for an earlier incarnation is lost

    def send(self, frame: bytes) -> None:
        if len(frame) > self.mtu:
            raise ValueError(f"a frame of {len(frame)} bytes, on a radio whose MTU is {self.mtu}")
        self._outboxes.put(self._place, frame, self._clock())
        if self._ingress_sleeps[0]:
            ring_bell(self._ingress_bell)

    def sleep_through(self, digest: bytes) -> None:
        number = 0
        for byte in digest:
            number = number << 8 | byte
        self._digests[self._place] = 1 + number

    def nap(self, seconds: float) -> None:
        self._nap_s = seconds

    def rest_s(self, woken: bool, next_step_in_s: float) -> float:
        """The emulator keeps the gap and the nap, so the loop need only do so if the bell has rung since."""
        nap_s, self._nap_s = self._nap_s, 0.0
        if not nap_s:
            return 0.0
        self._naps_until_s[self._place] = self._clock() + nap_s
        return nap_s if self._rung[self._place] != self._heard[self._place] else 0.0

    def fileno(self) -> int:
        return self._bell

    def drain(self) -> list[bytes]:
        """The emulator counts each ring of the bell beforehand, so a silent bell costs no system call."""
        if self._rung[self._place] != self._heard[self._place]:
            self._heard[self._place] += hear_bell(self._bell)
        return self._inboxes.take_all(self._place)
