PYTHON ?= python3
BIN := .venv/bin
SOURCES := $(shell find src -name '*.py')
export PATH := $(CURDIR)/$(BIN):$(PATH):$(CURDIR)/.tools/bin

.PHONY: bench demo install lint test lock

demo: install
	$(BIN)/soundfix demo

install: .venv/compiled

.venv/installed: pyproject.toml requirements.lock
	$(PYTHON) -m venv .venv
	$(BIN)/python -m pip install --quiet --requirement requirements.lock
	$(BIN)/python -m pip install --quiet --no-deps --editable .
	touch $@

# A small replay compiles whatever has changed, so that nothing is left to compile while a site is running.
.venv/compiled: .venv/installed $(SOURCES)
	@echo "Compiling; this takes about two minutes."
	$(BIN)/python -m compileall -q src
	$(BIN)/soundfix simulate grove --duration 200 --out .venv/sample
	$(BIN)/soundfix replay .venv/sample/reports.jsonl --out .venv/sample/result
	touch $@

lint: .venv/installed
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

# A test that imports NumPy before soundfix would get threaded BLAS, which spins and rounds differently.
test: lint install
	scripts/get-etcd
	scripts/get-mosquitto
	OPENBLAS_NUM_THREADS=1 $(BIN)/pytest --numprocesses=auto --maxprocesses=8 --dist=loadfile

# PyOcto needs NumPy 1, and OpenSoundscape's dependencies include PyTorch, so the peers stay out of .venv.
.tools/peers/installed: .venv/installed
	$(PYTHON) -m venv .tools/peers/pyocto
	.tools/peers/pyocto/bin/python -m pip install --quiet pyocto==0.2.2
	$(BIN)/python -m pip install --quiet --upgrade --no-deps --target .tools/peers/others gtsam==4.3.0 opensoundscape==0.13.2
	touch $@

bench: install .tools/peers/installed
	scripts/get-etcd
	OPENBLAS_NUM_THREADS=1 PYTHONPATH=.tools/peers/others $(BIN)/python -m bench.tables --peer-python .tools/peers/pyocto/bin/python $(ARGS)

lock:
	uv pip compile pyproject.toml --all-extras --universal --python-version 3.11 --no-header --no-annotate --output-file requirements.lock
