# 4007. One wrong date deleted the archive

## How it showed
It was found by the tester of records. A site and its archive shared a computer, which booted once with the wrong year. One task ended, and every earlier outcome was deleted.

## Cause
A deletion needed two witnesses, the archive's clock and the last outcome's time. Here they were one clock, as they are behind any shared time server.

## Fix
No wall clock can bring a deletion forward (`archive/retention.py`). The archive adds up its computers' uptime, at most a day at a step, and remembers what the hub's clock showed at each such age. A task goes only if it was archived before what the clock showed a whole period ago.

A horizon that follows the wall clock at twice the speed of the uptime was weighed. It makes up for time in which the computer was off, but still deletes early for as long as a wrong date lasts.

## Test
`tests/archive/test_true_figures.py`, under this number.

## Cost
Tasks are kept longer by the time for which the computer was off. The archive has format 3, which 0.5.0 can't read.
