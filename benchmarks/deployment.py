"""Times `hitless deploy generate` on a new directory, again, and with one more host.

python -m benchmarks.deployment WHEEL_DIRECTORY [--hosts 400]
"""

import argparse
import subprocess
import sys
import tempfile
import time
from pathlib import Path

EXAMPLE_PATH = Path(__file__).parents[1] / "deploy/examples/inventory.toml"


def measure_run(directory, host_count):
    text = EXAMPLE_PATH.read_text().replace("network-[0:1]", "network-[0:5]")
    text = text.replace("host-[0:1]", f"host-[1:{host_count}]").replace("10.1.2.10", "10.1.16.1")
    (directory / "inventory.toml").write_text(text)
    start = time.perf_counter()
    command = [sys.executable, "-m", "hitless", "deploy", "generate", "inventory.toml"]
    subprocess.run(command, cwd=directory, check=True, stdout=subprocess.DEVNULL)
    return time.perf_counter() - start


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("wheel_directory", type=Path)
    parser.add_argument("--hosts", type=int, default=400)
    arguments = parser.parse_args()
    # Nothing is deleted between runs: ext4 allocates inodes slowly near recently deleted ones.
    with tempfile.TemporaryDirectory() as parent:
        for index in range(3):
            (directory := Path(parent, str(index))).mkdir()
            (directory / "wheels").symlink_to(arguments.wheel_directory.absolute())
            (directory / "hitless-guest").write_bytes(bytes(1 << 20))
            times = [measure_run(directory, arguments.hosts + extra) for extra in (0, 0, 1)]
            print("first {:.1f} s, unchanged {:.1f} s, one more host {:.1f} s".format(*times))


if __name__ == "__main__":
    main()
