# 1522. Robots on a rival plan were lost to the site

The tester of the operator's tools found it, on real processes.

## How it showed
On a stopped site, one copy of the folder added a robot, and the robots got its plan. Another closed an aisle, and the stations got that. No parcel moved, `apply --accept rival-plans` said "No change",
the robots refused every later plan, and `skerry status` said that nothing was wrong.

## Cause
A new plan must replace every plan that a node holds, but a command asks only the stations. A robot was therefore excused from being named by its next plan, and not from the rules that names and revocations last.

## Fix
An induct station fetches by radio any plan that a neighbour holds instead of its own: at once if it has the same version, and otherwise after 15 s. If neither plan follows from the other, the station keeps it as a rival (`site_plan/rivals.py`).
`skerry status` and the console then list it, and the survey fetches it, so that it is joined like any other rival. `keys revoke` and `keys rotate` still build on the stations' plan.

Letting a robot take any later plan was passed over. It would undo the rival's revocations, and could leave a robot with a parcel for a station that its plan lacks.

## Test
`tests/admin/test_unsettled_plans.py` joins a rival of the same, a lower and a higher version.

## Cost
No frame changes, and a site with no rival sends more only if a station's neighbour stays behind for 15 s. Its plan is then fetched once.
A station keeps a rival for 5 minutes after it last heard of it. At first every change then needed `--accept rival-plans`, which [1592](1592-a-robots-rival-blocked-revocations.md) ended.
A robot that never comes within radio range of an induct station is not found. If it has another radio key too, it is listed as not heard.
