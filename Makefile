PYTHON ?= python3
BIN := .venv/bin
SUDO := $(if $(filter 0,$(shell id -u)),,sudo)
# A test on a real cluster is about ten processes, so a worker wants a few cores to itself.
WORKERS ?= $(shell n=$$(nproc); echo $$(( n < 4 ? 2 : n > 24 ? 8 : (n + 2) / 3 )))
# etcd is the ledger. Spin checks the specification, with a C compiler. Tests dial through tinyproxy.
MISSING = $(strip $(if $(shell command -v etcd),,etcd-server) \
	$(if $(shell command -v spin),,spin) \
	$(if $(shell command -v tinyproxy),,tinyproxy-bin) \
	$(if $(shell command -v gcc),,gcc libc6-dev) \
	$(shell $(PYTHON) -c 'import ensurepip' 2>/dev/null || echo python3-venv))

.PHONY: demo test drills bench lint install system-packages browser

demo: install  ## trains a small alliance, kills nodes on the way, and checks the promises
	$(BIN)/python examples/demo.py

test: lint browser  ## everything but the full-size and timed checks
	$(BIN)/pytest -n $(WORKERS) --dist worksteal

drills: install  ## the full-size and timed checks, one at a time so that their times mean something
	$(BIN)/pytest -m drill

bench: install  ## splitledger and its references side by side; BENCH holds options
	$(BIN)/python -m benchmarks $(BENCH)

lint: install
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy
	$(BIN)/lint-imports

install: .venv/installed

.venv/installed: pyproject.toml src/splitledger/transport/pump.c | system-packages
	test -x $(BIN)/pip || $(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet torch==2.13.0
	$(BIN)/pip install --quiet --editable '.[dev]'
	touch $@

system-packages:
	$(if $(MISSING),$(SUDO) apt-get update -qq)
	$(if $(MISSING),$(SUDO) env DEBIAN_FRONTEND=noninteractive \
		apt-get install -qq --yes --no-install-recommends $(MISSING))

browser: | system-packages  # the console is tested in a real one
	command -v chromium || command -v chromium-browser || { $(SUDO) apt-get update -qq && \
		$(SUDO) env DEBIAN_FRONTEND=noninteractive \
		apt-get install -qq --yes --no-install-recommends chromium fonts-dejavu-core; }
