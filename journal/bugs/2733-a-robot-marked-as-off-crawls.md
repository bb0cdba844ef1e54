# 2733. A robot that is marked as switched off takes parcels, and crawls

## How it showed
Six mock VDA 5050 vehicles shared a floor. One robot was marked with `skerry plan switched-off`, and was later started without `--undo`. It bid as usual, and its vehicle drove at 0.18 m/s until the mark was taken away. In a simulated site of eight, such a robot loaded one parcel in 380 s, and the others five to eight each. `skerry status` has no problem that names the mark.

## Cause
No station confirms the plan of a marked robot (`grants/station.py`), which keeps its vehicle safe. But the auction, the loading and the status know nothing of the mark.

## Fix
A robot whose plan marks it delivers what it has, and then says that it can't lift. So it bids for nothing and stands clear. Its reports carry the fault `marked_off`, which `skerry status` shows with the remedy. No station had to change.

## Test
`tests/grants/test_crawling_vehicles.py` starts such a robot.
