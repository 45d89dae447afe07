#!/bin/sh
# Usage: boot.sh ROOT_DIRECTORY REPOSITORY SITE_PACKAGES HOSTNAME [SOURCE:TARGET...]
#
# Runs as PID 1 of new namespaces, and becomes systemd on a copy-on-write view of this machine's
# root. It has no unit but those below, no device of the machine, and read-only kernel settings.
# Each SOURCE is a directory of this machine, which the new one can write at TARGET.
set -eu
[ $$ = 1 ]
hostname "$4"
mount -t tmpfs tmpfs "$1"
cd "$1"
mkdir upper work root
mount -t overlay overlay -o lowerdir=/,upperdir=upper,workdir=work root
cd root
for directory in dev run tmp root opt etc/systemd etc/hitless etc/postgresql var/lib/hitless \
    var/lib/etcd var/lib/postgresql var/log usr/lib/systemd/system \
    usr/lib/systemd/system-generators; do
    mkdir -p $directory
    mount -t tmpfs -o mode=755 tmpfs $directory
done
chmod 1777 tmp
[ ! -e /usr/bin/etcd ] || chown etcd var/lib/etcd
chown postgres var/lib/postgresql
mkdir -p dev/net dev/pts dev/shm opt/clone opt/site-packages
for device in null zero full random urandom fuse net/tun; do cp -a /dev/$device dev/$device; done
mount -t devpts -o newinstance devpts dev/pts
ln -s pts/ptmx dev/ptmx
touch dev/log  # HAProxy's unit mounts it.
mount --bind -o ro "$2" opt/clone
mount --bind -o ro "$3" opt/site-packages
mount -t proc proc proc
mount --bind proc/sys/net proc/sys/net
mount --rbind proc/sys proc/sys
mount -o remount,bind,ro proc/sys
mount -t sysfs -o ro sysfs sys
mount -t cgroup2 cgroup2 sys/fs/cgroup

units=usr/lib/systemd/system
mkdir etc/systemd/system $units/service.d
for unit in etcd haproxy; do [ ! -e /$units/$unit.service ] || cp /$units/$unit.service $units/; done
for target in sysinit basic multi-user; do echo '[Unit]' >$units/$target.target; done
printf '[Service]\nStandardOutput=append:/var/log/%%N.log\n' >$units/service.d/log.conf

shift 4
for pair; do
    mkdir -p ".${pair#*:}"
    mount --bind "${pair%%:*}" ".${pair#*:}"
done

pivot_root . .
umount -l .
cd /
exec setpriv --bounding-set=-sys_module,-sys_time,-sys_rawio,-syslog,-audit_control,-wake_alarm \
    env -i container=hitless-test /lib/systemd/systemd --unit=multi-user.target --log-target=null
