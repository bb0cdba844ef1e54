"""What one frame says: a head, and the *parts* that its flags name.

    digest     four bytes, see `records`
    callee     two bytes: NOBODY, unless the frame is a call (see `inward`)
    wave       three bytes of its number, and one for the sender's depth (see `waves`)
    flags      one byte

    question   the one neighbour that is asked or answered, in two bytes, and then any summary
    hello      see `neighbours`
    records    see `codec.shorten`
    reports    *items*, each after a byte that gives its length
    adverts    items likewise

The parts come in that order, each after two bytes that give its length.
"""

from skerry.auction.consensus.records import RECORD_BYTES

BUSY = 1
"""A flag: the sender has more records to send, so a digest that differs means nothing yet."""
QUIET = 2
"""A flag: the sender leaves relaying to others that stand beside it."""
REPLY = 4
"""A flag: this frame answers `peer`'s summary."""
QUESTION, HELLO, RECORDS, REPORTS, ADVERTS = 8, 16, 32, 64, 128

NO_DEPTH = 255
"""The sender knows of no recent wave."""

MOST_IN_A_CALL = 40
"""Records."""

FRAMING_BYTES = 23
"""The most that a message takes beyond its summary, hello, records and items."""
ITEM_FRAMING_BYTES = 1
LEAST_ITEM_BYTES = 4
MOST_RECORD_BYTES = RECORD_BYTES + 3
USUAL_RECORD_BYTES = 12
"""About what a record takes on the air, in a full frame."""
