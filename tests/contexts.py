"""A context for a test of one part of a node, where plans and pairwise keys are beside the point."""

from math import inf
from types import MappingProxyType

from skerry.model.formats import PROTOCOL_LEVEL
from skerry.model.node_names import Kind
from skerry.model.ports import NodeContext


class FixedPlan:
    """A `PlanPort` whose plan has every node, and is never followed by another."""

    binding = b""
    version = hosts_since = inducts_regrouped = inducts_began_small = 0
    protocol_level = PROTOCOL_LEVEL
    earlier_eject_counts = ()
    zones = eject_places = MappingProxyType({})
    has_had_zones = crawls = hears_rival = False
    due_at = idle_until = inf

    def has(self, node):
        return True

    def inducts_as_old_as(self, station):
        return range(Kind.INDUCT, Kind.EJECT)

    def on_unauthentic_frame(self, now):
        pass

    def on_neighbours(self, count):
        pass

    def on_unauthentic(self, packet):
        return False

    def step(self, now, frames):
        return frames

    def adopt(self, cell):
        return False

    def way_out(self, floor, cell):
        return None


class SharedKey:
    """A `Keyring` with one key for every link."""

    def __init__(self, me, key):
        self._me, self._key = me, key

    def key_for(self, link, peer):
        return self._key

    def own_key(self):
        return self._key + self._me.to_bytes(2)


def context_of(me, floor, handling_s, key, random, wall, recorder, **more):
    more = {"plan_port": FixedPlan(), "keyring": SharedKey(me, key)} | more
    return NodeContext(me, floor, handling_s, key, random, wall, recorder, **more)
