PYTHON ?= python3
BIN := .venv/bin
UPDATE_OPENSSL := $(BIN)/python -m splitledger.operations.openssl
CLEAN := build/clean
SUDO := $(if $(filter 0,$(shell id -u)),,sudo)
# A test on a real cluster is about ten processes, so a worker wants a few cores to itself.
WORKERS ?= $(shell n=$$(nproc); echo $$(( n < 4 ? 2 : n > 31 ? 12 : (n + 2) / 3 )))
# etcd is the ledger. Spin checks the specification, with a C compiler. Tests dial through tinyproxy,
# and make the console a certificate with openssl. TLS is compiled against OpenSSL 3. Nodes are quicker
# with tcmalloc, where Debian has that to give.
MISSING = $(strip $(if $(shell command -v etcd),,etcd-server) \
	$(if $(shell command -v spin),,spin) \
	$(if $(shell command -v tinyproxy),,tinyproxy-bin) \
	$(if $(shell command -v openssl),,openssl) \
	$(if $(shell command -v gcc),,gcc libc6-dev) \
	$(if $(wildcard $(PYTHON_HEADERS)/Python.h),,python3-dev) \
	$(if $(wildcard /usr/include/openssl/ssl.h),,libssl-dev) \
	$(if $(wildcard /usr/lib/*/libtcmalloc_minimal.so.4),,$(if $(shell command -v apt-get),libtcmalloc-minimal4)))
PYTHON_HEADERS = $(shell $(PYTHON) -c 'import sysconfig; print(sysconfig.get_path("include"))')

apt_install = $(if $(shell command -v apt-get), \
	$(SUDO) apt-get update -qq && $(SUDO) env DEBIAN_FRONTEND=noninteractive \
		apt-get install -qq --yes --no-install-recommends $(1), \
	@echo "There is no apt-get here. Install what Debian calls: $(1)" >&2; exit 1)

.PHONY: demo test docs reference drills mutants promises bench wheel lint install system-packages browser container-tools \
	monitoring-tools pacs-tools namespace-tools openssl

demo: install  ## trains a small alliance, kills nodes on the way, and checks the promises
	$(BIN)/python examples/demo.py

test: lint docs browser monitoring-tools pacs-tools  ## everything but the full-size and timed checks
	$(BIN)/pytest -n $(WORKERS) --dist worksteal

docs: install  ## builds the documentation into build/site/index.html; a warning is an error
	rm -rf build/site
	$(BIN)/sphinx-build --quiet --fail-on-warning --conf-dir docs . build/site

reference: install  ## writes the pages of keys and commands from the code; a test fails while they are stale
	$(BIN)/python -m tests.docs.reference

drills: install container-tools  ## the full-size and timed checks, one at a time so that their times mean something
	$(BIN)/pytest -m drill $(DRILLS)

mutants: install  ## breaks the code that bears on safety in small ways; MUTANTS holds options
	$(BIN)/pip install --quiet --editable '.[mutants]'
	$(BIN)/python -m tests.mutants $(MUTANTS)

promises: install namespace-tools  ## holds real nodes to the promises; give a new SEED, and perhaps SCENARIOS
	$(BIN)/python -m tests.promises $(or $(SEED),$(error Give a seed, as in: make promises SEED=7)) $(SCENARIOS)

bench: install  ## splitledger and its references side by side; BENCH holds options
	$(BIN)/python -m benchmarks $(BENCH)

wheel: install  ## builds dist/, and runs the demo from the wheel in a clean environment
	rm -rf dist $(CLEAN)
	$(BIN)/python -m build --quiet
	$(BIN)/python -m venv $(CLEAN)
	$(CLEAN)/bin/pip install --quiet torch==2.13.0
	$(CLEAN)/bin/pip install --quiet --constraint constraints.txt "$$(ls dist/*.whl)[hospital]"
	cd $(CLEAN) && env -u PYTHONPATH bin/python "$(CURDIR)/examples/demo.py"

lint: install
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy
	$(BIN)/lint-imports

install: .venv/installed

# What is in C is optional, so an old library would hide a new one's failure to compile.
# A newer OpenSSL is optional too: without it the command says so, and the system's library serves.
.venv/installed: pyproject.toml constraints.txt $(shell find src -name '*.[ch]') | $(BIN)/pip system-packages
	find src -name '*.so' -delete
	$(BIN)/pip install --quiet torch==2.13.0
	$(BIN)/pip install --quiet --constraint constraints.txt --editable '.[dev]'
	$(UPDATE_OPENSSL) || true
	touch $@

openssl: install  ## updates the OpenSSL in .venv, which the system's updates do not patch
	$(UPDATE_OPENSSL)

$(BIN)/pip:
	@$(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11))' || { \
		echo "$(PYTHON) is not Python 3.11 or later. Name one: make PYTHON=python3.11" >&2; exit 1; }
	$(if $(shell $(PYTHON) -m ensurepip --version 2>/dev/null),,$(call apt_install,python3-venv))
	$(PYTHON) -m venv .venv

system-packages:
	$(if $(MISSING),$(call apt_install,$(MISSING)))

browser: | system-packages  # the console is tested in a real one
	$(if $(shell command -v chromium || command -v chromium-browser),, \
		$(call apt_install,chromium fonts-dejavu-core))

monitoring-tools: | system-packages  # the alerts are tested in a real Prometheus
	$(if $(shell command -v prometheus && command -v promtool),,$(call apt_install,prometheus))

pacs-tools: | system-packages  # `scans.dicomweb` is tested against a real Orthanc
	$(if $(wildcard /usr/share/orthanc/plugins/libOrthancDicomWeb.so),, \
		$(call apt_install,orthanc orthanc-dicomweb))

namespace-tools: | system-packages  # each machine of `make promises` is a network namespace
	$(if $(shell for tool in ip tc unshare nsenter; \
		do PATH="$$PATH:/usr/sbin:/sbin" command -v $$tool >/dev/null || echo $$tool; done), \
		$(call apt_install,iproute2 util-linux))

container-tools: | system-packages  # the drills of deploy/ run it under podman and systemd-nspawn
	$(if $(shell for tool in podman runc catatonit docker-compose debootstrap systemd-nspawn; \
		do command -v $$tool >/dev/null || echo $$tool; done), \
		$(call apt_install,podman runc catatonit netavark aardvark-dns iptables docker-compose \
			debootstrap systemd-container))
