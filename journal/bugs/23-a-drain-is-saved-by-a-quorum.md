# 23. A drain is saved by a quorum

## How it showed

A station that was cut from the wire acknowledged a robot's drain. The drain then vanished with that station's disk, or an earlier `--undo` there overturned a later drain elsewhere.

## Cause

`_set_drained` answered after one local write, with its own version plus one.

## Fix

A station's own drain is a field of its ledger's header, so it is committed and recovered with the tasks. A robot's is read and written through a quorum of all induct stations in service (`induct/robot_drains.py`). Two quorums share three stations, or all that there are. A write posts two versions, one after the other, so that it also outranks an earlier write that was cut off halfway.

## Test

`tests/induct/test_drains.py`.

## Cost

A robot's drain takes three round trips. It needs all of up to four stations, four of five, five of six, or 22 of 40, so on a site of two to four a dead station stops it until that is back or retired. A station can drain itself only while its ledger commits. The wire has a new message, and the header a new field. A drain on an older disk still holds.

## What was tried and failed

Nothing failed. A bare majority was not tried: a station on an empty disk would have to catch up on every robot before it votes, which needs a protocol of its own.

## Attempt to break it

229 random runs on two to nine stations drained and undrained a robot and a station through splits and crashes in the middle of a write, lost datagrams, and up to two old or empty disks. No acknowledged request was lost or outranked. State folders of 17072dd with one and with six stations opened with every task and both drains, and the drains could be undone. A site that grows during a drain was not tried.
