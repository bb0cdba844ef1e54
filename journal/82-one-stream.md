# One stream of outcomes, and metrics with no centre

**The problem.** Each ledger streams its own outcomes. A warehouse system had to hold 40 connections and 40 cursors, and to know that a retired
station's stream moves to another station.

**The stream is joined in the client.** A station that merged all the others' streams would be a central server again, and a total order would need
consensus among all the stations, for something that no reader needs. So the cursor is a vector with one position for each ledger, in one opaque
string, and each outcome comes with the cursor to resume after it. For 40 stations that is about 550 bytes. A dead station holds back only itself.

The cursor moves when an outcome is *handed to the caller*, not when a thread reads it from the socket. Otherwise a stored cursor would be ahead of
outcomes that were still in the buffer, and a crash of the reader would lose them.

The client doesn't know where a ledger's replicas are, and they move. It asks the station, then whoever answered last time, then round the ring.
Stations that hold no replica answer 422 at once. That is simpler than following the ledgers' views, and right whatever they do.
It uses `httpx` in place of `urllib`, for kept connections: the console makes some 100 requests a second, and each would have cost a station a TLS handshake.

**Metrics.** No station knows whether a robot is silent: it may just be near another station. Three ways to get an alert:

| | against |
| --- | --- |
| export the hub's figures from the console | the alerts die with a program that nothing else needs |
| send each report over the wire to a home station for that robot | more wire traffic, and a second placement problem for when the home is dead |
| **each station exports the silence of the robots that it has heard, and the alert takes `min by (robot)`** | up to 40 x 600 series, which is little for Prometheus |

The third has one hole: a robot that died before the stations last started has no series at all. `RobotNeverHeard` compares the number of robots heard with the plan's.

Deliveries, belt wait and missed cutoffs are counted from the station's own stream of outcomes when the page is asked for, so the node's logic has no
hook for them. The stream begins with the last hour's outcomes, and after a restart Prometheus would have taken those for new deliveries. They are skipped.
The price is that a parcel's wait enters the histogram only when it ends, a trip later; `skerry_longest_wait_seconds` is the prompt signal.
