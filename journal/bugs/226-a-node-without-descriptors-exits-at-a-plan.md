# 226. A node that can open no file exits when a new plan reaches it

## How it showed
In the audit's story `no-descriptors`, nodes exited with status 3 when the keys were changed. They lost nothing.

## Cause
A node reads its key file again with each plan, since the file may have gained a key. Any failure to read it ended the node.

## Fix
It keeps the keys that it read last. If the file can't be read and one of those fits the plan, it logs `key_file_unusable` and goes on.
It still stops, to be started again, if the plan changes its own key, or its own addresses, for which it needs new sockets.

No other read of a file after the start ends a node. Its SQLite files stay open, and a failed lookup of a peer's name is tried again.

## Test
`test_a_node_that_can_open_no_file_adopts_a_new_plan` in `tests/runtime/test_troubled_machines.py`. It fails without the fix.

## Cost
A key file that was deleted or damaged now stops its node at the next start, and not at the next plan.

## What was tried and failed
Nothing failed.

## Attempt to break it
Only read: a file that is missing, empty, cut short or not text takes the same path. One that is sound but lacks the key still stops the node.
