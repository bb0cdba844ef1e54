"""A compiled build changes nothing but speed, and one that is out of date is never used."""

import ast
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]

SIMULATE = """
import gc, hashlib, sys
from pathlib import Path
from msgspec.structs import replace
import skerry
from skerry.strategies import DEFAULT, STRATEGIES
from skerry_testbed.history import MemoryWriter
from skerry_testbed.process.memory_sampler import tables
from skerry_testbed.sim.simulation import Simulation
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scenario import read_scenario

gc.freeze()  # as in the fork server
scenario = replace(read_scenario(Path(sys.argv[1])), duration_s=float(sys.argv[2]), warmup_s=0.0)
simulation = Simulation(FleetSetup(scenario, scenario.read_floor()), STRATEGIES[DEFAULT], MemoryWriter, None)
simulation.run(0)
writer = simulation.writer
print(skerry.BUILD)
print(hashlib.sha256(repr((writer.events, writer.counters)).encode() + writer._views).hexdigest())
gc.collect()
print(*sorted(tables(gc.get_objects()).items()), sep="\\n")
"""


def python(folder: Path, *arguments: str, **env: str) -> subprocess.CompletedProcess[str]:
    env = os.environ | {"SKERRY_COMPILED": "1", "PYTHONPATH": str(ROOT / "src")} | env
    command = [sys.executable, *arguments]
    return subprocess.run(command, cwd=folder, env=env, capture_output=True, text=True, check=True)


HOT = sorted((ROOT / "src").rglob("*.pxd"))
CLASS = re.compile(r"^cdef class (\w+)\(?(\w*).*\n((?: .*\n|\n)*)", re.MULTILINE)


def declared_in(body: str) -> set[str]:
    return set(re.findall(r"(\w+)(?:,|$)", "\n".join(re.findall(r"cdef [^(]*?\n", body)), re.MULTILINE))


def inherited_from(base: str) -> set[str]:
    if not base:
        return set()
    ((_, its_base, body),) = (
        one for path in HOT for one in CLASS.findall(path.read_text()) if one[0] == base
    )
    return declared_in(body) | inherited_from(its_base)


@pytest.mark.parametrize("path", HOT, ids=lambda path: path.stem)
def test_a_compiled_class_declares_just_the_attributes_that_it_sets(path: Path) -> None:
    """Without this, a developer who has no compiler could break the compiled build and not know."""
    classes = ast.parse(path.with_suffix(".py").read_text()).body
    for name, base, body in CLASS.findall(path.read_text()):
        (source,) = (node for node in classes if isinstance(node, ast.ClassDef) and node.name == name)
        assert declared_in(body) == {
            node.attr
            for node in ast.walk(source)
            if isinstance(node, ast.Attribute)
            and isinstance(node.ctx, ast.Store)
            and ast.unparse(node.value) == "self"
        } - inherited_from(base)


@pytest.fixture
def package(tmp_path: Path) -> Path:
    """A package with one hot module."""
    (folder := tmp_path / "hot").mkdir()
    (folder / "__init__.py").write_text("from skerry.compiled import *\nBUILD = use_if_built(__file__)\n")
    (folder / "sums.py").write_text("def twice(x):\n    return 2 * x\n")
    (folder / "sums.pxd").write_text("cpdef int twice(int x)\n")
    return folder


def use(package: Path, **env: str) -> str:
    code = "import hot.sums; print(hot.sums.twice(2), hot.sums.__file__[-3:], hot.BUILD, end='')"
    return python(package.parent, "-B", "-c", code, **env).stdout


def test_without_a_compiler_it_says_so_and_runs_as_python(package: Path) -> None:
    done = python(package.parent, "-m", "skerry.compiler", "hot", CC="no-such-cc")
    assert "Skerry will run as plain Python" in done.stderr
    assert use(package) == "4 .py plain Python"


@pytest.mark.full
@pytest.mark.parametrize("edited", ["sums.py", "sums.pxd"])
def test_a_module_that_was_edited_runs_as_python_until_it_is_compiled(package: Path, edited: str) -> None:
    python(package.parent, "-m", "skerry.compiler", "hot")
    assert (use(package), use(package, SKERRY_COMPILED="0")) == ("4 .so compiled", "4 .py plain Python")
    with (package / edited).open("a") as file:
        file.write("# edited\n")
    assert use(package) == "4 .py plain Python, because the compiled modules are out of date"
    python(package.parent, "-m", "skerry.compiler", "hot")
    assert use(package) == "4 .so compiled"
    assert len(list((package / "_compiled").iterdir())) == 2, "the module and the library"


@pytest.fixture(scope="module")
def built(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("built")
    for name in ("skerry", "skerry_testbed"):
        shutil.copytree(ROOT / "src" / name, folder / name)
    python(folder, "-m", "skerry.compiler", "skerry", "skerry_testbed")
    return folder


@pytest.mark.full
@pytest.mark.parametrize(("scenario", "seconds"), [("small", 60), ("other/shed", 20), ("other/storm", 5)])
def test_both_builds_make_the_same_history_and_show_the_same_tables(
    built: Path, scenario: str, seconds: int
) -> None:
    arguments = ("-c", SIMULATE, str(ROOT / "scenarios" / f"{scenario}.toml"), str(seconds))
    compiled, plain = (python(built, *arguments, SKERRY_COMPILED=on).stdout for on in "10")
    assert compiled.startswith("compiled\n") and "auction.RecordStore.by_owner" in compiled
    assert compiled.splitlines()[1:] == plain.splitlines()[1:]


@pytest.mark.full
@pytest.mark.parametrize("seed", range(12))
def test_both_builds_make_the_same_history_of_a_fuzzed_site(built: Path, seed: int, tmp_path: Path) -> None:
    histories = []
    for on in "10":
        python(
            built,
            "-m",
            "skerry",
            "fuzz",
            "--seed",
            str(seed),
            "--out",
            str(tmp_path / on),
            SKERRY_COMPILED=on,
        )
        lines = python(built, "-m", "skerry", "history", str(tmp_path / on)).stdout.splitlines()
        histories.append([line for line in lines if '"ev":"usage"' not in line])
    assert histories[0] and histories[0] == histories[1]
