# 2041. A long message from the world server is cut off (open)

## How it shows
`skerry run` of season.toml tiled 1 by 3, with 3,300 robots, fails in its first minute with `msgspec.DecodeError: Input data was truncated`. One run each of c797c33e and 57012377 did so.

## Cause
`WorldClient.listen` reads 2,048 bytes at most, and the socket drops the rest of a longer message. A `Report` repeats a solid robot's whole route. A cell's number takes three bytes below 65,536 and five from there on, and that floor has 79,200 cells. So a route of about 400 high cells is too long. The message of the failed runs was not captured, so another kind may be too long as well.

## Test
`tests/process/test_drivers.py` sends a report with 500 such cells, and is expected to fail. With 300 cells it passes.
