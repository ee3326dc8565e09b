PYTHON ?= python3
BIN := .venv/bin
export PATH := $(CURDIR)/.tools/bin:$(PATH)
# The tests start hundreds of interpreters, each of which would compile the source again.
unexport PYTHONDONTWRITEBYTECODE

TORCH_VERSION := 2.13.0
PARALLEL := --numprocesses auto --maxprocesses 8
# These measure milliseconds, which load on other cores and on the disk also changes.
DEADLINE_TESTS := tests/box/serving tests/harness
LOWEST_TESTS := tests/cli/test_operate.py tests/security/test_tls.py \
	'tests/harness/test_runs.py::test_promises_hold_under_chaos[1]'

.PHONY: demo test test-lowest lint format setup lock

demo: setup
	@$(BIN)/mirabel demo

# Tests marked `cluster` get eight cores to themselves, unless they are also `untimed`.
test: setup .venv/.torch
	@tools/install-test-programs.sh .tools
	$(BIN)/pytest -q -m "not cluster" $(PARALLEL) --dist worksteal
	$(BIN)/pytest -q -m untimed $(PARALLEL) --dist loadfile
	$(BIN)/pytest -q -m "cluster and not untimed" -p tests.support.worker_cores \
		--numprocesses auto --dist loadfile $(addprefix --ignore=,$(DEADLINE_TESTS))
	$(BIN)/pytest -q -m "cluster and not untimed" $(DEADLINE_TESTS)

# The oldest release of each dependency that pyproject.toml allows, under a wheel of this checkout.
test-lowest: setup
	$(BIN)/uv venv --quiet --clear --python $(BIN)/python .venv-lowest
	$(BIN)/uv pip install --quiet --python .venv-lowest --resolution lowest-direct .
	$(BIN)/uv pip install --quiet --python .venv-lowest hypothesis pytest pytest-asyncio pytest-timeout
	.venv-lowest/bin/pytest -q $(LOWEST_TESTS)

lint: .venv/.installed
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

format: .venv/.installed
	$(BIN)/ruff format .
	$(BIN)/ruff check --fix .

setup: .venv/.installed
	@tools/install-etcd.sh .tools

lock: .venv/.installed
	$(BIN)/uv pip compile --quiet pyproject.toml --group dev --extra camera --extra grpc \
		--universal --python-version 3.11 --generate-hashes --no-header --output-file requirements.lock

# The tests use the CPU alone. Where pip is offered no CPU build, as on PyPI for x86-64, add
# PyTorch's CPU index with PIP_EXTRA_INDEX_URL to save several GB.
.venv/.torch: .venv/.installed
	$(BIN)/pip install --quiet torch==$(TORCH_VERSION)
	@touch $@

$(BIN)/uv:
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet "$$(grep -o '^uv==[^ ]*' requirements.lock)"

.venv/.installed: requirements.lock pyproject.toml | $(BIN)/uv
	$(BIN)/uv pip install --quiet --python $(BIN)/python --compile-bytecode -r requirements.lock
	$(BIN)/uv pip install --quiet --python $(BIN)/python --no-deps --no-build-isolation -e .
	@touch $@
