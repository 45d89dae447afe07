#!/bin/sh
# Usage: boot.sh DISK_DIRECTORY LOWER_DIRECTORY HOSTNAME [SOURCE:TARGET:MODE...]
#
# Runs as PID 1 of new namespaces, and becomes systemd on an overlay of LOWER_DIRECTORY whose
# changes persist in DISK_DIRECTORY/upper. Kernel settings are read-only, except the network's.
set -eu
[ $$ = 1 ]
hostname "$3"
cd "$1"
read -r pid _ </proc/self/stat
echo "$pid" >pid
cat /proc/sys/kernel/random/uuid >boot_id
mkdir -p work root
mount -t overlay overlay -o "lowerdir=$2,upperdir=upper,workdir=work" root
cd root
units=usr/lib/systemd/system
for directory in dev run tmp etc/systemd/system $units $units-generators; do
    mount -t tmpfs -o mode=755 tmpfs $directory
done
mkdir -p dev/net dev/pts dev/shm run/ovn run/openvswitch run/lock
chmod 1777 tmp dev/shm
cp etc/platform run/
for device in null zero full random urandom net/tun; do cp -a /dev/$device dev/$device; done
mount -t devpts -o newinstance,ptmxmode=666,gid=5 devpts dev/pts
ln -s pts/ptmx dev/ptmx
ln -s /proc/self/fd dev/fd
mount -t proc proc proc
mount --bind proc/sys/net proc/sys/net
mount --rbind proc/sys proc/sys
mount -o remount,bind,ro proc/sys
mount --bind ../boot_id proc/sys/kernel/random/boot_id
mount -t sysfs -o ro sysfs sys
mount -t cgroup2 cgroup2 sys/fs/cgroup

for unit in reboot.target shutdown.target umount.target final.target systemd-reboot.service; do
    cp "$2/$units/$unit" $units/
done
for target in sysinit basic multi-user; do echo '[Unit]' >$units/$target.target; done
mkdir $units/service.d
printf '[Service]\nStandardOutput=append:/var/log/%%N.log\n' >$units/service.d/log.conf

shift 3
for mount; do
    target=${mount#*:}
    mkdir -p ".${target%:*}"
    mount --bind -o "${mount##*:}" "${mount%%:*}" ".${target%:*}"
done

pivot_root . .
umount -l .
cd /
exec setpriv --bounding-set=-sys_module,-sys_time,-sys_rawio,-syslog,-audit_control,-wake_alarm \
    env -i container=hitless-test /lib/systemd/systemd --unit=multi-user.target --log-target=null
