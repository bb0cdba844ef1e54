"""Runs a scenario as real processes in real time, on one machine or several (see docs/machines.md).

Every machine runs the same few processes, and one machine is only the case with no peers:

- the `conductor` starts the others, and is the world outside: the load's `client`, `control`, `costs`;
- the `keeper` serves the physics to the nodes' `drivers`, and carries out faults through the `roster`;
- `radio_ingress` collects radio frames, and each `radio_shard` delivers them to its share of the receivers;
- a `nursery` forks the nodes.

They share a `panel` of memory. Between machines, frames cross the `trunk`, and all that must outlive a
machine is in the `annals`, which `gossip` copies to every other. At the end, `gather` makes one history.
"""
