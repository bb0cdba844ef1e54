"""A site of real processes with labels, a workshop, a closed aisle and a closed chute."""

from contextlib import contextmanager
from pathlib import Path

from click.testing import CliRunner

from skerry.cli import skerry
from skerry.model.errors import BadInput
from tests.runtime.bench import bench

MAP = Path(__file__).with_name("workshop.map")
REASON = '<img src=x onerror="x()"> swap with robot-1, Köln &amp; {node}'


def command(site, *words, status=0, token=None):
    arguments = [*map(str, words), "--site", str(site.folder)]
    arguments += ["--patience", "90"] * (words[0] in ("drain", "redirect"))
    try:
        result = CliRunner().invoke(skerry, arguments, env={"SKERRY_TOKEN": token}, catch_exceptions=False)
        code, output = result.exit_code, result.output
    except BadInput as error:
        code, output = 2, str(error)
    assert status in (None, code), output
    return output


@contextmanager
def hub_with_a_workshop(folder):
    """`site.tokens` has one for each role."""
    with bench(folder, inducts=4, ejects=3, robots=3, floor=MAP) as site:
        command(site, "plan", "area", "workshop", "--cells", 13, 7, 14, 7)
        command(site, "plan", "close", "--aisle", 7, 2, 7, 3)
        command(site, "plan", "close", "eject-2")
        for name, label in {"eject-0": "CH-LEEDS-01", "robot-1": "AGV-17", "induct-3": "DOOR-4"}.items():
            command(site, "plan", "label", name, label)
        roles = ("submit", "redirect", "maintain")
        site.tokens = {role: command(site, "token", "add", role, "--role", role).split()[0] for role in roles}
        with site.editing("site"):
            pass  # signs the plan
        site.start(*site.names)
        site.await_ready()
        yield site
