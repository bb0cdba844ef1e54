# 1542. One dead station hid another's pruned task

## How it showed
The tester of the answers killed one station, and read another's pruned task at a mirror. It got 503 in place of 410.

## Cause
The first fix of [1125](1125-a-new-disk-goes-on-with-the-written-off.md) made the dead station's ledger answer 503, which outranked the 410.

## Fix
The ledger's keepers can stand in for its owner, and "no such task so far" ranks below a 410.

## Test
`test_a_dead_stations_mirror_says_404_to_a_reader_on_the_word_of_all_its_keepers`.

## Cost
See 1125.
