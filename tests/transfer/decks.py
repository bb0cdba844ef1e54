"""The deck's file of a vehicle with one load position."""

from skerry.transfer.deck import Deck, Position


def deck_with(label=None, lift=None, cell=None, **fields):
    position = {name: fields.pop(name) for name in Position.__struct_fields__ if name in fields}
    return Deck((Position(label, **position),), lift, cell, **fields)
