"""The size of a virtual machine's RAM, which is not always its guest's.

Under software emulation, QEMU before 9.0 misses writes during a migration if that size is a
multiple of 256 KiB. A reduced size avoids the defect, but puts any version on a path that stalls
the guest at the start of each migration (journal/design/qemu-runtime.md).
"""

from typing import NamedTuple

from hitless_cloud.services.hypervisor.migration.protocol.messages import MigrationError
from hitless_cloud.services.hypervisor.qemu.monitor import Monitor
from hitless_cloud.services.hypervisor.runtime import RuntimeContext
from hitless_cloud.services.messages import GuestSpec

RAM_ID = "ram"
_REDUCTION_KIB = 8
_MAX_REDUCED_MIGRATION_MIB = 128  # At 256 MiB, the stall has reached 818 ms.
_FIRST_CORRECT_MAJOR_VERSION = 9


class Accelerator(NamedTuple):
    is_emulated: bool
    major_version: int  # Of QEMU.

    @property
    def misses_writes(self) -> bool:
        """Whether a migration misses writes to a RAM of the full size."""
        return self.is_emulated and self.major_version < _FIRST_CORRECT_MAJOR_VERSION


async def query_accelerator(monitor: Monitor) -> Accelerator:
    """Ask QEMU, since its command may fall back from KVM or only mention it."""
    is_emulated = not (await monitor.execute("query-kvm"))["enabled"]
    major_version = (await monitor.execute("query-version"))["qemu"]["major"]
    return Accelerator(is_emulated, major_version)


def get_full_ram_kib(spec: GuestSpec) -> int:
    return spec.memory_mib * 1024


def list_ram_kib(spec: GuestSpec) -> tuple[int, int]:
    """Return the sizes that a guest of `spec` can have."""
    return get_full_ram_kib(spec), get_full_ram_kib(spec) - _REDUCTION_KIB


def choose_ram_kib(spec: GuestSpec, accelerator: Accelerator, context: RuntimeContext) -> int:
    """A small guest is reduced until the contract, because hitless 0.2.1 receives no other."""
    can_roll_back = context.membership.state.contracted < context.message_codec.newest_version
    is_small = spec.memory_mib <= _MAX_REDUCED_MIGRATION_MIB
    is_reduced = accelerator.misses_writes or (
        accelerator.is_emulated and can_roll_back and is_small
    )
    return get_full_ram_kib(spec) - _REDUCTION_KIB * is_reduced


def check_migratable(spec: GuestSpec, ram_kib: int, accelerator: Accelerator) -> None:
    """Raise MigrationError if a migration would lose writes, or stall the guest for too long."""
    if ram_kib == get_full_ram_kib(spec):
        if accelerator.misses_writes:
            detail = "this host's QEMU would lose its writes; install QEMU 9.0 or later"
            raise MigrationError("not_migratable", detail)
    elif spec.memory_mib > _MAX_REDUCED_MIGRATION_MIB:
        detail = f"its emulated RAM of {ram_kib=} is unaligned, so QEMU would stall it for seconds"
        raise MigrationError("not_migratable", f"{detail}; recreate it on QEMU 9.0 or later")


def find_ram_kib(spec: GuestSpec, stream_start: bytes) -> int | None:
    """Return the size in the list of RAM blocks that begins QEMU's migration stream, if present."""
    name = len(RAM_ID).to_bytes() + RAM_ID.encode()
    sizes_kib = list_ram_kib(spec)
    return next((kib for kib in sizes_kib if name + (kib << 10).to_bytes(8) in stream_start), None)
