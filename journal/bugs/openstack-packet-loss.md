# Where OpenStack's guests lost pings

Three upgrades lost 12, 9 and 10 pings of about 237,000, nearly all during drains. There were two causes.
Neither was in QEMU, the guest's queue or the switchover. The lab's kernel has no Open vSwitch module, so both
were measured only on the userspace datapath.

## 1. A link change removes the tunnel endpoint
In Open vSwitch 3.1 and 3.5, any link event runs `route_table_reset`. Its `ovs_router_flush` also calls
`tnl_port_map_delete_ipdev`, so until the routes are read again, no packet counts as addressed to a tunnel. A
revalidator thread that translates a flow in that interval caches the result. A migration adds and removes a
tap, but so does every boot, which explains the loss in a rollback with no migration.

No upgrade and no migration is needed: 60 taps were added and removed on each of four computes, alternately
with and without the setting.

| `other_config:flow-limit` | Lost pings | Geneve packets that reached the kernel's UDP (`NoPorts`) | CPU of a compute's ovs-vswitchd, idle phase |
|---|---|---|---|
| 200,000 (default) | 12 of 5,760; 7 of 5,010 | 18; 13 | 0.04 cores |
| 0 | 0 of 5,183; 0 of 5,110 | 0; 0 | 0.09 cores |

| Option | Verdict |
|---|---|
| A static route (the earlier guess) | No effect: the flush removes the endpoint whichever route remains. Removed |
| `--disable-system-route` | Rejected from the source: OVN 25.03 gives each tunnel a `local_ip`, whose lookup needs a route that only the kernel's table supplies |
| The kernel datapath, or DPDK's vhost-user ports | What a production cloud has: no such endpoint, or no taps. Not available here |
| `flow-limit=0` | Chosen. With no cached flow, the thread that reloads the routes also forwards every packet |

## 2. The source's release overwrites the destination's claim
With the first fix alone, 24 migrations still lost 4 pings. A capture on every interface showed the request
enter the client's own chassis and never leave it, about 1 s after the switchover.

The userspace datapath keeps the port of a deleted tap, so the source holds the binding until Neutron changes
`requested-chassis`. Then both controllers write at once. The destination sets `chassis` and removes itself from
`additional_chassis`; the source's `release_lport_main_chassis` clears `chassis` with no condition. If that lands
second, the port is on no chassis until the destination claims it again. In 30 migrations, the destination
claimed 25 ports that the source still held, and had to claim 11 of them twice. OVN's main branch has the same write.

Nova moves the binding only after libvirt has stopped the source domain (except with post-copy), and libvirt
runs its `stopped` hook before that. So a hook can put the release first, while `additional_chassis` still
carries the traffic.

| Option | Verdict |
|---|---|
| Pause the source's ovn-controller | Rejected: its other guests would not follow any port change |
| The driver swaps the two requested chassis | Rejected: it races with Neutron for Neutron's own row |
| The hook runs `dpctl/del-if`, as the kernel would | Failed: 3 of 12 ports were added again although their taps were gone, and 1 ping was lost. On 3.5, `ofport` never changed in 12 tries |
| The hook renames `iface-id` and waits until `ovn-installed` is gone | Chosen; it takes 40 ms. Its `start` half restores the key, since a soft reboot plugs no port |

## What remains, from the source
- Until the destination's QEMU runs, the copies of a guest's packets wait in its tap, whose queue holds 1,000. A
  guest that receives more during its migration can lose those of the pause. The lab's guests queue about 55 pings.
- With post-copy, Nova moves the binding before the source stops, so the second race returns.
