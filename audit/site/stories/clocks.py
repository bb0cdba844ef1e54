"""Wall clocks that jump."""

import time

from audit.site.stories.stage import Stage, story

ERRORS_S = (0, 90, -90, 7200, -7200, 400 * 86400, -400 * 86400)


@story()
def clocks_jump(stage: Stage) -> None:
    """Under load, every node's clock jumps by minutes, hours or a year, again and again. Some restart."""
    site, warehouse, _ = stage.open(stage.size, robots=4, false_clocks=True)
    warehouse.start_load(writers=4, pause_s=5)
    end = site.now() + stage.seconds
    while site.now() < end:
        with stage.episode("clocks jump"):
            for node in site.nodes():
                site.set_clock(node, stage.dice.choice(ERRORS_S))
            time.sleep(6)
            nodes = stage.dice.sample(site.nodes(), 2)
            site.kill(*nodes)
            for node in nodes:
                site.set_clock(node, stage.dice.choice(ERRORS_S))
            site.start(*nodes)
        stage.settle()
