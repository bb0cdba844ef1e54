# 4075. A removed robot made the fleet crawl

## How it showed
The tester of the road removed a robot by the manual, and later closed an aisle. The fleet crawled for good.

## Cause
A roll call waits for a removed robot until it is marked as switched off, and nothing had said so.

## Fix
`plan apply` refuses to begin that crawl, and names the command. `plan remove` names it too. Removal can't stand for the mark, since a removed robot that is cut off drives on (`FREE_A_REMOVED_ROBOT` in `grants.pml`).

## Test
`test_no_crawl_is_begun_that_would_wait_for_a_removed_robot_or_a_station_that_is_down`.

## Cost
A removal still takes a person's word that the vehicle can't move.
