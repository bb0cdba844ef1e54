# 96. A change that reads had shown got 409

## How it showed
In the audit's story `rival-clients`, two clients redirected one parcel, or set its priority, within milliseconds. A read showed the first change, and its request then got 409, which means that nothing changed.

## Cause
`Intake.redirect` and `Intake.prioritise` looked only at the row's present value. Once a second change had replaced the first, the first waited for a value that never came back, and was refused at the pickup.

## Fix
A request remembers the version that had its value. It gets 200 once a later version is committed.

## Test
`tests/induct/test_rival_changes.py`. Both cases fail without the fix.

## Cost
Such a 200 shows the task as it is now, and so with the other client's value.

## What was tried and failed
Nothing failed.

## Attempt to break it
In 384 random runs on the fake site, with five rival requests each, a pickup, and late and lost datagrams, no change that was written got 409, and a 200 came only for one that was written or already in force. A redirect that a dead chute overtakes did get 409: [bug 160](160-a-dead-chute-overtakes-a-redirect.md).
