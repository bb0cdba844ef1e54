# 1545. A reader stayed at a mirror that was cut off

## How it showed
The tester of the answers killed a station and cut its first mirror off. The client kept returning to that one's stream, and missed what the others had.

## Cause
Since [1321](1321-a-lone-mirror-withholds-final-outcomes.md) such a mirror answered, and a client takes the first answer.

## Fix
It waits a second.

## Test
`test_its_stream_leaves_the_other_mirrors_time_to_answer_first`.

## Cost
That second, where no mirror has a quorum.
