# 2733. A robot that is marked as switched off takes parcels, and crawls

This bug is open.

## How it showed
Six mock VDA 5050 vehicles shared a floor. One robot was marked with `skerry plan switched-off`, and was later started without `--undo`. It bid as usual, and its vehicle drove at 0.18 m/s until the mark was taken away. In a simulated site of eight, such a robot loaded one parcel in 380 s, and the others five to eight each. `skerry status` has no problem that names the mark.

## Cause
No station confirms the plan of a marked robot (`grants/station.py`), which keeps its vehicle safe. But the auction, the loading and the status know nothing of the mark.

## What a fix needs
Stations should treat a marked robot as drained, and `skerry status` should name one that is heard.

## Test
`tests/grants/test_crawling_vehicles.py` starts such a robot.
