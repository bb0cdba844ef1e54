# `skerry status` and the console on 4,320 nodes

`benchmarks/big_status.py` stands in for three seasons' 120 induct stations after eight hours of work. It ran on three cores of a busy machine, which the stand-ins and Chromium shared, so single times vary by half.

| | before | after |
| --- | --- | --- |
| `skerry status` | 15 to 18 s | 1.3 to 2.2 s |
| the console has read the last hour | 94 s | 8 to 17 s |
| a new frame every | 5.7 s | 2.1 s |
| the page's questions, median | 1.3 to 2.6 s | 0.02 to 0.06 s |

| change, in order | what it gained |
| --- | --- |
| In time each station meets most robots, so a first round read 400,000 sightings. It now asks for the last minute, and further back only for the robots that are missing. | status: 15 s to 3.2 s |
| Since when a robot is expected was worked out for each pair of robot and station. | status: 3.2 s to 2.1 s |
| The page's questions each went through 78,000 tasks. Open tasks are now listed apart, and what needs all tasks is kept for a second per 20,000. | with the two above: questions 0.1 to 0.2 s, frames 3.1 s, the last hour 57 s |
| The console collects garbage less often, and rests between rounds of task reads. These were measured together. | frames 2.1 s, the last hour 8 s |

What is left of `status` is 0.4 s of imports, and 480 requests at over a millisecond each in httpx. Fewer threads and a rarer collector gained no more than the noise there, so both were left alone.
One route for all three answers would save about a third. The page itself was never the limit: it drew over 30 pictures a second throughout.
