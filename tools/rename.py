"""Splits the product from its test bed, and gives modules, classes and variables their plain names.

Run it once, from the root of a clean checkout. It changes no logic, and leaves the journal as it was written.
It prints each place where a new name was already in use, for a person to look at.
"""

import ast
import io
import re
import subprocess
import textwrap
import tokenize
from functools import cache
from pathlib import Path

import rename_tables as tables

WIDTH = 110
WORD = re.compile(r"[A-Za-z_]\w*")
DOTTED = re.compile(r"[A-Za-z_]\w*(?:\.[A-Za-z_]\w*)*")
FILES = [
    name
    for name in subprocess.check_output(["git", "ls-files"], text=True).splitlines()
    if not name.startswith(("tools/", "journal/", "scenarios/")) and not Path(name).is_symlink()
]
TEXT = {name: Path(name).read_text() for name in FILES if name.endswith((".py", ".md"))}


def pairs(text):
    return dict(pair.split(":") for pair in text.split())


def module_of(path):
    return path.removeprefix("src/").removesuffix(".py").removesuffix("/__init__").replace("/", ".")


PATHS = {module_of(path): path for path in TEXT if path.endswith(".py")}
CLASSES = {
    (module if module.startswith("tests.") else f"skerry.{module}", old): new
    for module, names in tables.CLASSES.items()
    for old, new in pairs(names).items()
}


def new_module(old):
    head, _, rest = old.partition(".")
    if head == "tests" and rest:
        if moved := tables.TEST_FILES.get(rest.replace(".", "/")):
            return "tests." + moved.replace("/", ".")
        folder, dot, name = rest.partition(".")
        return f"tests.{tables.TEST_FOLDERS.get(folder, folder)}{dot}{name}"
    if head != "skerry":
        return old
    if rest in tables.MODULES:
        return tables.MODULES[rest]
    for package in sorted(tables.PACKAGES, key=len, reverse=True):
        if f"{rest}.".startswith(f"{package}."):
            return tables.PACKAGES[package] + rest[len(package) :]
    return old


def new_path(path):
    if not path.startswith(("src/", "tests/")):
        return path
    root = "src/" if path.startswith("src/") else ""
    if path.endswith(".py") and (not path.endswith("__init__.py") or path == "src/skerry/dock/__init__.py"):
        return root + new_module(module_of(path)).replace(".", "/") + ".py"
    folder, _, name = path.rpartition("/")
    return root + new_module(module_of(folder)).replace(".", "/") + "/" + name


@cache
def bindings(module):
    """What each name in a module stands for: (module, name), or (module, None) for a module."""
    found = {}
    tree = ast.parse(TEXT[PATHS[module]])
    for node in ast.walk(tree):
        if isinstance(node, ast.ImportFrom):
            for alias in node.names:
                whole = f"{node.module}.{alias.name}"
                is_module = whole in PATHS and not (node.module in PATHS and defines(node.module, alias.name))
                found[alias.asname or alias.name] = (whole, None) if is_module else (node.module, alias.name)
    for name in definitions(module):
        found[name] = (module, name)
    return found


@cache
def definitions(module):
    body = ast.parse(TEXT[PATHS[module]]).body
    names = {node.name for node in body if isinstance(node, ast.ClassDef | ast.FunctionDef)}
    return names | {t.id for node in body if isinstance(node, ast.Assign) for t in node.targets if isinstance(t, ast.Name)}


def defines(module, name):
    return name in definitions(module) or bool(re.search(rf"^from \S+\.{name} import .*\b{name}\b", TEXT[PATHS[module]], re.M))


def origin(module, name):
    """Follows imports to where the name is defined."""
    while name and module in PATHS and (bound := bindings(module).get(name)) and bound != (module, name):
        module, name = bound
    return module, name


@cache
def unambiguous_classes():
    homes = {}
    for module in PATHS:
        if module.startswith("skerry"):
            for name in definitions(module):
                homes.setdefault(name, []).append(module)
    return {old: new for (module, old), new in CLASSES.items() if homes.get(old) == [module]}


@cache
def in_scope(table, path):
    merged = {}
    for pattern, names in getattr(tables, table):
        if re.search(pattern, path):
            merged = pairs(names) | merged
    return merged


