"""A station's dock link, with vehicles behind it that agree to everything. Answers come only on `deliver`."""

from random import Random
from unittest.mock import Mock

from skerry.floors.floor import parse_floor
from skerry.model.node_names import Kind
from skerry.runtime.drivers.bare_stand import BareStand
from skerry.transfer import InterlockedBelt, InterlockedChute
from skerry.transfer.interlock import (
    Ask,
    Begun,
    Confirm,
    Confirmed,
    Ended,
    Held,
    RollCall,
    Used,
    seal,
    unseal,
)
from tests.contexts import context_of

INDUCT, EJECT = Kind.INDUCT + 0, Kind.EJECT + 0
FLOOR = parse_floor("type octile\nheight 1\nwidth 3\nmap\nE.S")
HANDLING_S = 3.0


class Vehicles:
    def __init__(self):
        self.now, self.sent, self.used = 0.0, [], {}
        self.has_lifted = self.has_lapsed = False
        self._random, self._unanswered = Random(0), []

    def context(self, node):
        return context_of(node, FLOOR, HANDLING_S, b"key", self._random, float, Mock(), robots=range(3))

    def belt(self, memory, conveyor=None):
        """One that has started, and made its roll call."""
        self._station = INDUCT
        belt = InterlockedBelt(self.context(INDUCT), conveyor or BareStand(), self, memory)
        belt.advance(self.now)
        while not belt.is_ready():
            self.deliver(belt)
        return belt

    def chute(self, gate):
        self._station = EJECT
        return InterlockedChute(self.context(EJECT), gate, self)

    def send(self, robot, datagram):
        self.sent.append(signal := unseal(datagram, self.context(robot))[1])
        self._unanswered.append((robot, signal))

    def deliver(self, port):
        unanswered, self._unanswered = self._unanswered, []
        for robot, signal in unanswered:
            answer = seal(self._answer(robot, signal), self.context(robot), self._station)
            assert port.on_signal(answer, self.now)

    def wait(self, port, seconds):
        self.now += seconds
        port.advance(self.now)

    def hand_over(self, belt, task, robot):
        assert not belt.hand_over(task, robot, "token")
        self.deliver(belt)
        return belt.hand_over(task, robot, "token")

    def _answer(self, robot, signal):
        match signal:
            case Ask():
                return Held(signal.nonce, signal.hold or b"hold")
            case Confirm():
                return Confirmed(signal.nonce)
            case RollCall():
                return Used(signal.nonce, self.used.get(robot, ()))
        if self.has_lifted or self.has_lapsed:
            return Ended(signal.nonce, self.has_lifted)
        return Begun(signal.nonce)
