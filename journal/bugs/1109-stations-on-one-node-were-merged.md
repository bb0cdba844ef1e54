# 1109. LIF stations that shared a node were merged in silence

## How it showed
The tester of the connectors put the chutes LEFT and RIGHT on one node. `skerry init` made one eject station of them without a word. With LEFT given the role `none`, a parcel for RIGHT was still dropped at LEFT.

## Cause
No layout may change where a parcel goes. A shared node was noticed only if the roles differed. A node also took the name, the height and the action of the first station that listed it, even as a spare node.

## Fix
A shared node takes the name, height, action and number of the station that uses it. A belt's or a chute's node is refused if several stations could be meant, or if its lifts differ in `stationName`, `height`, `depth` or `side`.
That holds for `skerry plan apply` as for `skerry init`.

## Test
The tests in `tests/lif/test_shared_nodes.py`, each seen to fail without the fix.

## Cost
A layout with shared nodes is selected twice as it is read. A site that has such a chute keeps its plan, and must say which station it means before the next.

## What was tried and failed
Nothing failed. Several eject stations on one node were not built, since a cell has one station throughout the code.
