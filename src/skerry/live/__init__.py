"""The live floor: the console's page, showing an emulated fleet as it runs, or a recorded run again.

It only watches. `tail` follows the run's history, `film` keeps it by the second, `stations` asks the API as
any client would, and `referee` runs the checker now and then. All of that happens only while a page is open,
and nothing in the fleet knows of it. The buttons go to the harness, with the visitor's own token.
"""

from skerry.live.server import serve

__all__ = ["serve"]
