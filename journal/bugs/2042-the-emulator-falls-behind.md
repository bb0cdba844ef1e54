# 2042. The emulator falls behind with 2,200 solid robots

## How it showed
In `skerry run` of season.toml tiled 1 by 2 on 32 cores, the emulator fell behind, and promises 3 and 4 broke.

## Cause
On shared air, one process read every frame from a socket, ran the model, sorted the links, and packed every delivery. That took 1.1 cores, of which the model was a fifth.

## Fix
Frames travel through shared memory. The model's process only collects them and decides who hears them, and shards deliver them. The links are worked out and sorted in a process of their own. See [journal 2560](../2560-a-test-bed-for-three-seasons.md).

## Test
`tests/link_emulator/test_emulator.py` turns the processes of a large fleet by hand. The model's process must deliver nothing, and each shard only its share. `test_connectivity.py` fails if the world server works out links.

## Cost
A run's processor time no longer includes any of the system calls with which a node sends and reads frames.
