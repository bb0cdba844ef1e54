# 4037. Orders led into a paused place

The tester of transfers found it. Three vehicles that steer round each other were each ordered into a paused corner, and stood there while other parcels waited.

The belt withholds a parcel if the straight way meets the place, but the driver wrote the way with the fewest turns, and knew nothing of pauses.

The driver is now told the paused cells. `Chart.way` leads round them. If no way does, the vehicle waits on the last cell before the place, and shows as paused. An order whose released part meets a new pause is cancelled, and one that meets it further on goes another way. Making the belt test the driver's way was not enough, since a place may be paused while the vehicle drives.

The tests are in `tests/vehicles/test_paused_places.py`. While a place is paused, each new way may cost a flood of the floor.
