BIN := .venv/bin
CPU_COUNT := $(shell nproc)
PYTEST = $(BIN)/pytest -q --durations=10
RUN_LABS = $(PYTEST) --dist loadgroup --no-loadscope-reorder --pin-workers

.PHONY: chaos benchmark setup lock demo lint test test-units test-labs test-timed test-upgrade test-qemu test-known-issues test-libvirt setup-libvirt libvirt-lab test-openstack openstack-lab

setup:
	@scripts/setup.sh

lock:
	.tools/bin/uv pip compile --quiet --universal --python-version 3.11 --generate-hashes \
		--no-header --no-annotate --group dev --extra deploy --extra openstack pyproject.toml -o requirements.lock

demo: setup
	$(BIN)/hitless lab demo

# The figures of docs/performance.md. Needs 32 idle cores, 128 GiB and about an hour.
# `make -i benchmark` goes on after a run that does not pass.
benchmark: setup
	$(BIN)/python -m benchmarks.handoff_pause
	$(BIN)/python -m benchmarks.handoff_pause --guests 200
	$(BIN)/python -m benchmarks.handoff_pause --busy
	$(BIN)/python -m benchmarks.packet_path
	$(BIN)/python -m benchmarks.migration_traffic
	$(BIN)/python -m benchmarks.migration_sockets
	$(BIN)/python -m benchmarks.migration_throughput
	scripts/setup-qemu.sh && $(BIN)/python -m benchmarks.qemu_migration
	$(BIN)/python -m benchmarks.reconnection
	$(BIN)/python -m benchmarks.drain_scale
	$(BIN)/python -m benchmarks.upgrade scenarios/handoff.toml --rollbacks 0 --fast-interval-ms 1
	$(BIN)/python -m benchmarks.upgrade scenarios/morrow.toml
	$(BIN)/python -m benchmarks.upgrade scenarios/morrow.toml --rollbacks 0 --kill-control-node
	$(BIN)/python -m benchmarks.upgrade scenarios/morrow.toml --rollbacks 0 --requests-per-s 2000
	$(BIN)/python -m benchmarks.upgrade scenarios/morrow.toml --rollbacks 0 --ansible

# Random faults for each seed, then every scenario in scenarios/database and two tests of the network.
SEEDS ?= $(shell seq 30)
CHAOS ?= scenarios/chaos-small.toml
chaos: setup
	@failed=; for seed in $(SEEDS); do \
		echo "== $(CHAOS), seed $$seed"; \
		$(BIN)/hitless lab run $(CHAOS) --seed $$seed || failed="$$failed $$seed"; \
	done; \
	$(BIN)/pytest -v tests/lab/test_database_faults.py tests/lab/test_confirmed_rules.py \
		tests/lab/test_late_packets.py; code=$$?; \
	echo "Failed seeds:$${failed:- none}"; [ -z "$$failed" ] && [ $$code = 0 ]

lint: setup
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

# Labs and tests with limits in milliseconds run after the others, each lab on CPUs of its own, and
# serially while the machine's host withholds CPU time (journal/design/test-schedule.md).
test:
	@scripts/setup.sh chromium dropbear-bin fonts-dejavu-core openssh-client prometheus sqlite3 systemd \
		qemu-system-x86
	@scripts/setup-qemu.sh
	@scripts/setup-libvirt-binding.sh
	@rm -f build/cpu-shortage
	@$(BIN)/python -m compileall -q -j 0 src  # Tests copy src, so no other test may write bytecode there.
	@$(MAKE) --no-print-directory --output-sync -j $$(( $(CPU_COUNT) >= 16 ? 2 : 1 )) lint test-units
	@$(MAKE) --no-print-directory -j 1 test-labs test-timed

test-units:
	$(PYTEST) -m "not lab and not timed" --dist worksteal -n $$(( ($(CPU_COUNT) + 1) / 2 ))

test-labs:
	$(RUN_LABS) -m "lab and not chaos and not timed" --max-serial-minutes 10 -n $$(( ($(CPU_COUNT) + 5) / 6 ))

test-timed:
	$(PYTEST) -m "timed and not lab" --dist worksteal --max-serial-minutes 8 -n $$(( ($(CPU_COUNT) + 7) / 8 ))
	$(RUN_LABS) -m "timed and lab and not chaos" --max-serial-minutes 28 \
		-n $$(( $(CPU_COUNT) >= 24 ? $(CPU_COUNT) / 8 - 1 : 1 ))

# From hitless 0.3.0 and 0.2.1, which it takes from Git history. `make test` includes these tests.
test-upgrade: setup
	$(BIN)/pytest -q tests/upgrade

# Emulated virtual machines. Each needs two idle cores for its limits on time, so `make test` has only
# the short test of aborted migrations.
test-qemu:
	@scripts/setup.sh qemu-system-x86
	@scripts/setup-qemu.sh
	$(PYTEST) -m "qemu and not lab" -n $$(( ($(CPU_COUNT) + 3) / 4 ))
	$(PYTEST) -m "qemu and lab"

# The bugs of docs/known-issues.md, each as an expected failure. Some need 32 idle cores.
test-known-issues: setup
	$(BIN)/pytest -q -rx -m xfail

# Real libvirt, QEMU and Ceph, upgraded by hitless and by a plain script. Each has a lab of its own,
# and `make -j2 -O` runs both at once.
test-libvirt: test-libvirt-upgrade test-libvirt-serial_script

test-libvirt-%: setup-libvirt
	tests/openstack/isolate.sh $(BIN)/pytest -s tests/libvirt/test_$*.py

setup-libvirt:
	@scripts/setup-libvirt.sh

# Runs until it is interrupted.
libvirt-lab: setup-libvirt
	tests/openstack/isolate.sh $(BIN)/python -m tests.libvirt.lab $$(mktemp -d)

# The canary's test converts OVN's database, so it needs a cloud of its own.
test-openstack:
	@scripts/setup-openstack.sh
	tests/openstack/isolate.sh $(BIN)/pytest -s $(patsubst %,tests/openstack/test_%.py,messaging rollback upgrade)
	tests/openstack/isolate.sh $(BIN)/pytest -s $(patsubst %,tests/openstack/test_%.py,driver known_issues canary)

# Runs until it is interrupted.
openstack-lab:
	@scripts/setup-openstack.sh
	tests/openstack/isolate.sh $(BIN)/python -m tests.openstack.lab $$(mktemp -d)
