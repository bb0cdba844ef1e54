"""Has the nodes of a busy site say, under their own keys, things that only another plan could explain.

Each *stray* is a message of a random type. Its parts are taken from the site's true messages, or name nodes
and cells that this plan lacks or that are of another kind. Their true messages sometimes name those too.
"""

from collections import defaultdict
from functools import partial
from math import inf, nan
from random import Random

from msgspec import Struct, inspect

from skerry.floors.floor import Floor, parse_floor
from skerry.model.node_names import FIRST_MIRROR, NOBODY, Kind, kind_of
from skerry.net import dock
from skerry.net.authenticated_channel import Channel
from skerry.net.wire import messages as wire
from skerry.transfer import interlock, station_end, vehicle_end
from tests.induct import fake_site
from tests.induct.fake_site import EJECT, OTHER_EJECT
from tests.induct.fakes import HOME, FakeAuctioneer, FakeBidder, FakeLink
from tests.runtime.transfer_site import Site, Socket

STRANGERS = (7, Kind.INDUCT - 1, HOME + 9, FIRST_MIRROR, EJECT + 2, EJECT + 9, NOBODY - 1, NOBODY)
TYPES = {
    link: inspect.type_info(union).types
    for link, union in (("dock", dock.Message), ("wire", wire.Message), ("interlock", interlock.Signal))
}


def with_a_removed_chute(text):
    floor = parse_floor(text)
    return Floor(floor.free, floor.inducts, floor.ejects, removed=[EJECT + 2])


def carry(link, to, packet):
    """Like UDP, a dock link reaches everywhere. As on a site, only some pairs have a key for a link."""
    site, robots = link.site, len({link.node, to} & link.site.vehicles.keys())
    if to in site.hardware and robots == (link.name == "dock"):
        receive = partial(site.call, to, lambda node, now: getattr(node, f"on_{link.name}")(packet, now))
        site.at(site.now + 0.001, receive)


