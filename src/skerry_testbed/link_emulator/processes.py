"""Which processes make up one machine's link emulator.

    radios ──▶ ingress and air ──▶ shards ──▶ radios
                  ▲▼
            other machines

The model is cheap beside the copying of frames and the waking of nodes, so only those are shared out. A lone
shard runs inside the ingress process.
"""

import math
import os
from collections.abc import Callable
from functools import partial

from skerry_testbed.link_emulator.air import Air, rings_for
from skerry_testbed.link_emulator.ingress import RadioIngress
from skerry_testbed.link_emulator.shard import RadioShard
from skerry_testbed.machine.run_context import RunContext

_RADIOS_A_SHARD = 900  # each shard wakes a thousand times a second, which costs a twentieth of a core
_RADIOS_IN_THE_INGRESS = 450


def emulator_processes(run_context: RunContext, shards: int | None = None) -> dict[str, Callable[[], None]]:
    """By their names. Each needs the run's `bell_fds`. The number of shards follows from the fleet and the
    machine unless it is given."""
    radios, spare_cores = len(run_context.bells), len(os.sched_getaffinity(0)) // 2
    wanted = max(2, math.ceil(radios / _RADIOS_A_SHARD)) if radios > _RADIOS_IN_THE_INGRESS else 1
    shards = shards or max(1, min(wanted, spare_cores))
    batches = rings_for(shards)

    def serve_shard(number: int) -> None:
        RadioShard(run_context, batches, number).serve()

    def serve_ingress() -> None:
        shard = RadioShard(run_context, batches, 0) if shards == 1 else None
        RadioIngress(run_context, Air(run_context, batches), shard).serve()

    apart = {f"shard-{number}": partial(serve_shard, number) for number in range(shards) if shards > 1}
    return {**apart, "emulator": serve_ingress}
