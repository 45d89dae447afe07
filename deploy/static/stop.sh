#!/usr/bin/env bash
# Stops what start.sh started in $FLEET.
set -euo pipefail
cd "$FLEET"
# A service outlives its node agent, so ask for the PIDs first.
services=$(for index in 1 2 3; do
    hitless node status "web-$index" --config client.toml | awk '$1 == "datasette" { print $4 }'
done)
kill $(cat pids/*) $services 2>/dev/null || true # A killed server has no process.
