"""Runs each suspected cause of CPU stalls on all CPUs, beside `benchmarks.cpu_stalls`.

python -m benchmarks.stall_suspects
"""

import os
import subprocess
import sys

DURATION_S = 12
_ELEMENTS = "$(seq -s, 200)"
SUSPECTS = {
    "nothing": "sleep 1",
    "nftables": f"nft 'add table t; add set t s {{ type mark; }}; add element t s {{' {_ELEMENTS}"
    " '}; add chain t c { type filter hook forward priority 0; }'; nft flush ruleset",
    "links": "unshare -n sh -c 'ip link add a up type veth peer b; tc qdisc add dev a clsact'",
    "exits": "for i in $(seq 300); do sleep 1 & done; wait",
    "new memory": f"{sys.executable} -c 'b\"x\" * (2 << 30)'; sleep 3",
}


def main():
    monitor = [sys.executable, "-m", "benchmarks.cpu_stalls", "--stacks", "--limit-ms=20"]
    for name, script in SUSPECTS.items():
        print(f"{name}:", flush=True)
        command = ["unshare", "-n", "bash", "-c"]
        command.append(f"while ((SECONDS < {DURATION_S})); do {script}; done")
        with subprocess.Popen([*monitor, f"--duration-s={DURATION_S + 3}"]):
            for process in [subprocess.Popen(command) for _ in os.sched_getaffinity(0)]:
                process.wait()


if __name__ == "__main__":
    main()
