# 2029. An action that did not block held a drop for two minutes

## How it showed
A node had a required action of the blocking type NONE, which ran until it was cancelled. The vehicle passed that node, and then stood at its chute for 125 s.

## Cause
A vehicle takes no new order while an action runs, and every running action of the layout was waited for as if it were a door.

## Fix
An action that lets the vehicle drive (NONE or SINGLE) is waited for only while the vehicle is on its node. At the end of the order it is cancelled after 2 s.

## Test
`test_an_action_that_lets_the_vehicle_drive_on_delays_no_lift` fails without the fix.

## Cost
Such an action still delays each lift by about 3 s.
