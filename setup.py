"""Adds one step to the build that pyproject.toml describes: it compiles the hot modules, if it can."""

import subprocess
import sys
from pathlib import Path

from setuptools import Distribution, setup
from setuptools.command.build_py import build_py


class BuildAndCompile(build_py):
    def run(self) -> None:
        super().run()
        folder = Path("src" if self.editable_mode else self.build_lib)
        command = [sys.executable, "-B", "-m", "skerry.compiler", "skerry", "skerry_testbed"]
        # If this fails it has said why, and the modules run as plain Python.
        subprocess.run(command, cwd=folder)


class ForOnePlatform(Distribution):
    def has_ext_modules(self) -> bool:
        return True


setup(cmdclass={"build_py": BuildAndCompile}, distclass=ForOnePlatform)
