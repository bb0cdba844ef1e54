# 2043. A flood of batches gets neither 201 nor 429 (open)

## How it shows
At 57012377, 40 clients kept sending batches of 100 to one station. For 40 s none got a 201 or a 429, and the 503 blamed the replicas. The station recovered 0.1 s after the load ended, and the other stations' p99 stayed under 0.4 s.
Lighter loads were served: 400 single clients with a p99 of 1.5 s, and 20 clients with one batch each in 2.8 s. These runs had one to three cores of a busy machine.

## Cause
It has not been traced.

## Test
There is none. The fault has been seen only in real processes under overload, and a station's work takes no time in a simulation.