class Strays:
    def __init__(self, monkeypatch, seed):
        self.random, self.heard = Random(seed), defaultdict(list)
        self._garbled, self._share = None, self.random.choice([0.05, 0.3])
        self._send, seal = Channel.send, interlock.seal
        monkeypatch.setattr(
            Channel, "send", lambda own, to, said: self._send(own, to, self.garble(own._name, own._me, said))
        )
        for module in (station_end, vehicle_end):
            monkeypatch.setattr(
                module, "seal", lambda said, own, to: seal(self.garble("interlock", own.me, said), own, to)
            )
        signal = Socket.send
        monkeypatch.setattr(
            Socket, "send", lambda own, to, data: to in own.site.vehicles and signal(own, to, data)
        )
        for strategy in (FakeAuctioneer, FakeBidder):  # tests/auction has the strays of the true ones
            monkeypatch.setattr(strategy, "on_dock_sync", lambda *_: None)
        monkeypatch.setattr(FakeLink, "send", carry)
        monkeypatch.setattr(fake_site, "parse_floor", with_a_removed_chute)
        self.site = Site(monkeypatch, inducts=self.random.choice([1, 3, 6]), chutes="SSS")

    def garble(self, link, sender, said):
        self.hear(said)
        if (link, kind_of(sender)) != self._garbled:
            return said
        return self.estrange(said, next(one for one in TYPES[link] if one.cls is type(said)))

    def estrange(self, said, shape):
        """A true message, in which some nodes are strangers."""
        if isinstance(shape, inspect.StructType | inspect.NamedTupleType):
            return shape.cls(**{f.name: self.estrange(getattr(said, f.name), f.type) for f in shape.fields})
        if isinstance(shape, inspect.VarTupleType):
            return tuple(self.estrange(one, shape.item_type) for one in said)
        is_a_node = isinstance(shape, inspect.IntType) and shape.le == 0xFFFF
        return (
            int(self.random.choice(STRANGERS)) if is_a_node and self.random.random() < self._share else said
        )

    def hear(self, said):
        if isinstance(said, Struct) or hasattr(said, "_fields"):
            self.heard[type(said)].append(said)
            for name in getattr(said, "__struct_fields__", None) or getattr(said, "_fields", ()):
                self.heard[name, type(getattr(said, name))].append(self.hear(getattr(said, name)))
        elif isinstance(said, tuple):
            for part in said:
                self.hear(part)
        return said

    def recall(self, *keys):
        return [one for key in keys for one in self.heard[key][-8:]]

    def draw(self, shape, name=""):
        random = self.random
        few = range(random.choice([0, 1, 1, 2, 3]))
        match shape:
            case inspect.StructType() | inspect.NamedTupleType():
                like = random.choice(self.recall(shape.cls) or [None])
                kept = {one.name for one in shape.fields if like is not None and random.random() < 0.7}
                return shape.cls(
                    **{
                        f.name: getattr(like, f.name) if f.name in kept else self.draw(f.type, f.name)
                        for f in shape.fields
                    }
                )
            case inspect.IntType(le=0xFFFF):
                return int(
                    random.choice(random.choice([STRANGERS, list(self.site.hardware), [HOME, EJECT, 0]]))
                )
            case inspect.UnionType():
                return self.draw(random.choice(shape.types), name)
            case inspect.TupleType():
                return tuple(map(self.draw, shape.item_types))
            case inspect.CollectionType():
                return tuple(self.draw(shape.item_type) for _ in few)
            case inspect.DictType():
                return {self.draw(shape.key_type): self.draw(shape.value_type) for _ in few}
            case inspect.BytesType():
                data = bytearray(
                    random.choice(self.recall((name, bytes)) or [b"", *self.recall(("status", bytes))])
                )
                if data and random.random() < 0.4:
                    data[random.randrange(len(data))] = random.randrange(256)
                return bytes(data)
        return random.choice(self.values_of(shape, name))

    def values_of(self, shape, name):
        return {
            inspect.IntType: lambda: [
                0,
                1,
                2,
                100_000,
                *[-1, (1 << 64) - 1] * self.is_wild,
                *self.recall((name, int)),
            ],
            inspect.FloatType: lambda: [
                0.0,
                1.0,
                1e6,
                *[-1.0, inf, nan] * self.is_wild,
                *self.recall((name, float)),
            ],
            inspect.StrType: lambda: ["", "P", *self.recall((name, str), ("task", str))],
            inspect.BoolType: lambda: [False, True],
            inspect.NoneType: lambda: [None],
            inspect.EnumType: lambda: list(shape.cls),
            inspect.LiteralType: lambda: shape.values,
        }[type(shape)]()

    def say_one(self, link, speakers):
        site, random = self.site, self.random
        self.is_wild = speakers is not Kind.INDUCT  # only an induct station is trusted
        sender = random.choice([node for node in site.hardware if kind_of(node) is speakers])
        to_a_robot = link != "wire" and speakers is not Kind.ROBOT
        others = [node for node in site.hardware if (node in site.vehicles) == to_a_robot and node != sender]
        to = random.choice(others + [one for one in others if one in (HOME, EJECT)] * 2)
        self.last = sender, to, (stray := self.draw(random.choice(TYPES[link])))
        if link != "interlock":
            site.call(sender, lambda node, now: self._send(getattr(node, f"_{link}"), to, stray))
        else:
            site.signal(to, interlock.seal(stray, site.context(sender), to))

    def play(self, link, speakers, count):
        self._garbled, every = (link, speakers), self.random.choice([1, 5, 50])
        for number in range(count):
            if number % 100 == 0:
                self.site.submit(f"P{number}", overflow=OTHER_EJECT)
                self.look()
            if number % every == 0:
                self.say_one(link, speakers)
            self.site.run(self.random.choice([0.01, 0.01, 0.1]))
        self.site.run(45)
        self.look()

    def look(self):
        for station in self.site.inducts:
            self.site.get(station, "health")
            self.site.ask(station, "read", HOME, "P0")
