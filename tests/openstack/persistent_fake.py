"""A fake virt driver whose guests outlive nova-compute, as libvirt's do.

The set-up copies this module into `nova.virt`. Each guest is a file in STATE_PATH/guests that
holds its power state, which a test can change.
"""

from collections.abc import MutableMapping
from pathlib import Path

import nova.conf
from nova.compute import power_state
from nova.virt import fake


class GuestFiles(MutableMapping):
    def __init__(self):
        self._directory = Path(nova.conf.CONF.state_path, "guests")
        self._directory.mkdir(exist_ok=True)

    def __getitem__(self, uuid):
        try:
            return fake.FakeInstance(uuid, int((self._directory / uuid).read_text()), uuid)
        except FileNotFoundError:
            raise KeyError(uuid) from None

    def __setitem__(self, uuid, guest):
        (self._directory / uuid).write_text(str(guest.state))

    def __delitem__(self, uuid):
        (self._directory / uuid).unlink()

    def __iter__(self):
        return (path.name for path in self._directory.iterdir())

    def __len__(self):
        return len(list(self._directory.iterdir()))


class Driver(fake.FakeDriverWithoutFakeNodes):
    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.instances = GuestFiles()

    def power_off(self, instance, timeout=0, retry_interval=0):
        guest = fake.FakeInstance(instance.name, power_state.SHUTDOWN, instance.uuid)
        self.instances[instance.uuid] = guest
