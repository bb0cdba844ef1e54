# 36. Idle connections stopped a station for good

## How it showed
A stranger opened 1,100 connections and sent nothing. At the next plan the station could not open its key file, and exited with status 2, which systemd never restarts.

## Cause
Connections were counted only after the TLS handshake, and up to 2,048 were accepted before any was counted. Every error in reading a file was bad input.

## Fix
The server accepts connections itself, 16 at a time, and counts each at once. Above 512, one that has shown no token makes room: the oldest of the host that has the most.
So a flood no longer shuts out a client with a token either. A failed accept is tried again.
A node whose bad input was caused by a shortage, an I/O error or a name server that did not answer exits with 3 (`cli/node.py`).

## Test
`test_connections_count_before_their_handshake` and `test_a_flood_pushes_out_only_its_own_connections` in `tests/runtime/test_connection_limits.py`, and `tests/cli/test_node_exit_status.py`.
They fail without the fix. Under a flood the station held 528 descriptors.

## Cost
When a listener is full, a connection that has shown no token, such as a scraper's, may be dropped. The server uses asyncio's `SSLProtocol` directly, to give it a buffer of 16 kB and not 256 kB.

## What was tried and failed
Nothing. An address that is in use or is not the machine's, and a radio interface that does not exist, still exit with 2: they mean a second copy, a moved node or a wrong setting.

## Attempt to break it
With a limit of 1,024 descriptors, a station under those floods held at most 545. A missing radio interface no longer exits with 2 (bug 51).
