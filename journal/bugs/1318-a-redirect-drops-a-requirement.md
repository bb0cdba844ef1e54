# 1318. A redirect drops a requirement

## How it showed

The tester of the promises found it. A parcel was marked oversize. `redirect_many` was then given an older copy of its task and a sort plan, and a robot without that capability lifted the parcel.

## Cause

A plan's requirements are to be added to the parcel's own. The client added them to those that it had last read, and sent the sum as the whole set. Single calls and the commands had the same race.

## Fix

A redirect has a field `also_requires`, and the station adds that to the row as it acts. It checks the sum against the site's robots.

## Test

`tests/client/test_added_requirements.py`.

## Cost

One more field in the API.

## What was tried and failed

Reading the task again before each write was rejected, since it only narrows the race.
