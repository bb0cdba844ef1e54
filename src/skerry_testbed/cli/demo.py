"""`skerry demo` and `skerry scenarios`: what can be tried straight after installing."""

import shutil
import tomllib
from pathlib import Path

import click

from skerry.model.errors import as_bad_input
from skerry_testbed.world.scenario import SCENARIOS, shipped_scenarios


@click.command(context_settings={"show_default": True})
@click.option("--out", default="runs/demo", type=click.Path(path_type=Path), help="The run's folder.")
@click.pass_context
def demo(context: click.Context, out: Path) -> None:
    """Run 30 robots with scanners as real processes through a split, a crash and a pause, in a browser."""
    from skerry_testbed.cli.run import run

    context.invoke(run, scenario=SCENARIOS / "demo.toml", out=out)


@click.command()
@click.option("--copy", "to", metavar="DIR", type=click.Path(path_type=Path), help="Copy them, to edit.")
def scenarios(to: Path | None) -> None:
    """List the scenarios that come with Skerry. `run`, `sim` and `up` take them by name."""
    if to is None:
        for name, path in shipped_scenarios().items():
            text = path.read_text(encoding="utf-8")
            robots = tomllib.loads(text).get("fleet", {}).get("robots", 600)
            about = text.partition("\n")[0].removeprefix("# ") if text.startswith("#") else ""
            click.echo(f"{name:<20}{robots:>6} robots  {about}")
        return
    with as_bad_input(f"--copy {to}: expected a new folder that can be written", OSError):
        shutil.copytree(SCENARIOS, to)
    click.echo(f"Copied the scenarios and their maps to {to}. FORMAT.md there describes every key.")
