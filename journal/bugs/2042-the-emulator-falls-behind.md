# 2042. The emulator falls behind with 2,200 solid robots (open)

## How it shows
In `skerry run` of season.toml tiled 1 by 2 on 32 cores, the emulator falls behind, and promises 3 and 4 break.

## Cause
It has not been traced.

## Test
There is none. The fault takes thousands of real processes, and depends on the machine's speed.
