PYTHON ?= python3
BIN := .venv/bin
export PATH := $(CURDIR)/$(BIN):$(PATH):$(CURDIR)/.tools/bin

# These depend on etcd's files and protocols, so they run again on its next minor version.
ETCD_TESTS := tests/store/test_log.py $(patsubst %,tests/cluster/test_%.py,etcd_damage etcd_peers going_on members stopped_replicas voter)

.PHONY: bench check demo install lint test lock wheel

demo: .venv/installed
	$(BIN)/soundfix demo

install: .venv/installed
	$(BIN)/python -m compileall -q src
	$(BIN)/soundfix compile

.venv/installed: pyproject.toml requirements.lock
	$(PYTHON) -m venv .venv
	$(BIN)/python -m pip install --quiet --requirement requirements.lock
	$(BIN)/python -m pip install --quiet --no-deps --editable .
	touch $@

wheel: .venv/installed
	scripts/build-wheel

lint: .venv/installed
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

check: lint install
	scripts/get-etcd
	scripts/get-mosquitto
	OPENBLAS_NUM_THREADS=1 $(BIN)/pytest -m "not slow" --numprocesses=auto --maxprocesses=8 --dist=loadfile

# A test that imports NumPy before soundfix would get threaded BLAS, which spins and rounds differently.
test: lint install
	scripts/get-etcd
	scripts/get-mosquitto
	scripts/get-seaweedfs
	OPENBLAS_NUM_THREADS=1 $(BIN)/pytest -m "not alone" --numprocesses=auto --maxprocesses=20 --dist=loadfile --no-loadscope-reorder
	OPENBLAS_NUM_THREADS=1 $(BIN)/pytest -m alone --numprocesses=2 --dist=loadfile tests/cluster
	if scripts/get-etcd --debian-13; then PATH="$(CURDIR)/.tools/debian-13:$$PATH" $(BIN)/pytest --numprocesses=auto --maxprocesses=8 $(ETCD_TESTS); else test -z "$$CI"; fi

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
