# 42. A site with no emulator, and a third party's vehicle

**Problem.** The ports say that `Belt.hand_over` moves a parcel before it returns. In the emulator the world does
that. On a bench there is no world, and with a VDA 5050 vehicle it is the *robot's* side that picks.

| option | verdict |
| --- | --- |
| A file or process that all nodes share, holding where each parcel is | An emulator by another name, and one machine only. |
| The robot starts its pick when it sees the station's `Grant` | The belt could never say "nobody is there", and a lost `Grant` loses a parcel. |
| One call, "load this" | With no answer the station can't know. "Gone" loses a parcel whenever a dead robot is tried, and "not gone" may give it twice. |
| **Two calls: hold still, then go** | Silence at the first is a safe no. Only a failure between the two, a round trip and a sync apart, is in doubt. |

These were weighed on paper; only the last was built. No protocol closes its last gap, which takes a sensor. In doubt
the parcel counts as gone, so that promise 2 holds. docs/hardware.md says so.

## VDA 5050

The adapter keeps no conversation. It compares the vehicle's latest `state` with what is wanted and sends what is
missing, and an order's id begins with its aim. So a lost message, a broker's restart and its own restart are one case.
The MQTT last will is a `cancelOrder`, which makes the port's "a crash stops the vehicle" true. It isn't true of a pause:
the vehicle drives on until the keep-alive runs out.

Reading vda-5050-lib's controller first saved three mistakes:

- An order that comes while another is active is *stitched* on if its first node matches the other's last. Each order's
  first node now has a name of its own.
- `cancelOrder` stops the vehicle between nodes, and the next order is refused unless it starts there.
- `loads` is absent until the first pick, and the load's id is invented. So the label can't come from the vehicle.

`pytest tests/site/test_agv.py`: a parcel submitted over HTTP is picked and dropped exactly once, at the right
coordinates by the vehicle's own account, and reads `delivered`: undisturbed (2.0), with Mosquitto killed for 3 s on the
way, and with the robot's process killed on the way (both 2.1).
