# Export locks that never ended, and back ends without one

**Found by** a model-run test of the guests.

| Find | How it showed | Cause |
|---|---|---|
| guests/02, 03, 08 | A volume hung for good after a drain off a host without a storage link, after a power loss, and after 3 minutes of outage. | nbdkit kept the dead connection and its lock. |
| guests/10 | After a reset, an old write landed on a newer one. | The back end had no lock, and still executed the old connection's requests. |

**Fix.** `nbdkit_start.py` binds the listener with a keepalive and a `TCP_USER_TIMEOUT` of 20 s, which connections inherit. The lab starts its
servers with it too. The storage agent refuses an export that admits a second connection.

**Rejected.** A systemd socket unit has no user timeout, so a host that died with a reply in flight would keep its lock for about 15 minutes.
Waiting for the server's EOF before a migration's decision makes a host without a storage link undrainable. Without a lock, a client cannot
learn when the old connection's writes have ended, so it could only stall for good.

**Cost.** A volume waits up to 20 s for a dead host's lock. Each first attachment opens a second connection, whose refusal nbdkit logs. nbdkit
needs one restart. A back end without a lock starts no new server, and its running guests stay exposed until it has one.

**Tests.** `tests/hypervisor/test_storage_server.py`. guests/02, 03 and 08 pass. guests/10 cannot start its guest any more, so an adapted copy checks the refusal.
