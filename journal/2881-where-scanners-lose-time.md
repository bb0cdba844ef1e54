# 2881. Where vehicles with scanners lose time on a grid

## The problem
The sorter delivered 52% of the ghosts' figure with scanners, and 65% with holds.

## Where the time went
In a whole simulation of the sorter, a pilot spent about 15% of its time braking or standing for a cell that a beacon showed held, 4% barred or stopped by its field, 3% waiting for orders to arrive, and under 2% waiting for grants. Of the steps that need a grant, 97% had one. **So the radio and the grants, which we had suspected, cost little.**
Against holds, a loaded trip took 3 s longer, and an empty one 19 s. The loss lay at the belts' bays. A step into the side of a line was no lane, so a vehicle crept, kept to the speed for a head-on meeting, and paused before it turned. One entry then passed a robot every 6 s. A step out of a berth's side could point against a lane, and took 5.6 s.

## The changes
These are deliveries an hour on the sorter, from navigators and pilots alone with 35% of the beacons lost. Each is one run of about two minutes, so differences under 3% are noise. Holds deliver about 20,000.

| change, added to those above it | deliveries |
| --- | --- |
| as it was | 16,620 |
| a berth is left only along its exit | 16,660 to 16,920 |
| side entries are lanes, robots spread over places 2 to 5 of the line, and none drives into a berth's side | 17,440 |
| owners grant those entries | 17,740 |
| a barred vehicle asks for its grant, it follows one that leaves to the side, and its navigator replans at once | 18,390 |
| robots may drive into a berth's side again, unless they were held up in the last two minutes | 18,620, against 18,100 with the navigator's later changes |
| they do so unless they met a backlog at their last belt, as with holds (kept) | 18,100 |

The last row was kept although it may cost 3%. With the row before it, a lone robot that had met a blocked berth took the long ways into a line, and a test's last parcel came too late.

In whole simulations, on seed 28801 and with the row of 18,390, the sorter delivered 16,233 an hour against the ghosts' 27,480, in seconds 180 to 290. Narrows delivered 3,610, of 3,925 that were submitted. **solid-overload did not gain:** it delivered 10,470 against 14,448, in seconds 240 to 360, and its loss has not been broken down. With poor-radio.toml's radio, which has no collisions, it delivered 10,620. The ghosts' runs were 30 to 40 s longer, and were made with the code from before these changes.

| what gained nothing | deliveries |
| --- | --- |
| entering a line only at its tail | 15,720 against 16,620 |
| entering at places 4 and 5, without lanes | 15,150 against 16,660 |
| replanning while still driving, for a vehicle that stands ahead | 17,440 against 17,740 |
| naming the cell behind a vehicle that turns, so that followers keep back | 17,440 against 17,740 |
| turns that cost a route twice as much | 18,490 against 18,390 |
| five times the patience before a detour | 15,250 against 16,300 |
| beacons with no delay, read every 50 ms, on a floor of a quarter of the size | 6,290 against 6,360 |
| following a vehicle that is about to turn, on that floor | 6,200, with three times the protective stops |
