# 21. A carrier gives a running eject station up, or runs flat at it

## How it showed
Two fuzz seeds broke promise 1. In 37000877 a sound robot used the reject lane 38 s after its eject station was back. In 37015015 a task read `unconfirmed`, though its eject station had kept its disk.

## Cause
- **37000877.** `DockSession.resume` counts the time in a station's line as silence, so that the robots at a dead station share their wait. Here 15 s of the robot's 30 s of patience were time in the line of a station that was serving others.
  The restarted station then sent it challenges, but at 30% loss the handshake was not over when the rest of the patience was.
- **37015015.** The carrier stepped aside every 5 s at the silent station, which is driving, and ran flat in the line. It was the only witness that the station's last permit had not been used. The guard's allowance pays only for standing.

## Fix
- Any packet at the dock takes back the time that was only assumed to be silence. The robot's unanswered messages still count, so its wait still ends.
- A carrier with no more than the allowance to spare keeps the berth of a silent station, and stands. With only the reserve left, it uses the reject lane and goes to charge (`robot/spare_charge.py`). This is also the second half of bug 55.

## Test
`tests/sim/test_waiting_carriers.py`: the first two tests, and both seeds. All were seen to fail at 17072dd.

## Cost
Robots behind such a carrier get no turn until it has left. The station is silent, so they lose no delivery, but their own wait may end later.

## What was tried and failed
Nothing was tried and undone. Not counting the line at all was ruled out, since each robot at a dead station would then serve its whole wait alone. A battery that lasts only seconds can still run out in a long line, where a robot has no dock link.

## Attempt to break it
About 100 simulated cases of two to eight low carriers at an eject station that was dead, or came back. None used the reject lane of a station that was back. Some ran flat in the line: bug 104.
