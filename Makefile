VENV ?= .venv
BIN := $(VENV)/bin
# Most tests start a cluster of a dozen processes, so each gets about two cores.
JOBS ?= $(shell echo $$(( $$(nproc) / 2 + 1 )))

.PHONY: setup setup-dev etcd demo check test lint pins

setup:
	@scripts/setup.sh $(VENV) requirements.txt

setup-dev:
	@scripts/setup.sh $(VENV) requirements-dev.txt

etcd: setup
	@$(BIN)/lockstep install-etcd

demo: setup
	$(BIN)/lockstep demo

test: lint
	@$(BIN)/lockstep install-etcd
	$(BIN)/pytest --numprocesses $(JOBS) --dist loadgroup $(TESTS)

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