def new_identifier(name, path):
    bare = name.lstrip("_")
    if bare in tables.KEPT or name.startswith("__"):
        return name
    whole, parts = in_scope("IDENTIFIERS", path), in_scope("PARTS", path)
    if name in whole:
        return whole[name]
    if bare in whole:
        return name[: len(name) - len(bare)] + whole[bare]
    if bare.isupper():
        return "_".join(parts.get(part.lower(), part).upper() for part in name.split("_"))
    if name.startswith("test_"):
        renamed = "_".join(in_scope("PROSE", path).get(part, part) for part in name.split("_"))
        return renamed if renamed == name else re.sub(r"_a_(?=[aeio]|unl)", "_an_", renamed)
    return "_".join(parts.get(part, part) for part in name.split("_"))


class Source:
    """One file, as it is rewritten."""

    def __init__(self, path):
        self.path, self.module = path, module_of(path)
        self.is_python = path.endswith(".py")
        self.bound = bindings(self.module) if self.is_python else {}

    def local_name(self, name):
        module, attribute = self.bound[name]
        if attribute is None:
            return new_module(module).rpartition(".")[2] if module.endswith(f".{name}") else name
        if attribute != name:
            return name
        return CLASSES.get(origin(module, name)) or self.identifier(name)

    def identifier(self, name):
        return new_identifier(name, self.path)

    def dotted(self, text, *, after_dot=False, quoted=False):
        first, *rest = text.split(".")
        if first in ("skerry", "tests") and rest:
            return absolute(text, self)
        if first == "cast" and self.bound.get("cast") == ("typing", "cast"):
            return text
        if after_dot or first not in self.bound:
            known = unambiguous_classes() if quoted else {}
            return ".".join([known.get(first) or self.identifier(first), *map(self.identifier, rest)])
        module, attribute = origin(*self.bound[first])
        parts = [self.local_name(first)]
        if attribute is None and rest:
            parts.append(CLASSES.get(origin(module, rest[0])) or self.identifier(rest[0]))
            rest = rest[1:]
        return ".".join([*parts, *map(self.identifier, rest)])

    def code(self, text):
        text = DOTTED.sub(lambda m: self.dotted(m[0], after_dot=text[m.start() - 1 : m.start()] == "."), text)
        return text.replace(".fleet_setup(", ".cast(").replace(".active_faults(", ".health(")  # other methods

    def quoted(self, text):
        """What stands between backticks: a path, a module of this package, or code."""
        if "/" in text or text.endswith(".py"):
            return re.sub(r"[\w/]+(\.\w+)?", lambda m: self.mentioned_path(m[0]), text)
        package = self.module if self.path.endswith("__init__.py") else self.module.rpartition(".")[0]
        if self.is_python and text not in self.bound and f"{package}.{text}" in PATHS:
            return new_module(f"{package}.{text}").rpartition(".")[2]
        if "." in text and f"skerry.{text}" in PATHS:
            return new_module(f"skerry.{text}").partition(".")[2]
        if re.search(r"[ \-]", text) and "(" not in text:
            return text
        return DOTTED.sub(lambda m: self.dotted(m[0], quoted=True), text)

    def mentioned_path(self, text):
        if text in FILES or (text.startswith(("src/", "tests/")) and Path(text).is_dir()):
            return new_path(text) if text in FILES else new_path(text.rstrip("/") + "/x")[:-2] + "/" * text.endswith("/")
        if f"src/skerry/{text}" in FILES:
            return new_path(f"src/skerry/{text}").split("/", 2)[2]
        near = [name for name in FILES if name.endswith(f"/{text}") and text.endswith(".py")]
        return "/".join(new_path(near[0]).split("/")[-text.count("/") - 1 :]) if len(near) == 1 else text

    def prose(self, text):
        words = in_scope("PROSE", self.path)

        def replace(match):
            article, word = match[1] or "", match[2]
            if (new := words.get(word.lower())) is None or (word.lower(), article.lower()) == ("lot", "a ") and text[match.end() :].startswith(" of"):
                return match[0]
            new = new.replace("_", " ")
            if article:
                article = article[0] + ("n " if new[0] in "aeiouR" else " ")
            return article + (new[0].upper() + new[1:] if word[0].isupper() else new)

        text = re.sub(r"\b(its|several|earlier|two|all|of|the|many|more|these|their|those|four|[Bb]oth) lives\b", r"\1 incarnations", text)
        pieces = re.split(r"(`[^`\n]+`|\]\([^)]*\)|[Ff]or life|half-life|site's life)", text)
        for i, piece in enumerate(pieces):
            if i % 2 == 0:
                pieces[i] = re.sub(r"\b([Aa]n? )?([A-Za-z]+)\b", replace, piece)
            elif piece[0] == "`":
                pieces[i] = f"`{self.quoted(piece[1:-1])}`"
        return "".join(pieces)

    def string(self, text):
        prefix = re.match(r"\w*", text)[0]
        if "f" in prefix:
            return re.sub(r"\{[^{}]*\}", lambda m: self.braces(m[0]), text)
        inner = text[1:-1]
        if re.fullmatch(r"skerry(\.\w+)+", inner):
            return f'"{absolute(inner, self)}"'
        return '"task_key"' if text == '"lot"' else text

    def braces(self, text):
        return "".join(p if p[:1] == "'" else self.code(p) for p in re.split(r"('[^']*')", text))

    def imports(self, node):
        if node.module.split(".")[0] not in ("skerry", "tests"):
            return None
        lines = []
        for alias in node.names:
            module, name = self.bound.get(alias.asname or alias.name, (node.module, alias.name))
            if name is None:
                package, _, new = new_module(module).rpartition(".")
            else:
                package = new_module(node.module)
                new = CLASSES.get(origin(node.module, alias.name)) or self.identifier(alias.name)
            renamed_as = alias.asname and (new if alias.asname == alias.name else alias.asname)
            lines.append(f"from {package} import {new}" + (f" as {renamed_as}" if renamed_as else ""))
        return ("\n" + " " * node.col_offset).join(lines)

    def python(self):
        text = TEXT[self.path]
        starts = [0]
        for line in text.splitlines(keepends=True):
            starts.append(starts[-1] + len(line))
        tree, edits, docs, names = ast.parse(text), {}, set(), {}
        for node in ast.walk(tree):
            if isinstance(node, ast.ImportFrom):
                start, end = starts[node.lineno - 1] + node.col_offset, starts[node.end_lineno - 1] + node.end_col_offset
                edits[start] = (end, self.imports(node) or text[start:end])
            elif isinstance(node, ast.Expr) and isinstance(node.value, ast.Constant):
                docs.add((node.lineno, node.col_offset))
            elif isinstance(node, ast.Assign) and ast.unparse(node.targets[0]) == "__all__":
                names |= {(e.lineno, e.col_offset): self.local_name(e.value) for e in node.value.elts}
            elif isinstance(node, ast.Assign) and ast.unparse(node.targets[0]) == "__slots__":
                names |= {(e.lineno, e.col_offset): self.identifier(e.value) for e in node.value.elts}
            elif isinstance(node, ast.Call) and ast.unparse(node.func).endswith("setattr") and len(node.args) == 3:
                if isinstance(e := node.args[1], ast.Constant):
                    names[e.lineno, e.col_offset] = self.identifier(e.value)
            for annotation in (getattr(node, "annotation", None), getattr(node, "returns", None)):
                for e in ast.walk(annotation) if annotation else ():
                    if isinstance(e, ast.Constant) and isinstance(e.value, str) and "Literal" not in ast.unparse(annotation):
                        names[e.lineno, e.col_offset] = self.code(e.value)
        for token in tokenize.generate_tokens(io.StringIO(text).readline):
            if token.type in (tokenize.STRING, tokenize.COMMENT):
                start, end = (starts[row - 1] + column for row, column in (token.start, token.end))
                if token.type == tokenize.COMMENT:
                    new = self.prose(token.string)
                elif token.start in docs:
                    new = rewrapped(self.prose(token.string), token.start[1])
                else:
                    new = f'"{names[token.start]}"' if token.start in names else self.string(token.string)
                edits[start] = (end, new)
        pieces, at = [], 0
        for start, (end, new) in sorted(edits.items()):
            if start >= at:
                pieces += [self.code(text[at:start]), new]
                at = end
        pieces.append(self.code(text[at:]))
        self.report_collisions(tree)
        return "".join(pieces)

    def report_collisions(self, tree):
        for scope in ast.walk(tree):
            if isinstance(scope, ast.FunctionDef | ast.AsyncFunctionDef):
                used = {n.id if isinstance(n, ast.Name) else n.arg for n in ast.walk(scope) if isinstance(n, ast.Name | ast.arg)}
            elif isinstance(scope, ast.ClassDef):
                used = {n.attr for n in ast.walk(scope) if isinstance(n, ast.Attribute) and ast.unparse(n.value) == "self"}
                used |= {n.name for n in scope.body if isinstance(n, ast.FunctionDef)}
            else:
                continue
            after = {}
            for name in used:
                is_local = name not in self.bound or isinstance(scope, ast.ClassDef)
                after.setdefault(new_identifier(name, self.path) if is_local else self.local_name(name), []).append(name)
            for new, olds in after.items():
                if len(olds) > 1:
                    print(f"{self.path}:{scope.lineno}: {sorted(olds)} all become {new}")


