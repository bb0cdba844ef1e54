# 1860. Four fuzz seeds that leave tasks open at their usual end

The fuzzer gives a seed 900 s to end its tasks, however many it has and however few robots. These four need longer, and so does `central` on each. We traced them at 163ac5b5.
When they are run on, each delivers every parcel that was not cancelled, and breaks no promise.

| seed | robots | delivered | its run ends at | why it takes so long |
| --- | --- | --- | --- | --- |
| 81101042 | 1 | 44 | 1,101 s | One robot, which accelerates at 0.5 m/s² and has to charge, takes about 25 s a parcel. It never stays on one cell for over 12 s. |
| 121100031 | 1 | 42 | 1,101 s | One such robot takes about 26 s a parcel on a larger floor, and never stays on one cell for over 12 s. |
| 181200575 | 3 | 24 | 1,082 s | The robots start with 8 to 14 s of charge, and there is one charger. Two run flat while they wait for it, at 7 and 11 s. The third has a battery of 100 s, charges after each parcel, and takes 40 to 50 s for one. |
| 30801593 | 24, solid | 61 | 1,030 s | The only chute stands in a passage that is used both ways, and takes a parcel about every 16 s. |

The first three have more work than their robots can do in the time, and deliver steadily to the end. We count them as no bug, and changed neither the fuzzer nor its limit.

The fourth is also overloaded, but its chute serves the crowd out of turn. Robot-13 was loaded at 193 s and still drove round at 930 s, while others delivered within half a minute.
That is [bug 700](bugs/700-a-door-is-not-served-in-turn.md), which now has a test on this floor. An earlier history of the seed had a long stand, which this one lacks. No fix explains that.
