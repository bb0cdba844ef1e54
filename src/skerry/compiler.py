"""Compiles the hot modules (see `compiled`) that have changed: `python -m skerry.compiler [PACKAGE]...`.

Each package is given by its folder. Without Cython or a C compiler this says so and succeeds, since the
modules also run as they are.
"""

import os
import shlex
import shutil
import subprocess
import sys
import sysconfig
import tempfile
from concurrent.futures import ThreadPoolExecutor
from importlib.util import find_spec
from pathlib import Path

from skerry.compiled import FOLDER, HotModule, hot_modules, library_of

# Types come from the `.pxd` files alone. An integer that outgrows its C type raises, and never wraps round.
_DIRECTIVES = "annotation_typing=False,overflowcheck=True,auto_pickle=False,binding=False"
_CYTHON_OPTIONS = ("-3", "-X", _DIRECTIVES)
_FOR_SPEED = ("-O2", "-fno-plt", "-DNDEBUG")  # the last drops the C asserts of Python's headers, not ours
# Fused multiply-adds would round differently from Python.
_C_OPTIONS = (
    *_FOR_SPEED,
    "-ffp-contract=off",
    "-fwrapv",
    "-fPIC",
    "-shared",
    "-Werror=incompatible-pointer-types",
)


def compile_packages(packages: list[Path]) -> None:
    """Raises `CalledProcessError` if the tools work but a module doesn't compile."""
    libraries = {library_of(package, modules := hot_modules(package)): modules for package in packages}
    current = {*libraries, *(module.binary for modules in libraries.values() for module in modules)}
    for binary in [path for package in packages for path in (package / FOLDER).glob("*")]:
        if binary not in current:
            binary.unlink()
    if not (unlinked := [library for library in libraries if not library.exists()]):
        return
    if lack := _lack():
        print(f"Skerry will run as plain Python, which takes more processor time: {lack}.", file=sys.stderr)
        return
    missing = [module for library in unlinked for module in libraries[library] if not module.binary.exists()]
    print(f"Compiling {len(missing)} modules.", file=sys.stderr)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as threads:
        list(threads.map(_compile, missing))
    for library in unlinked:
        _make(library, *(module.binary for module in libraries[library]))


def _c_compiler() -> list[str]:
    return [*shlex.split(os.environ.get("CC") or "cc"), *_C_OPTIONS, f"-I{sysconfig.get_path('include')}"]


def _lack() -> str | None:
    if not find_spec("Cython"):
        return "Cython is not installed"
    if not shutil.which(_c_compiler()[0]):
        return "there is no C compiler"
    probe = [*_c_compiler(), "-x", "c", "-", "-o", os.devnull]
    if subprocess.run(probe, input=b"#include <Python.h>\n", capture_output=True).returncode:
        return "the C compiler doesn't work, or Python's headers are not installed"
    return None


def _compile(module: HotModule) -> None:
    module.binary.parent.mkdir(exist_ok=True)
    root = module.binary.parents[2]
    with tempfile.TemporaryDirectory() as folder:
        code = Path(folder, "module.c")
        cython = [sys.executable, "-m", "cython", *_CYTHON_OPTIONS, str(module.source.relative_to(root))]
        subprocess.run([*cython, "-o", code], check=True, cwd=root)
        _make(module.binary, "-c", code)


def _make(target: Path, *arguments: str | Path) -> None:
    draft = target.with_suffix(".draft")
    subprocess.run([*_c_compiler(), *arguments, "-o", draft], check=True)
    draft.replace(target)


if __name__ == "__main__":
    try:
        compile_packages([Path(folder).resolve() for folder in sys.argv[1:] or [str(Path(__file__).parent)]])
    except subprocess.CalledProcessError:
        sys.exit("A module did not compile, so its package will run as plain Python.")
