"""Skerry as somebody has it who installed it, away from the checkout."""

import os
import re
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

import httpx
import pytest

from tests.cli.site_up import own_inventory, running
from tests.runtime.bench import SKERRY, bench, eventually

ROOT = Path(__file__).parents[2]
EXAMPLE = ROOT / "examples" / "shuttle"


def skerry(folder: Path, *arguments: str) -> subprocess.CompletedProcess[str]:
    env = os.environ | {"PYTHONPATH": os.pathsep.join([str(ROOT / "src"), str(EXAMPLE), str(folder)])}
    command = [sys.executable, "-m", "skerry", *arguments]
    return subprocess.run(command, cwd=folder, env=env, capture_output=True, text=True, check=False)


def register(folder: Path, strategies: dict[str, str]) -> None:
    """Writes what pip would for a package with these entry points."""
    info = folder / "plugin-1.0.dist-info"
    info.mkdir()
    (info / "METADATA").write_text("Name: plugin\nVersion: 1.0\n")
    lines = [f"{name} = {target}\n" for name, target in strategies.items()]
    (info / "entry_points.txt").write_text("[skerry.strategies]\n" + "".join(lines))


def test_the_example_strategy_plugs_in_by_name_and_keeps_the_promises(tmp_path: Path) -> None:
    project = tomllib.loads((EXAMPLE / "pyproject.toml").read_text())["project"]
    register(tmp_path, project["entry-points"]["skerry.strategies"])
    done = skerry(tmp_path, "sim", "small", "--strategy", "shuttle", "--out", "run")
    assert done.returncode == 0, done.stdout + done.stderr
    assert "30 robots, shuttle" in done.stdout
    assert re.search(r"Delivered +\d+ \(100% of those saved\)", done.stdout)


@pytest.mark.parametrize(
    ("name", "message"),
    [
        ("missing", "strategy missing: can't load no_such_module:STRATEGY"),
        ("odd", "strategy odd: math:pi: expected a skerry.model.strategy.Strategy"),
        ("typo", "expected one of auction, cbba, central, missing, odd"),
    ],
)
def test_a_bad_plugin_is_bad_input(tmp_path: Path, name: str, message: str) -> None:
    register(tmp_path, {"missing": "no_such_module:STRATEGY", "odd": "math:pi"})
    done = skerry(tmp_path, "sim", "small", "--strategy", name, "--out", "run")
    assert done.returncode == 2
    assert message in done.stderr


def test_the_guide_s_csv_is_replayed_and_a_bad_one_leaves_the_last_run_alone(tmp_path: Path) -> None:
    guide = (ROOT / "docs" / "research.md").read_text()
    for name, text in re.findall(r"cat > (\S+) <<'END'\n(.*?)END\n", guide, re.DOTALL):
        (tmp_path / name).write_text(text)
    assert skerry(tmp_path, "scenarios", "--copy", "mine").returncode == 0
    done = skerry(tmp_path, "sim", "monday.toml", "--out", "run")
    assert re.search(r"Delivered +2 ", done.stdout), done.stdout + done.stderr

    def files() -> dict[Path, bytes]:
        return {path: path.read_bytes() for path in (tmp_path / "run").rglob("*") if path.is_file()}

    before = files()
    with (tmp_path / "monday.csv").open("a") as csv:
        csv.write("2030-01-28T06:00:03Z,induct-99,eject-0,\n")
    for command in ("sim", "run"):
        done = skerry(tmp_path, command, "monday.toml", "--out", "run")
        assert done.returncode == 2
        assert "monday.csv:4: induct: 'induct-99': expected one of" in done.stderr
        assert files() == before


def copy_source(source: Path) -> None:
    for folder in ("src", "scenarios", "deploy"):
        shutil.copytree(
            ROOT / folder,
            source / folder,
            symlinks=True,
            ignore=shutil.ignore_patterns("*.egg-info", "_compiled"),
        )
    for name in ("pyproject.toml", "setup.py", "LICENSE"):
        shutil.copy(ROOT / name, source)


