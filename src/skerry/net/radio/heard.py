"""The columns of the table in which a transceiver lists the frames that it has let through."""

FRAME, SENDER, SENT_S, PAYLOAD_END = range(4)
"""The key is the frame's place among those that were given. `SENT_S` is a logical time."""
COLUMNS = 4

PAYLOAD_AT = 8
"""Where every frame's payload begins."""
