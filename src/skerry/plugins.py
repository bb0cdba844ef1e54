"""Loads what another package has plugged in by an entry point, such as a strategy or a driver."""

from collections.abc import Collection, Mapping
from pkgutil import resolve_name
from typing import TypeVar

from skerry.model.errors import BadInput

_T = TypeVar("_T")


def load_plugin(
    group: str,
    name: str,
    shape: type[_T],
    noun: str,
    shipped: Mapping[str, str],
    others: Collection[str] = (),
) -> _T:
    """`shipped` gives Skerry's own as `module:object`. A refusal lists the names of `others` too."""
    if (target := shipped.get(name)) is None:
        from importlib.metadata import entry_points  # only a node that runs a plugin pays for this import

        plugins = entry_points(group=group)
        if name not in plugins.names:
            known = ", ".join(sorted({*shipped, *others, *plugins.names}))
            expected = f"expected one of {known}" if known else "none is installed"
            raise BadInput(f"{name!r} is not a {noun}: {expected}")
        target = f"{plugins[name].module}:{plugins[name].attr or ''}"
    try:
        loaded = resolve_name(target)
    except Exception as error:
        raise BadInput(f"{noun} {name}: can't load {target}: {error!r}") from None
    if not isinstance(loaded, shape):
        raise BadInput(f"{noun} {name}: {target}: expected a {shape.__module__}.{shape.__name__}")
    return loaded
