VENV ?= .venv
BIN := $(VENV)/bin
# Most tests start a cluster of a dozen processes, so each needs more than one core.
JOBS ?= $(shell echo $$(( ($$(nproc) * 3 + 3) / 4 )))

.PHONY: setup setup-dev etcd demo check test ready dev-etcd kernels lint durations pins

setup:
	@scripts/setup.sh $(VENV) requirements.txt

setup-dev:
	@scripts/setup.sh $(VENV) requirements-dev.txt

etcd: setup
	@$(BIN)/lockstep install-etcd

demo: setup
	$(BIN)/lockstep demo

test: ready
	$(BIN)/pytest --numprocesses $(JOBS) --dist loadgroup $(TESTS)

# All that comes before the tests.
ready:
	@$(MAKE) --no-print-directory --jobs 3 lint dev-etcd kernels

dev-etcd: setup-dev
	@$(BIN)/lockstep install-etcd

kernels: setup-dev
	$(BIN)/python -m tests.harness.compile_kernels

# Records how long the tests took in the last run, so that the longest start first.
durations:
	$(BIN)/python -m tests.harness.durations

# The parts that decide, on their own and in the simulation of a whole cluster.
check: lint
	$(BIN)/pytest --numprocesses auto --dist loadgroup -k "not on_a_cluster" \
	    $(addprefix tests/,simulation board net promises vault)

lint: setup-dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports --no-cache

# After a change to the dependencies in pyproject.toml. Needs uv.
UV ?= uv
EXPORT := $(UV) export --quiet --no-header --no-emit-project --no-annotate
pins:
	$(EXPORT) --no-dev --output-file requirements.txt
	$(EXPORT) --output-file requirements-dev.txt
