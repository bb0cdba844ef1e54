"""The columns of the table in which a transceiver lists the frames that it has let through."""

FRAME, SENDER, SENT_S, PAYLOAD_END = range(4)
"""The key is the frame's place among those that were given. `SENT_S` is a logical time."""
COLUMNS = 4

PAYLOAD_AT = 8
"""Where every frame's payload begins."""
CALLEE_AT, CALLEE_END = 12, 14
"""A frame that has its hearer's id here, just after its digest, wakes that node whatever the digest."""
