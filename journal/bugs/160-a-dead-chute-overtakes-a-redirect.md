# 160. A redirect that was made got 409 when its chute was given up

## How it showed
On the fake site, a parcel was redirected to a dead eject station a moment before that was given up. The request got 409, and the task read `eject_down` with the new eject station.

## Cause
Only a cancel was taken to be able to end a task between a redirect and its answer.

## Fix
`eject_down` counts as a cancel does.

## Test
`test_a_redirect_is_not_refused_because_its_chute_is_given_up_before_the_answer`, seen to fail without the fix.

## Cost
A repeat of such a redirect gets 200 too, with the task's outcome in its body.

## What was tried and failed
Nothing.

## Attempt to break it
The change was only read, and nothing was run against it. The reading found nothing.