def absolute(text, source):
    parts = text.split(".")
    for length in range(len(parts), 1, -1):
        if (module := ".".join(parts[:length])) in PATHS:
            rest = parts[length:]
            if rest:
                rest[0] = CLASSES.get(origin(module, rest[0])) or source.identifier(rest[0])
            return ".".join([new_module(module), *rest])
    return text


def rewrapped(docstring, column):
    """Fills each paragraph of running text that has become too wide."""
    indent = " " * column
    paragraphs = (indent + docstring).split("\n\n")
    for i, paragraph in enumerate(paragraphs):
        lines = paragraph.split("\n")
        is_text = all(re.match(rf"{indent}\S", line) and "   " not in line.strip() for line in lines)
        is_text &= not any(re.match(r"\s*(-|\d\.) ", line) for line in lines)
        if is_text and max(map(len, lines)) > WIDTH:
            closing = [lines.pop()] if lines[-1].strip() == '"""' else []
            words = " ".join(line.strip() for line in lines)
            filled = textwrap.wrap(words, WIDTH, initial_indent=indent, subsequent_indent=indent, break_on_hyphens=False)
            paragraphs[i] = "\n".join(filled + closing)
    return "\n\n".join(paragraphs)[column:]


def tidy():
    subprocess.run([".venv/bin/ruff", "check", "-q", "--fix-only", "--select", "I,RUF022", "src", "tests", "audit", "benchmarks", "examples"])
    subprocess.run([".venv/bin/ruff", "format", "-q", "src", "tests", "audit", "benchmarks", "examples"], check=True)


