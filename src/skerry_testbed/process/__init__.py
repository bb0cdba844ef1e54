"""Runs a scenario as real processes in real time, on one machine or several (see docs/machines.md).

Every machine runs the same few processes, and one machine is only the case with no peers:

- the `coordinator` starts the others, and is the world outside: the load's `client`, `control_api`, `resource_usage`;
- the `world_server` serves the physics to the nodes' `emulated_drivers`, and carries out faults through the `fault_injector`;
- `ingress` collects radio frames, and each `shard` delivers them to its share of the receivers;
- a `fork_server` forks the nodes.

They share a `shared_memory` of memory. Between machines, frames cross the `peer_transport`, and all that must
outlive a machine is in the `event_log`, which `log_replication` copies to every other. At the end,
`history_merge` makes one history.
"""
