# 362. Nothing stopped a mix of this release and 17072dd

## How it showed
The tester of the operator's tools followed the runbook's upgrade node by node, on real processes. An acknowledged undoing of a drain was lost, upgraded mirrors made a robot reject a good parcel, and a station's header never committed.

## Cause
Messages and the rules for them had changed, but their format's number had not. So the releases talked, and each misread the other. The changelog said to upgrade at once, and the runbook node by node.

## Fix
The wire and the docks have format 2. Both releases drop a message of another format, and log `other_format`. The radio's key is derived with the format, so a robot that a station can't load doesn't claim its parcels either.
To each release, a mix is now a split. The runbook has a recipe for a whole site, and says when the other one applies. Plans and state folders open as before.

## Test
`test_a_message_in_another_format_is_dropped_and_named_once` in `tests/net/test_authenticated_channel.py`, and `test_a_frame_of_the_earlier_release_is_not_heard` in `tests/net/test_transceiver.py`. Both were seen to fail without the fix.
In the tester's script both releases log the reason, the upgraded stations answer 503 until they have a quorum, and the robot keeps its parcel.

## Cost
An upgrade from 17072dd stops the site. A frame of the other format counts as `radio_forged`, and only the wire and the docks log the reason.

## What was tried and failed
The script still loses its undoing, which the old station now acknowledges with no word from any other. That is [386](386-a-station-that-is-left-on-the-earlier-release.md).

## Attempt to break it
A tester only read the fix, and found nothing.
