"""Runs a scenario as real processes in real time, on one machine or several (see docs/machines.md).

Every machine runs the same few processes:

- The `coordinator` starts the others. It also submits the load, serves `control_api` and measures costs.
- The `world_server` moves the robots and the belts for the nodes' `emulated_drivers`, and injects faults.
- The `link_emulator` package's processes work out the radio links, and carry frames.
- The `fork_server` forks the nodes.

The processes of one machine share a block of memory (`machine`). What a run needs in order to spread over
several machines is in `cluster`.
"""
