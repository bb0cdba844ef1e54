"""How long each belt refuses work while a site of ten real processes is upgraded, and one station goes back.

python -m benchmarks.upgrade
"""

from itertools import pairwise
from pathlib import Path
from tempfile import TemporaryDirectory

from tests.runtime.bench import running
from tests.upgrade.hub import OLD, Hub


def main() -> None:
    with TemporaryDirectory() as folder, running(Hub(Path(folder))) as hub:
        hub.restart(OLD, *hub.names)
        with hub.under_load() as client:
            hub.upgrade_node_by_node(client, hub.restart)
            hub.command(hub.new, "upgrade", "--yes", status=0)
    for belt, saved in hub.saved_at.items():
        own, others = [], []
        for start, end in pairwise(saved.values()):
            is_own = any(start - 0.1 < at < end for at in hub.stopped_at[belt])
            (own if is_own else others).append(round(end - start, 2))
        print(f"{belt} saved {len(saved)} tasks, at most {max(others)} s apart, and {own} s at its restarts.")


if __name__ == "__main__":
    main()
