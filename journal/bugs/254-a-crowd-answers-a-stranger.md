# 254. A stranger's requests for pieces filled the air

## How it showed
With 40 nodes in range and a plan of 51 kB, one request a second to each (0.15% of the air) drew answers for 320% of it.

## Cause
Each node that was asked had a tenth of the air to itself.

## Fix
A node queues the requests that it hears for any holder of its plan, counts them all against the one share, and sends only the pieces that it was the last to be asked for. The same requests now draw 9%.

## Test
`test_a_crowd_shares_that_part_of_the_air_though_a_stranger_asks_each_of_them`, seen to fail without the fix.

## Cost
With 330 parked robots at Hallbrook, the last robot had a new plan after 7 s instead of 5.5 s in one seed. In two others there was no clear difference. A stranger's requests can use up the share, which leaves the slower way, as a false stamp already did.

## What was tried and failed
Nothing failed.
