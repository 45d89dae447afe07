"""Builds the lab's virtual machine from the Debian packages that scripts/setup-qemu.sh unpacks."""

import contextlib
import functools
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

from hitless.protocol.configuration import ConfigurationError

PACKAGE_DIRECTORY = Path("/var/cache/hitless/qemu")
_QEMU_PREFIX = Path("/usr/local/lib/hitless/qemu/usr")
QEMU_PROGRAM = _QEMU_PREFIX / "bin/qemu-system-x86_64"
QEMU_COMMAND = (
    str(QEMU_PROGRAM),
    *("-L", f"{_QEMU_PREFIX}/share/qemu", "-L", f"{_QEMU_PREFIX}/share/seabios"),
)
IMAGE_FILES = ("vmlinuz", "initramfs.cpio")
MIN_MEMORY_MIB = 128
MACHINE_TYPE = "pc-i440fx-7.2"
EMULATION = "tcg,tb-size=64"

_MODULES = (
    *("virtio", "virtio_ring", "virtio_pci_legacy_dev", "virtio_pci_modern_dev", "virtio_pci"),
    *("virtio_blk", "failover", "net_failover", "virtio_net", "qemu_fw_cfg"),
)
_KERNEL_ARGUMENTS = (
    "quiet panic=-1 ipv6.disable=1 cryptomgr.notests no_timer_check"
    # A delayed watchdog would replace the TSC with the HPET, of which each read is device I/O.
    " tsc=reliable nowatchdog"
    # Less code for each packet and disk request, which a new QEMU process must translate again.
    " mitigations=off audit=0 psi=0 cgroup_disable=memory,cpu,io lsm=capability preempt=none"
    " init_on_alloc=0 randomize_kstack_offset=0 hardened_usercopy=off noautogroup"
)
_CPU_MODEL = "qemu64,+rdrand"  # Without a source of entropy, mke2fs waits for 4 s.
_KVM_BOOT_TIMEOUT_S = 3


def is_installed() -> bool:
    return QEMU_PROGRAM.exists() and PACKAGE_DIRECTORY.exists()


def build_image(output_directory: Path, guest_program: Path) -> None:
    """Write `IMAGE_FILES`: Debian's kernel, and an initramfs that runs `guest_program`."""
    if not is_installed():
        raise ConfigurationError('guests.runtime = "qemu" needs scripts/setup-qemu.sh to be run')
    kernel, initramfs = (output_directory / name for name in IMAGE_FILES)
    shutil.copy(_find_kernel(), kernel)
    busybox = PACKAGE_DIRECTORY / "bin/busybox"
    libraries = subprocess.check_output(["ldd", "/usr/sbin/mke2fs"], text=True)
    host_files = ["/usr/sbin/mke2fs", "/etc/mke2fs.conf", *re.findall(r"/\S+", libraries)]
    files = {path.lstrip("/"): Path(path) for path in host_files}
    files |= {"init": Path(__file__).with_name("init.sh"), "hitless-guest": guest_program}
    files["bin/busybox"] = busybox
    for path in PACKAGE_DIRECTORY.glob("lib/modules/**/*.ko"):
        if path.stem in _MODULES:
            files[str(path.relative_to(PACKAGE_DIRECTORY))] = path
    with tempfile.TemporaryDirectory() as root, initramfs.open("wb") as archive:
        for name, source in files.items():
            Path(root, name).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(source, Path(root, name))
        Path(root, "init").chmod(0o755)
        kernel_version = _find_kernel().name.removeprefix("vmlinuz-")
        subprocess.run([busybox, "depmod", "-b", root, kernel_version], check=True)
        names = "\n".join(sorted(str(path.relative_to(root)) for path in Path(root).rglob("*")))
        command = [str(busybox), "cpio", "-o", "-H", "newc"]
        subprocess.run(command, input=names.encode(), stdout=archive, cwd=root, check=True)
    for path in (kernel, initramfs):
        path.chmod(0o644)  # QEMU runs as an unprivileged user.


def build_qemu_command(image_directory: Path, accelerator: str) -> tuple[str, ...]:
    """Return the hypervisor's `guest_command` for the image in `image_directory`."""
    kernel, initramfs = (str(image_directory / name) for name in IMAGE_FILES)
    # A versioned machine type keeps the device state the same across QEMU upgrades.
    machine = ("-machine", MACHINE_TYPE, "-accel", accelerator, "-cpu", _CPU_MODEL)
    image = ("-kernel", kernel, "-initrd", initramfs, "-append", _KERNEL_ARGUMENTS)
    return (*QEMU_COMMAND, *machine, *image, "-no-reboot")


@functools.cache
def choose_accelerator() -> str:
    """Return "kvm" if the kernel boots under it; with nested paravirtual KVM it hangs."""
    options = ["-accel", "kvm", "-nodefaults", "-display", "none", "-no-reboot"]
    # Without a root file system the kernel panics, which ends QEMU with status 0.
    command = [*QEMU_COMMAND, *options, "-kernel", str(_find_kernel()), "-append", "panic=-1"]
    with contextlib.suppress(subprocess.SubprocessError):
        subprocess.run(command, capture_output=True, timeout=_KVM_BOOT_TIMEOUT_S, check=True)
        return "kvm"
    return EMULATION


def _find_kernel() -> Path:
    return next(PACKAGE_DIRECTORY.glob("boot/vmlinuz-*"))
