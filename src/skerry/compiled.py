"""Runs the hot modules as machine code, where a C compiler has made some. It changes speed and nothing else.

A module is *hot* if a `.pxd` file lies beside it. The module is plain Python, and the `.pxd` file tells
Cython the C types of its classes and variables. `python -m skerry.compiler` compiles them.
A few hot modules only wrap a system call or a hash. Each of those has a `.pyx` file as well, which does the
same without Python's library, and is compiled in its place.

The name of a compiled file holds a hash of everything that it was made from. So one that is out of date is
never found. Compiled modules know each other's layout, and a package therefore uses all of them or none.
"""

import os
import re
import sys
from collections.abc import Sequence
from functools import cache
from hashlib import sha256
from importlib.machinery import EXTENSION_SUFFIXES, ModuleSpec
from importlib.util import spec_from_file_location
from pathlib import Path
from typing import NamedTuple

FOLDER = "_compiled"
COMPILED = "compiled"
SWITCH = "SKERRY_COMPILED"
"""An environment variable. If it is 0, every module runs as Python."""


class HotModule(NamedTuple):
    name: str
    source: Path
    binary: Path


def hot_modules(package: Path) -> list[HotModule]:
    compiler, modules = Path(__file__).with_name("compiler.py"), []
    for declarations in sorted(package.rglob("*.pxd")):
        source = declarations.with_suffix(".pyx")
        source = source if source.exists() else declarations.with_suffix(".py")
        name = ".".join(source.relative_to(package.parent).with_suffix("").parts)
        made_from = [compiler, source, *_with_cimported(declarations, package.parent)]
        stamp = sha256(b"".join(map(_contents, made_from))).hexdigest()[:16]
        modules.append(HotModule(name, source, package / FOLDER / f"{name}-{stamp}.o"))
    return modules


def library_of(package: Path, modules: Sequence[HotModule]) -> Path:
    """The one file into which they are linked. With one for each, a step would touch far more pages."""
    stamp = sha256(" ".join(module.binary.name for module in modules).encode()).hexdigest()[:16]
    return package / FOLDER / f"{package.name}-{stamp}{EXTENSION_SUFFIXES[0]}"


_contents = cache(Path.read_bytes)


def _with_cimported(declarations: Path, root: Path) -> list[Path]:
    found = [declarations]
    for path in found:
        for name in re.findall(r"^from ([\w.]+) cimport", _contents(path).decode(), re.MULTILINE):
            other = root.joinpath(*name.split(".")).with_suffix(".pxd")
            if other not in found and other.exists():
                found.append(other)
    return found


class _Finder:
    def __init__(self, modules: Sequence[HotModule], library: Path) -> None:
        self._names, self._library = {module.name for module in modules}, library

    def find_spec(self, name: str, path: object = None, target: object = None) -> ModuleSpec | None:
        return spec_from_file_location(name, self._library) if name in self._names else None


def use_if_built(package_file: str) -> str:
    """To be called by a package's `__init__`. Says in a few words which build will run."""
    package = Path(package_file).parent
    if os.environ.get(SWITCH) == "0" or not any((package / FOLDER).glob("*")):
        return "plain Python"
    modules = hot_modules(package)
    if not (library := library_of(package, modules)).exists():
        return "plain Python, because the compiled modules are out of date"
    sys.meta_path.insert(0, _Finder(modules, library))
    return COMPILED
