# Frames that wake nobody, and what the gap between wake-ups buys

**The problem.** A robot woke 71 times a second, mostly for frames that could have waited. With 640 processes on a
machine, a wake-up costs 45 to 90 µs even if the node's step does nothing (`benchmarks/emulator.py`), and 10 to 15 µs more
in the process that sends the datagram. So the cost follows the number of wake-ups more than the number of frames.

## Two kinds of frame
| option | why not, or why |
| --- | --- |
| Wake for every frame, and skip those with no news. | The wake-up is the cost. |
| A longer rest between steps. | 50 ms saved a fifth of the processor time, and made allocation take 1 s. |
| A socket filter on a flag in the frame. | It can drop a frame, but not queue one quietly. |
| **Two UDP ports, and the node waits on one.** | It needs nothing of the hardware, and the sender decides. |

The port does not tell a node which kind a frame was. A flag inside the sealed frame is authentic, and a port is not.

In a run, background frames for one hearer go along with its next urgent datagram, or together after 40 ms. They are never
early, so this can only hurt the nodes. I considered telling the emulator when each node's timer is due, which would cut
these datagrams to one a step. It would save about 0.05 cores by my estimate, and tie the emulator to the node's loop, so I
did not build it.

## The gap
After urgent frames a node ignores the radio for `RADIO_GAP_S`. That bounds its steps in a storm, and delays a flood that
finds it resting. Bare relays on Hallbrook's opening mesh, in `sim`; each cell is a flood's mean hop in ms, and steps a
second a node. The radio itself takes 2 to 4 ms, and a flood finds the quicker paths.

| urgent frames a second a node | no gap | 5 ms | 10 ms | 20 ms |
| --- | --- | --- | --- | --- |
| 3, all in floods | 2.7; 12.5 | 2.7; 8.7 | 2.8; 7.7 | 3.2; 7.6 |
| 13 | 2.7; 86 | 3.1; 76 | 4.1; 66 | 7.6; 51 |
| 43 | 2.7; 255 | 3.9; 180 | 5.7; 128 | 10.8; 89 |

Floods are cheap for their number of frames, because the copies come together: three floods a second wake a node 8 times,
and three unrelated frames a second from each neighbour wake it 24 times. Past 10 ms the gap saves little on a quiet floor,
and a hop on a busy one takes half of it.
