# 2062. The console hides what the first station waits for

## How it showed
After a full outage, a restarted console said that no station had answered, though one had.

## Cause
A station that waits for witnesses of its plan answers 503, and gives no floor. With no floor the page showed the detail of the first station in its list, which was down.

## Fix and test
The page names a station that has answered, with what it waits for: `test_a_console_that_starts_in_an_outage_says_what_the_first_station_waits_for`.
