# 4244. An old folder took a slow site for a stopped one

## How it showed
The tester of the operator's tools revoked a robot from an old copy of the folder, over a link of 50 ms. The command said that no station answers, and offered `--accept site-stopped`.

## Cause
The survey ended after 2 s, and a station whose plan had not come whole counted as silent.

## Fix
The 2 s begin again with each new piece that a true seal proves. If such a plan stops coming, the command refuses, and offers no risk to accept.

## Test
`test_an_old_folder_waits_for_a_plan_that_is_still_coming`.

## Cost
A survey takes one round trip for each kilobyte of a plan that the folder lacks.
