# 73. A key for each node, and tokens with roles

**The problem.** Every node held one site key, so a captured robot could speak as anybody on any link, and changing the key meant stopping the site.

## Docks and the wire
| option | verdict |
| --- | --- |
| A wire key for stations, and each robot's key derived from a master that stations hold | Cheap and symmetric. But any station can then speak as any node, and changing the master means copying a file to every machine. |
| A Noise handshake for each visit | Forward secrecy, which is of no use on links that aren't encrypted, for another state machine and public-key work at each dock. |
| **Static X25519 for each pair, with the public keys in the signed plan** | No message changes and there is no handshake. The channel's tickets already stop replay. |

A pair's key takes 34 µs, once for each peer and plan. A tag takes 0.65 µs, against 0.68 before. Nothing changed for a radio frame.

## The radio
A frame is for all who hear it, so members share a key, and a captured robot can forge bids until it is revoked. A signature on each frame was never an option at this cost a robot.
The key is wrapped for each member in the plan, and derived from the signing key, so the operator keeps only one secret.

We first designed a protocol of its own to spread a new key hop by hop: a signed notice with the key's hash and the latest revocations, and a sealed box for each neighbour that asks. It would have been quick,
and some 150 lines of home-made protocol. By then plans were spreading over the radio anyway, so we measured that (`benchmarks/revocation.py`: peak load, 600 robots, a plan of 56 kB, virtual time).

| seed | robots had the new key after: p50 | p99 | last | belt wait p99 of the 150 parcels round the change | refusals |
| --- | --- | --- | --- | --- | --- |
| 101 | 2.9 s | 22.4 s | 27.4 s | 9.9 s | 0 |
| 102 | 3.6 s | 22.8 s | 26.6 s | 6.9 s | 0 |

That is within the minute that we wanted, so the protocol was never built. **The price:** while the plan spreads, the radio is in two parts that can't hear each other, though they are in range. The checker found 14 and 8
disagreements under promises 3 and 4 in those runs. Accepting the old key for a while would not mend that, since those who lack the new key still couldn't hear the others, and it would keep the revoked robot in.

For the same reason the radio's key doesn't change with every plan, which would have been simpler, but only when a holder leaves or the operator asks.

## API tokens
A file of tokens on each station would have had to be copied and reread. Their hashes are in the plan instead: one command puts a token in force everywhere, and a captured station has none to give away.
A route that changes something needs the highest role unless the gate names it, so a new route can't be left open by mistake.

## The test
"The attack failed" proves nothing if the attack was malformed. So `tests/site/test_captured_robot.py` makes each one with an entitled key too, and that must work: it takes the parcel, files the receipt and writes the row.

**Not done.** The key that signs plans can't be changed, since the site's id is its hash. Emulated runs still share one key. An induct station is trusted with every ledger that it holds.

`benchmarks/revocation.py` has since been deleted. Commit 13cb8e3 has it.
