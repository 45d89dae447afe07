# A cordoned OpenStack host received new servers

**Found by** a model-run test of the OpenStack driver (openstack/02).

**Symptom.** A host was cordoned while libvirtd was down. Nova enabled it later, and `host list` still showed the cordon.

**Cause.** The cordon left a disabled service alone, and Nova clears any reason that starts with `AUTO: `.

**Fix.** The cordon replaces such a reason. Each load of a host, and a check every 5 s, disables a cordoned service that is enabled, after a
write that a superseded leader fails. A service with hitless's reason and no recorded cordon is shown as `nova`.

**Cost.** While any cordon exists, the leader lists Nova's services every 5 s. A service that an administrator enables
can get a server within that time.

**Test.** `tests/drivers/test_openstack_current_state.py`.

**Reruns.** The script passed once on the real lab, before the periodic check was added.
