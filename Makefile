BIN := .venv/bin

.PHONY: setup lock demo lint test

setup:
	@scripts/setup.sh

lock:
	.tools/bin/uv pip compile --quiet --universal --python-version 3.11 --generate-hashes \
		--no-header --no-annotate --group dev pyproject.toml -o requirements.lock

demo: setup
	$(BIN)/hitless lab demo

lint: setup
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

# Labs check time limits, so they run apart from the other tests and with 8 cores each.
test: lint
	@scripts/setup.sh chromium fonts-dejavu-core prometheus
	$(BIN)/pytest -q -m "not lab" -n $$(( ($$(nproc) + 1) / 2 ))
	$(BIN)/pytest -q -m lab --dist loadgroup -n $$(( ($$(nproc) + 7) / 8 ))
