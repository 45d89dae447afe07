"""Counts the frames that QEMU has passed on to its network device, which QMP does not report."""

import os

from hitless_cloud.services.hypervisor.qemu.machines import FRAME_COUNTER_ID
from hitless_cloud.services.hypervisor.qemu.monitor import Monitor

_RECORD_BYTES = 17  # The pcap header of a frame, and its first byte.


class FrameCounter:
    """The size of a `filter-dump`'s file. `MachineTable.continue_machine` removes that filter."""

    def __init__(self) -> None:
        self._file = os.memfd_create("frame-counter", os.MFD_CLOEXEC)

    async def attach(self, monitor: Monitor) -> None:
        added = await monitor.execute("add-fd", {}, [self._file])
        arguments = {"qom-type": "filter-dump", "id": FRAME_COUNTER_ID, "netdev": "link"}
        arguments |= {"queue": "tx", "file": f"/proc/self/fd/{added['fd']}"}
        try:
            await monitor.execute("object-add", {**arguments, "maxlen": 1})
        finally:
            monitor.post("remove-fd", {"fdset-id": added["fdset-id"]})

    def read_count(self) -> int:
        """Only differences are meaningful, since the file has a header."""
        return os.fstat(self._file).st_size // _RECORD_BYTES

    def close(self) -> None:
        os.close(self._file)
