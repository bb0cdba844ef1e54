# 1198. A search leaves out older attempts

## How it showed

The tester of the clients found it. Of 60 attempts `find` gave 51, without the one that was open.

## Cause

A list that is cut short is to say so. An answer lists 50 earlier attempts, and neither the client nor the manual knew that.

## Fix

The client reads on from the lowest attempt of a full list. If it can't, the station counts as unanswered. The manual gives the bound.

## Test

`test_a_search_finds_every_attempt` in `tests/client/test_stopped_readers.py`.

## Cost

One more read for each 50 attempts.

## What was tried and failed

Nothing.
