# 56. Closing an aisle strands a VDA 5050 vehicle inside it

## How it showed
A plan that closed an aisle reached a robot just as its vehicle entered that aisle. The vehicle was stopped inside, with its parcel, and never got another order.

## Cause
A robot puts such a plan off while it is in the aisle, but it knows only the vehicle's last report. And the pilot took a closed cell for a place off the map.

## Fix
The pilot keeps the floor on which it routed its last order. A vehicle on a cell that was open there and is closed now is led, by that floor, to the nearest cell that is still open. Meanwhile the robot is told that cell.
A robot that restarts after it has adopted the plan and before it has sent that order has no earlier floor. It can't tell a closed aisle from shelving, so its vehicle has to be driven out by hand.

## Test
`tests/runtime/test_closed_aisle.py`. The two tests in which the vehicle is led out were seen to fail without the fix.

## Cost
The pilot holds one earlier floor until its next order.

## What was tried and failed
Nothing.

## Attempt to break it
A robot that restarts while its vehicle is in the closed aisle never leads it out. That is open (`test_it_is_led_out_though_its_robot_restarts`).
The new floor alone doesn't show whether the vehicle was caught there or was put there, so a mend has to keep the earlier floor on the disk.
