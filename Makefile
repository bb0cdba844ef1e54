PYTHON ?= python3
BIN := .venv/bin
READY := .venv/.ready
# Unlike pytest's `-n auto`, nproc counts only the cores that this process may use.
WORKERS ?= $(shell OMP_THREAD_LIMIT=12 nproc)
PYTEST := $(BIN)/pytest -q --dist worksteal --durations=15 --hypothesis-profile=repeatable
PLAIN_PYTEST = env SKERRY_COMPILED=0 $(PYTEST) $(shell grep -rl --include='test_*.py' mark.plain_python tests)

.PHONY: compile demo test test-full test-real-time test-virtual-time test-plain-python durations bench lint requirements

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

# A cross-section of the tests. On a fresh clone with two cores it takes under 15 minutes, with the set-up.
test: lint compile
	$(PYTEST) -n $(WORKERS) --within 450 -m "not full and not plain_python"
	$(PLAIN_PYTEST) --within 10 -m "not full and plain_python"

# Every test. Those in real time mostly sleep, and those on virtual time use the cores that these leave idle.
test-full: compile
	$(MAKE) --jobs=3 --keep-going --output-sync test-real-time test-virtual-time test-plain-python

# No test here may have a limit in real time, since it can wait long for a core.
VIRTUAL_TIME := $(addprefix tests/,auction baselines checker eject fuzz grants induct ledger net pilot robot sim \
	site_plan test_compiled.py traffic transfer vehicles/test_shared_floor.py world)
# The full tests here run large fleets, compile, or have limits in real time.
DEMANDING := $(addprefix tests/,cli/test_installing.py dashboard drivers/test_whole_hall.py process \
	runtime/test_day.py runtime/test_mirrors_and_zones.py vehicles/test_shared_site.py)
without = $(addprefix --ignore=,$(1))
with_own_cores = --own-cores -n $$((($$(nproc) + $(1) - 1) / $(1)))
RESULTS := runs/tests

# The ordinary tests share the machine. Then each full test has four cores to itself, or eight if it is demanding.
test-real-time: $(READY)
	$(PYTEST) -n $(WORKERS) --longest-first -m "not full and not plain_python" \
		$(call without,$(VIRTUAL_TIME)) --junitxml=$(RESULTS)/ordinary.xml
	$(PYTEST) $(call with_own_cores,4) --longest-first -m "full and not alone" \
		$(call without,$(VIRTUAL_TIME) $(DEMANDING)) --junitxml=$(RESULTS)/full.xml
	$(PYTEST) $(call with_own_cores,8) -m "full and not alone" $(DEMANDING) --junitxml=$(RESULTS)/demanding.xml
	$(PYTEST) -n 1 -m alone tests/process

test-virtual-time: $(READY)
	nice -n 19 $(PYTEST) -n $(WORKERS) --longest-first -m "not plain_python" $(VIRTUAL_TIME) --junitxml=$(RESULTS)/virtual.xml

test-plain-python: $(READY)
	nice -n 19 $(PLAIN_PYTEST) -n 4 --longest-first -m plain_python --junitxml=$(RESULTS)/plain.xml

# After test-full: records how long each test took, by which tests are chosen and ordered.
durations: $(READY)
	$(BIN)/python -m tests.schedule $(RESULTS)/*.xml

# About two hours on a quiet 32-core machine. For less: make bench BENCH="--scenarios burst --seeds 101"
bench: compile
	$(BIN)/python benchmarks/bench.py $(BENCH)

# Needs uv. The output names no registry.
requirements:
	uv pip compile --quiet --universal --python-version 3.11 --extra testbed --extra dev --no-header --no-annotate pyproject.toml -o requirements.txt
