#!/bin/sh
# Usage: hypervisor.sh install SUITE | undo SUITE | verify LIBVIRT_VERSION_PREFIX QEMU_VERSION_PREFIX
set -eu
export LC_ALL=C LIBVIRT_DEFAULT_URI=qemu:///system
packages="libvirt-clients libvirt-daemon-system qemu-block-extra qemu-system-x86"
install_packages() { sh "$(dirname "$0")/install-packages.sh" "$@"; }

case $1 in
install) install_packages "$2" $packages ;;
undo)
    install_packages "$2" --allow-downgrades $packages
    # dpkg has deleted the files that the newer version keeps in other packages, such as virtlogd.
    install_packages "$2" --reinstall $(dpkg-query -Wf '${db:Status-Status} ${source:Package} ${Package}\n' |
        awk '$1 == "installed" && ($2 == "libvirt" || $2 == "qemu") {print $3}')
    # The sockets have closed with their unit files, and hitless lists the guests before the reboot.
    systemctl stop libvirtd.service virtlogd.service 'libvirtd*.socket' 'virtlogd*.socket'
    systemctl reset-failed 'libvirtd*' 'virtlogd*'
    # Only the enabled ones, since TLS needs certificates. None can start after its service.
    systemctl start $(systemctl list-unit-files --no-legend --state=enabled 'libvirtd*.socket' | cut -d' ' -f1) libvirtd.service
    ;;
verify)
    versions=$(virsh version --daemon)
    echo "$versions"
    echo "$versions" | grep -qF "Running against daemon: $2"
    echo "$versions" | grep -qF "Running hypervisor: QEMU $3"
    # A daemon that answers may still be unable to start a guest.
    type=$(virsh domcapabilities | sed -n 's|.*<domain>\(.*\)</domain>.*|\1|p')
    echo "<domain type='$type'><name>hitless-verify</name><memory unit='MiB'>128</memory>
        <os><type>hvm</type></os></domain>" |
        virsh 'create /dev/stdin --paused --autodestroy; destroy hitless-verify'
    ;;
*) exit 2 ;;
esac
