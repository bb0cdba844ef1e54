# 615. The checker can call promise 6 broken if machines' folders are missing

## How it showed
A tester found it with six machines' processes on one computer. With three of six folders, it took four 503s in a split for needless. With all six it found none.

## Cause
Only a machine's own folder says whom it could not reach.

## Fix
The checker says "not judged" of a 503 whose only chances to save lay where its station's machine has no record.

## Test
`test_a_503_is_not_judged_while_the_record_of_its_station_s_machine_is_missing` in `tests/checker/test_promises.py`.

## Cost
None.

## What was tried and failed
Counting such a machine as cut off from those that say they lost it would not have helped. The checker already reads a cut both ways, and two machines whose folders are both missing leave no word of a cut between them.
