# 141. A mirror's 404 is undone by a bare submission

## How it showed

A mirror of a station that was cut off said 404. The cut healed, and a late bare submission got 201. A mirror also said 404 of a submission that its station was still trying to write, and 200 a few seconds later.

## Cause

The mirror told the station in one datagram, and did not wait for an answer.

## Fix

It asks until the station agrees (`induct/denials.py`), and only then answers a read that names the station and has no stamp. The station agrees once it has noted the refusal, unless it has a row for the task.

## Test

The three tests of `tests/induct/test_bare_writes.py` that begin with `test_a_mirror` and are not marked. They fail without the wait.

## Cost

A change of the wire's `SaidUnknown`. While a station is away and not retired, such a read of an unknown id gets 503 in place of 404. Saved tasks are read as before, and so is everything with a token that can only read.

## What was tried and failed

Reads with a stamp did not wait at first: see bug 142.

## Attempt to break it
In 885 random runs on the fake site, a bare submission raced a bare read at a mirror, with cuts, lost datagrams and crashes. In 190 the mirror said 404, and a later bare submission got 428 each time.
