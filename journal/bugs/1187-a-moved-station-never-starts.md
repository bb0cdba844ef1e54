# 1187. A moved station never starts

## How it showed

The tester of the operator's tools found it. A station that was moved by the runbook exited with status 3 at every start.

## Cause

Its own file still had the old machine's address as `radio_interface`, which neither the runbook nor the error named.

## Fix

A change of plan moves that key along with the dock's host if the two were the same, and says so. The runbook and the error name it. The status stays 3, since an address may still be coming up at boot.

## Test

`test_a_node_s_radio_moves_with_it_unless_it_has_an_address_of_its_own` in `tests/admin/test_true_exit_status.py`.

## Cost

None.

## What was tried and failed

Nothing.
