# 56. Closing an aisle strands a VDA 5050 vehicle inside it

## How it showed
A plan that closed an aisle reached a robot just as its vehicle entered that aisle. The vehicle was stopped inside, with its parcel, and never got another order.

## Cause
A robot puts such a plan off while it is in the aisle, but it knows only the vehicle's last report. And the pilot took a closed cell for a place off the map.

## Fix
The pilot keeps the floor on which it routed its last order. A vehicle on a cell that was open there and is closed now is led, by that floor, to the nearest cell that is still open. Meanwhile the robot is told that cell.
That floor's aisles are also in the deck's file, so a robot that restarts does the same.

## Test
`tests/runtime/test_closed_aisle.py`. The three tests in which the vehicle is led out were seen to fail without the fix.

## Cost
The deck's file has one more entry, of a bit for each cell, which is written when the aisles change. If that file is lost too, the vehicle has to be driven out by hand.

## What was tried and failed
The first fix kept the earlier floor only in memory, and a restart in the aisle broke it. The new floor alone doesn't show whether the vehicle was caught there or was put there.

## Attempt to break it
The test fails once the stored aisles are ignored. By reading, the new key does not disturb the deck's record in the same file.
