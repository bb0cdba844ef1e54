# 4038. A pause was ignored after a restore

## How it showed
It was found by the tester of the operator's tools. The stations were restored from backups that lacked some pauses and resumes. A later pause stopped nobody, and parcels were loaded and delivered during it.

## Cause
Robots follow the highest version that they have heard, and the stations had lost it. A station also loaded any robot that said that it was ready.

## Fix
A write outranks the version that its station has heard from the robots (`induct/service/pause_versions.py`). A station whose pause is outranked on the air asks a quorum, and writes the pause again if no station has that resume. A paused station loads nobody, which covers robots with no radio.

A resume is never written again in that way, since a pause that the stations have lost may be protecting somebody. Taking a heard pause into the stations' record was rejected, since any robot could forge one.

## Test
`tests/sim/test_pauses_under_faults.py`.

## Cost
A resume of a lost pause works only at a station that hears the robots. A forged version costs the stations at most 4,096 of their 2^47 rounds in each write.
