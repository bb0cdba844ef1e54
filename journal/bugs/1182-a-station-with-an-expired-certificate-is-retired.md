# 1182. A station with an expired certificate is retired

## How it showed

The tester of the operator's tools found it. `retire` retired a running station whose wire was cut and whose certificate had expired.

## Cause

A step with no undo is to fail safe. The client took a failed handshake for silence.

## Fix

A failure of TLS is told as such, and `retire` refuses with 409, since something answers at that address. A connection that merely breaks off is still silence.

## Test

`test_a_station_whose_tls_fails_is_not_retired_as_dead` in `tests/admin/test_true_exit_status.py`.

## Cost

None.

## What was tried and failed

Nothing.
