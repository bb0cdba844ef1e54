"""What `skerry status` has to say of undated submissions, and of figures that it could not read."""

import time

from audit.site.stories.stage import Stage, carried, story


@story()
def status_says_what_it_lacks(stage: Stage) -> None:
    site, _, writer = stage.open(3, robots=2)
    carried(stage, writer, "induct-0")
    time.sleep(12)  # for every node to have reported
    site.command("status", promise="G13", expect=[0], undone="without scanned_at")
    with stage.episode("a ledger can't be read"):
        site.kill("induct-0", "induct-1")
        time.sleep(5)
        site.command("status", promise="G14", expect=[1], undone="Those of induct-0, induct-1 are unknown")
    stage.settle()
