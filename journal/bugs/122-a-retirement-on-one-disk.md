# 122. A retirement was acknowledged while only one disk had it

## How it showed
With the messages that spread it lost on the wire, a retirement was answered with 200. Only the station that was asked had it, and one lost disk is within the failure bound.

## Cause
The answer waited only for that station's own disk.

## Fix
It waits for the echo of a neighbour too, which has then written it. With `accept_loss` there may be no other station left, so one disk is enough if no neighbour answers.
A repeat of such a request now asks the others too, or it would hear nobody and take that for being alone.

## Test
`test_a_retirement_is_not_acknowledged_while_only_one_disk_has_it` in `tests/ledger/test_saved_retirements.py`.

## Cost
One more round trip, and a 503 if every neighbour's is lost. A repeat for a station that is written off takes 1.5 s while another station is silent.

## What was tried and failed
Nothing.

## Attempt to break it
A neighbour whose disk is failing did not count as a second copy, and the random histories of bug 73's entry forgot no retirement.
