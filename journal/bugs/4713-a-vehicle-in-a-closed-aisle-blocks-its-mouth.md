# 4713. A vehicle that stands in a closed aisle blocks that aisle's mouth

**Open.** The tester of closed aisles and grants found it, with real processes.

**How it showed.** A person pushed a broken vehicle 6 m into a closed aisle, and left its stop pressed. A sound vehicle then halted before the empty cell at the aisle's mouth again and again, and delivered nothing. Status put the broken one on that cell.

**Cause, by reading.** The traffic pilot knows only the open floor. The driver gives it the nearest open cell as the vehicle's place, and its beacons claim that cell.

**The fix to try.** Claim no cell until the last step out. Until then, stop the broken vehicle's robot.
