# 4246. A robot on a new disk drove without traffic control

## How it showed
The tester of the operator's tools deleted the state of a site's first robot. Its vehicle then drove 12 m at 1.5 m/s beside another.

## Cause
Only the disk had the plan that turned traffic control on. The robot's `site.plan` was from when it was alone.

## Fix
A robot with a real vehicle notes that plan beside its key (`plan_note.py`), before it can answer the plan's roll call.
A robot that is installed anew from the old bundle still drives by the old plan until it hears a node. Two remedies were considered and not built. A stand until a station is heard would strand a lone vehicle that starts out of range. A crawl needs a data sheet, which that plan lacks.

## Test
tests/runtime/test_plan_note.py.

## Cost
One more file on such a robot.
