# 1928. A fork that went on after a stop counted as pushed

## How it showed
A tester stopped a fork in its drop and released it. It told of that only once it had moved on, and its sound parcel went to the reject lane. The fix of [1924](1924-a-short-push-still-delivered.md) had caused that.

## Cause
All the way from its last held state to its first free one counted as a push.

## Fix
Only a move between two held states counts, or one that ends a manual mode, after which no drop goes on by itself.

## Test
`test_so_does_one_that_has_moved_on_by_the_time_it_tells_of_its_release` fails without the fix.

## Cost
A short push that no state shows before the release goes unnoticed again, as part of [1926](1926-a-short-push-that-is-unheard-delivers.md).
