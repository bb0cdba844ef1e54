# 970. The only capable robot had no radio, and stayed behind an idle one

## How it showed
The fuzzer found it with seed 500012012.

## Cause
The robot went to look at a station that it had not heard, stood in its line, and so never got the dock link that ends a search.

## Fix
It goes on after 45 s. The fix comes from [the work that CI refused](../470-taking-over-refused-work.md).

## Test
`test_the_only_capable_robot_has_no_radio_and_does_not_stay_behind_an_idle_one`.

## Cost
None for robots that hear their stations.
