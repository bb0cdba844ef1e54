PYTHON ?= python3
BIN := .venv/bin
READY := .venv/.ready
# Unlike pytest's `-n auto`, nproc counts only the cores that this process may use.
WORKERS ?= $(shell OMP_THREAD_LIMIT=12 nproc)
PYTEST := $(BIN)/pytest -q --dist worksteal --durations=15 --hypothesis-profile=repeatable

.PHONY: compile demo test test-full test-virtual-time test-real-time bench lint requirements

$(READY): requirements.txt pyproject.toml
	$(PYTHON) -m venv .venv
	$(BIN)/python -m pip install --quiet -r requirements.txt
	$(BIN)/python -m pip install --quiet --no-deps --editable .
	touch $@

# Compiles the hot modules that have changed. Without a C compiler it says so, and they run as plain Python.
compile: $(READY)
	$(BIN)/python -m skerry.compiler src/skerry src/skerry_testbed

demo: compile
	$(BIN)/skerry demo --out runs/demo

lint: $(READY)
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

test: lint compile
	$(PYTEST) -n $(WORKERS) -m "not full and not plain_python"
	SKERRY_COMPILED=0 $(PYTEST) -n $(WORKERS) -m "not full and plain_python"

# Each test in real time has eight cores to itself. Those on virtual time use what these leave idle.
VIRTUAL_TIME := tests/fuzz tests/induct tests/ledger tests/sim tests/test_compiled.py tests/world
test-full: compile
	$(MAKE) --jobs=2 --keep-going --output-sync test-virtual-time test-real-time

test-virtual-time: $(READY)
	nice -n 19 $(PYTEST) -n $(WORKERS) -m full $(VIRTUAL_TIME)

test-real-time: $(READY)
	$(PYTEST) -n $$((($$(nproc) + 7) / 8)) --own-cores -m "full and not alone" $(addprefix --ignore=,$(VIRTUAL_TIME))
	$(PYTEST) -n 1 -m alone tests/process

# About two hours on a quiet 32-core machine. For less: make bench BENCH="--scenarios burst --seeds 101"
bench: compile
	$(BIN)/python benchmarks/bench.py $(BENCH)

# Needs uv. The output names no registry.
requirements:
	uv pip compile --quiet --universal --python-version 3.11 --extra testbed --extra dev --no-header --no-annotate pyproject.toml -o requirements.txt
