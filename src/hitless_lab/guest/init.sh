#!/bin/busybox sh
# The init of the lab's virtual machines: sets up the network and ext4, then runs the lab's guest.
set -eu
/bin/busybox --install -s /bin
mkdir -p /proc /sys /dev /volume
mount -t proc proc /proc
mount -t sysfs sysfs /sys
mount -t devtmpfs devtmpfs /dev
modprobe -a virtio_pci virtio_blk qemu_fw_cfg

# Under emulation, each layer that a packet or disk request skips is code that a new QEMU process
# need not translate: transmit interrupts, the queueing discipline and the I/O scheduler.
modprobe virtio_net napi_tx=0
echo noqueue > /proc/sys/net/core/default_qdisc
echo 0 > /proc/sys/net/ipv4/ip_early_demux
echo none > /sys/block/vda/queue/scheduler
for name in iostats wbt_lat_usec; do echo 0 > "/sys/block/vda/queue/$name"; done

read_setting() { cat "/sys/firmware/qemu_fw_cfg/by_name/opt/hitless/$1/raw" 2>/dev/null || true; }

# The ext4 magic number is at offset 1080.
if [ "$(xxd -p -s 1080 -l 2 /dev/vda)" != 53ef ]; then
    /usr/sbin/mke2fs -q -t ext4 -b 4096 -E nodiscard,assume_storage_prezeroed=1 /dev/vda
fi
mount -t ext4 -o noatime /dev/vda /volume
if [ ! -e /volume/data ]; then
    dd if=/dev/zero of=/volume/data bs=4096 count=256 status=none
    # Checkpoints the journal, so that the lab can read the file from the storage node.
    umount /volume
    mount -t ext4 -o noatime /dev/vda /volume
fi

# Each datagram occupies a full receive buffer here, so the default limit holds only 180 pings.
echo 4194304 > /proc/sys/net/core/rmem_max
ip link set lo up
ip link set eth0 mtu 1450 up
ip address add "$(read_setting address)/32" dev eth0
ip route add default via 169.254.0.1 dev eth0 onlink

memory_mib=$(awk '/MemAvailable/ {print int($2 / 2048)}' /proc/meminfo)
exec /hitless-guest --standalone "$memory_mib" /volume/data "$(read_setting user_data)"