@pytest.mark.full
def test_from_a_wheel_without_the_test_bed_three_commands_deliver_a_parcel(tmp_path: Path) -> None:
    copy_source(source := tmp_path / "source")
    env = {key: value for key, value in os.environ.items() if key != "PYTHONPATH"} | {"CC": "no-such-cc"}
    program = tmp_path / "venv" / "bin" / "skerry"

    def output(*command: object) -> str:
        return subprocess.check_output(list(map(str, command)), cwd=tmp_path, env=env, text=True)

    output(sys.executable, "-m", "pip", "wheel", "--no-deps", source)
    shutil.rmtree(source)
    output(sys.executable, "-m", "venv", "venv")
    output(program.with_name("pip"), "install", "--no-compile", *tmp_path.glob("skerry-*.whl"))
    assert "Not available: it needs the test bed" in output(program, "sim", "--help")
    output(program, "examples", "mine")
    shipped = {path.name: path.read_bytes() for path in (tmp_path / "mine").iterdir()}
    assert shipped == {path.name: path.read_bytes() for path in (ROOT / "src/skerry/examples").iterdir()}
    assert {"hallbrook.map", "skerry@.service", "alerts.yml"} <= shipped.keys()

    port = own_inventory(tmp_path / "mine" / "bench.csv", tmp_path / "nodes.csv")
    output(program, "init", "bench.map", "--inventory", "nodes.csv", "--port", port)
    with running(
        [program, "up", "site", "--port", "0"], log := tmp_path / "up.log", "Ready.", cwd=tmp_path, env=env
    ):
        output("sh", "-c", f"{program.parent}/" + re.search("Try: `(.*)`", log.read_text())[1])
        eventually(lambda: "delivered" in output(program, "status", "PARCEL-1", "--site", "site"))
        assert httpx.get(re.search(r"Console: (\S+)", log.read_text())[1], trust_env=False).is_success
    assert "Wrote" in output(program, "bundle", "AMR-01", "--site", "site")


@pytest.mark.full
@pytest.mark.parametrize(("compiler", "build"), [("cc", "compiled"), ("no-such-cc", "plain Python")])
def test_a_wheel_has_the_scenarios_and_runs_the_demo(tmp_path: Path, compiler: str, build: str) -> None:
    source, installed, away = tmp_path / "source", tmp_path / "installed", tmp_path / "away"
    copy_source(source)
    pip = [sys.executable, "-m", "pip", "install", "--quiet", "--no-deps", "--target"]
    subprocess.run([*pip, installed, source], check=True, env=os.environ | {"CC": compiler})
    shutil.rmtree(source)
    away.mkdir()
    env = os.environ | {"PYTHONPATH": str(installed)}

    def output(*arguments: str) -> str:
        command = [sys.executable, str(installed / "bin" / "skerry"), *arguments]
        return subprocess.check_output(command, cwd=away, env=env, text=True)

    assert re.fullmatch(r"skerry \d+\.\d+\.\d+\n", output("--version"))
    assert "other/shed" in output("scenarios")
    for folder in ("skerry_testbed/scenarios", "skerry/console/static"):
        shipped = {path.name for path in (installed / folder).rglob("*")}
        assert shipped == {path.name for path in (ROOT / "src" / folder).rglob("*")}
    # The demo's scenario is cut to a few seconds. tests/sim/test_solid_robots.py runs its full length.
    demo = installed / "skerry_testbed" / "scenarios" / "demo.toml"
    demo.write_text('duration_s = 2\nfloor = { map = "small.map" }\nfleet = { robots = 3 }\ntraffic = {}\n')
    report = output("demo")
    assert "No promise was broken" in report and re.search(rf"Build +{build}\n", report)
    assert (away / "runs" / "demo" / "report.html").exists()


def test_the_systemd_template_s_command_runs_every_kind_of_node(tmp_path: Path) -> None:
    unit = (ROOT / "deploy" / "skerry@.service").read_text()
    (command,) = re.findall(r"^ExecStart=/opt/skerry/bin/skerry (.*)$", unit, re.MULTILINE)
    with bench(tmp_path, inducts=1) as site:
        for name in site.names:
            site.spawn(name, [*SKERRY, *command.replace("%S/skerry/%i", str(site.folder / name)).split()])
        assert site.submit("P").status_code == 201
        site.await_state("P", "delivered")


def test_without_the_extra_a_test_bed_command_says_what_to_install(tmp_path: Path) -> None:
    hidden = "sys.modules.update(dict.fromkeys(['aiohttp', 'matplotlib', 'psutil', 'scipy', 'yarl']))"
    (tmp_path / "sitecustomize.py").write_text(f"import sys\n{hidden}\n")
    refused = skerry(tmp_path, "sim", "small", "--out", "run")
    assert refused.returncode == 2 and "pip install 'skerry[testbed]'" in refused.stderr
    assert skerry(tmp_path, "console", "--help").returncode == 0
