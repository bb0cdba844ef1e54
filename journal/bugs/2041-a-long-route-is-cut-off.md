# 2041. A long message from the world server is cut off

## How it shows
`skerry run` of season.toml tiled 1 by 3, with 3,300 robots, fails in its first minute with `msgspec.DecodeError: Input data was truncated`. One run each of c797c33e and 57012377 did so.

## Cause
`WorldClient.listen` reads 2,048 bytes at most, and the socket drops the rest of a longer message. A `Report` repeats a solid robot's whole route. A cell's number takes three bytes below 65,536 and five from there on, and that floor has 79,200 cells. So a route of about 400 high cells is too long. The message of the failed runs was not captured, so another kind may be too long as well.

Two more messages could be lost in silence. The world server read 4,096 bytes of a call, so a route of 800 high cells would have ended it. It also dropped whatever a slow node's socket had no room for, and whatever was too long to send.

## Fix
Both ends read with `receive_message`, which has one buffer of 1 MB and raises an error if the kernel reports that a message was cut. The world server keeps what a node has no room for, and sends it in order once there is room. A message that can never be sent is an error.

## Test
`tests/process/test_drivers.py` sends a report and a call with 30,000 cells, 1,000 messages to a node that reads late, and a message of 64 MB. All four failed before.

## Cost
None. The buffer's pages are backed only once they are written, and an empty socket no longer raises an exception.
