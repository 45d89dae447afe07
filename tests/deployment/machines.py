"""Machines that boot a real systemd in their own namespaces. No network has an uplink."""

import contextlib
import os
import secrets
import subprocess
import sysconfig
import time
from pathlib import Path

REPOSITORY = Path(__file__).parents[2]
NAMESPACE_OPTIONS = ("--pid", "--mount", "--uts", "--ipc", "--cgroup")
# What pip would leave, with the dependencies of the tests' own environment.
INSTALL_SCRIPT = """
python3 -m venv --without-pip $prefix
packages=$(echo $prefix/lib/*/site-packages)
cp -r $source/src/hitless* $packages/
echo /opt/site-packages >$packages/dependencies.pth
printf '#!%s\\nfrom hitless.cli.main import main\\nmain()\\n' $prefix/bin/python3 |
    install /dev/stdin $prefix/bin/hitless
ln -sfn /opt/hitless/current/bin/hitless /usr/local/bin/hitless
"""


class Machine:
    def __init__(self, name, pid):
        self.name = name
        self.pid = pid
        self.root = Path(f"/proc/{pid}/root")

    def build_command(self, script):
        environment = ("HOME=/root", "PATH=/usr/local/bin:/usr/sbin:/usr/bin")
        shell = ("bash", "-euo", "pipefail", "-c", f"cd /opt/clone\n{script}")
        return ["nsenter", "--all", f"--target={self.pid}", "env", "-i", *environment, *shell]

    def try_script(self, script):
        command = self.build_command(script)
        return subprocess.run(command, capture_output=True, text=True, timeout=180, input="")

    def run_script(self, script):
        result = self.try_script(script)
        assert result.returncode == 0, self._describe_failure(script, result)
        return result.stdout.strip()

    def wait_until_succeeds(self, script, timeout_s=120):
        deadline = time.monotonic() + timeout_s
        while (result := self.try_script(script)).returncode:
            assert time.monotonic() < deadline, self._describe_failure(script, result)
            time.sleep(0.2)
        return result.stdout.strip()

    def install_hitless(self, version, source=".", *, is_current=True):
        link = "ln -sfn $prefix /opt/hitless/current" if is_current else ""
        self.run_script(f"prefix=/opt/hitless/{version} source={source}\n{INSTALL_SCRIPT}{link}")

    def get_main_pid(self, unit):
        return int(self.run_script(f"systemctl show --value --property=MainPID {unit}"))

    def _describe_failure(self, script, result):
        logs = self.try_script("tail -n 15 /var/log/*.log").stdout
        return f"{self.name}: {script}\n{result.stdout}{result.stderr}\n{logs}"


@contextlib.contextmanager
def create_control_group():
    command = ["findmnt", "--first-only", "--noheadings", "--types=cgroup2", "--output=TARGET"]
    mount = subprocess.check_output(command, text=True).strip()
    own_path = Path("/proc/self/cgroup").read_text().rpartition("0::/")[2].strip()
    path = Path(mount, own_path, f"hitless-test-{secrets.token_hex(4)}")
    path.mkdir()
    try:
        yield path
    finally:
        (path / "cgroup.kill").write_text("1")
        while "populated 1" in (path / "cgroup.events").read_text():
            time.sleep(0.02)
        for directory, _, _ in os.walk(path, topdown=False):
            os.rmdir(directory)


def build_boot_command(group, root_directory, hostname, *, unshare_options=(), mounts=()):
    """Return a command that runs until the machine halts. `mounts` has (source, target) pairs."""
    return [
        *("sh", "-c", 'echo $$ >"$0" && exec "$@"', group / "cgroup.procs"),
        *("setpriv", "--pdeathsig=KILL", "unshare", *NAMESPACE_OPTIONS, *unshare_options),
        *("--kill-child", "sh", Path(__file__).with_name("boot.sh")),
        *(root_directory, REPOSITORY, sysconfig.get_path("purelib"), hostname),
        *(f"{source}:{target}" for source, target in mounts),
    ]


@contextlib.contextmanager
def boot_machine(name, directory, source=".", mounts=()):
    """Yield a machine with no link but its loopback, and with hitless from `source`, if any."""
    root_directory = directory / name
    root_directory.mkdir()
    with create_control_group() as group:
        command = build_boot_command(
            group, root_directory, name, unshare_options=["--net"], mounts=mounts
        )
        with subprocess.Popen(command, stdin=subprocess.DEVNULL) as process:
            try:
                machine = Machine(name, wait_for_systemd(process))
                machine.wait_until_succeeds("systemctl is-active multi-user.target", 30)
                if source:
                    machine.install_hitless("0.4.0", source)
                yield machine
            finally:
                process.kill()


def wait_for_systemd(process):
    """Return its PID. Until it runs, a script would see the files of the real machine."""
    while process.poll() is None:
        for pid in Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split():
            with contextlib.suppress(OSError):
                if Path(f"/proc/{pid}/comm").read_text() == "systemd\n":
                    return int(pid)
        time.sleep(0.02)
    raise AssertionError(f"boot.sh exited with {process.returncode}")
