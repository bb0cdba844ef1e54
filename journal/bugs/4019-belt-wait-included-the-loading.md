# 4019. A site's belt wait included the loading

## How it showed
It was found by the tester who ran a shift by the manual. A parcel found a robot in its berth, and its loading took 10 s. The report gave a belt wait of 10.1 s. So did the metric and the console.

## Cause
Belt wait ends as the lift begins, but a row had only the time at which it ended.

## Fix
From level 2 on, a row keeps how long its lift took, and the API gives `loading_began_at`. The report, the metric and the console end the wait there. Where that is not known they end it at the pickup, and a report says how often.

Taking the plan's `handling_s` off was rejected, since real lifts differ.

Replicas compare digests of encoded rows, so a new field would have changed every digest, even at level 1. `digest_of` leaves a later field out until it is used.

## Test
`tests/induct/test_what_a_task_tells.py`, `tests/upgrade/test_levels.py` and `tests/archive/test_true_figures.py`, under this number.

## Cost
Up to five bytes in each row.
