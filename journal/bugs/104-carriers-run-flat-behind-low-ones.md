# 104. Carriers run flat in the line behind low ones

## How it showed
In a simulation, five carriers with about 3% each came to a dead eject station. They left one by one, about 100 to 140 s apart, and the last ran flat. A robot ran flat in 4 of 57 random cases of four to eight such carriers.

## Cause
Since the fix of bug 21 a low carrier keeps the berth. Each then served the rest of its wait alone, and those behind it can't reach the reject lane without the berth.

## Fix
Such a carrier counts all its time in the line since it last heard anything at the dock. Before it leaves early, for that reason or for a spent battery, it must find the station silent for 3 s in its present turn.

## Test
Two tests in `tests/sim/test_waiting_carriers.py`. The first was seen to fail without the fix, and the second without its 3 s.

## Cost
A low carrier that has waited 270 s in the line of a running station gives it up after 3 s with no packet from it. Each carrier still takes some seconds, so a long enough line can outlast a battery.

## What was tried and failed
Nothing.

## Attempt to break it
Twelve runs with three to seven carriers of mixed charge at a dead chute: none ran flat.
