"""The data and holes of a sparse file, such as a guest's RAM."""

import errno
import os


def find_data(descriptor: int, offset: int) -> int | None:
    """Return the first offset from `offset` on that is in no hole. This moves the file offset."""
    try:
        return os.lseek(descriptor, offset, os.SEEK_DATA)
    except OSError as error:
        if error.errno != errno.ENXIO:
            raise
        return None


def get_resident_size(descriptor: int) -> int:
    """Return the bytes of a file that are no holes, swapped pages included."""
    return os.fstat(descriptor).st_blocks * 512