def main():
    for path, old, new in tables.EDITS:
        assert old in TEXT[path], (path, old)
        TEXT[path] = TEXT[path].replace(old, new)
    rewritten = {path: Source(path).python() if path.endswith(".py") else Source(path).prose(TEXT[path]) for path in TEXT}
    moved = {path: new_path(path) for path in FILES}
    assert len(set(moved.values())) == len(moved)
    contents = {path: rewritten[path].encode() if path in rewritten else Path(path).read_bytes() for path in FILES}
    for path in FILES:
        if moved[path] != path:
            Path(path).unlink()
    for path, target in moved.items():
        Path(target).parent.mkdir(parents=True, exist_ok=True)
        Path(target).write_bytes(contents[path])
    for package, docstring in tables.NEW_PACKAGES.items():
        Path("src", *package.split("."), "__init__.py").write_text(f'"""{docstring}"""\n')
    Path("src/skerry/scenarios").rename("src/skerry_testbed/scenarios")
    Path("src/skerry_testbed/py.typed").touch()
    subprocess.run(["git", "add", "-A"], check=True)
    subprocess.run(["git", "clean", "-fdxq", "src", "tests", "-e", "*.egg-info", "-e", "node_modules"], check=True)
    tidy()
    subprocess.run(["git", "add", "-A"], check=True)


if __name__ == "__main__":
    main()
