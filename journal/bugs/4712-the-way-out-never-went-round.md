# 4712. The way out of a closed aisle never went round a stopped vehicle

## How it showed
It was found by the tester of closed aisles and grants. A loaded vehicle with a scanner stood for good behind a stopped one, in a closed aisle whose other lane was free.

## Cause
The fix of [4279](4279-a-turn-in-a-closed-aisle-was-whole.md) waited for each step to end. The plain order that it replaced had been cancelled when it got nowhere.

## Fix
A step at which the vehicle has stood for 10 s is cancelled, and the next way avoids that cell. The tester of the auction and lines then put the stopped vehicle on the nearest open cell, which no way avoided since it was the goal. So the goal avoids it too.

## Test
`test_the_way_out_of_a_closed_aisle_leads_round_a_stopped_vehicle`, and the one after it.

## Cost
Going round takes three turns in parts, so the tester's vehicle still stayed within 3 m of one spot for 77 s, which breaks promise 7. A vehicle that is too near the other to turn still stands, since it doesn't back up there.
