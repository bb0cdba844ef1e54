# 128. Strangers stall the console, and its own token outlasts its revocation

## How it showed
Made-up tokens took a real console from 70 to 299 MB, and its page took 18 s. Unread files took it to 980 descriptors. And a minute after the console's own token was revoked, a visitor who showed it still got 200.

## Cause
Each unknown token queued for a thread, stayed queued when its connection closed, and built a client of its own. Each answer with a file kept that file open. The console's own token was never asked about.

## Fix
Unknown tokens take turns, on the console's one client. The page's files are kept in memory. The console's own token is asked about like any other.

## Test
`tests/console/test_visitors.py`. Each of its tests was seen to fail without the fix.

## Cost
A new visitor waits behind a flood's tokens. The page's files have no `ETag`. A revoked token can still look for up to a minute, and while no station answers.

## What was tried and failed
Turns alone were not enough: the clients that were built one after another still took it to 173 MB.

## Attempt to break it
A real console got 2,000 connections with made-up tokens, half of them half closed, and as many again with its stations paused. It went from 71 to 89 MB and at most 523 descriptors, and kept its four threads. A known token was let in both times, and so was a new one while the stations ran.
