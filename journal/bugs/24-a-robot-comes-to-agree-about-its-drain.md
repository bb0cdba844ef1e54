# 24. A robot comes to agree about its drain

## How it showed

After a split of the wire, or a lone station's new disk, a robot and the stations disagreed for good. The robot blocked a berth, or never returned to work.

## Cause

A robot takes only a higher version than it has. Two stations could give one version to different words, and a station on a new disk counts from zero.

## Fix

The robot names its version in `Ready`. If it contradicts a station whose version is no higher, that station asks a quorum, and then overrules exactly that version in its `Welcome`. A station that is cut off overrules nobody.

## Test

`tests/induct/test_drains.py`.

## Cost

One more field in each of the two messages. A lone station that loses its disk loses its drains with its tasks, and the robot now goes back to work, as the station's list says.

## What was tried and failed

Nothing failed. Letting the robot follow whichever station it stands at was not tried, since a station that has missed the drain would put it back to work.

## Attempt to break it

At the end of each of the random runs of bug 23, the robot and all stations agreed. The robot was restarted on old and empty disks too.
