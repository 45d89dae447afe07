guest_roles: [compute]
guest_command: [/usr/local/bin/hitless-libvirt-guests]  # Append its options, such as --reserved-mib=16384.
guest_command_keeps_running: true
server_packages: python3-libvirt
# With false, you provide libvirt's and QEMU's certificates, and open libvirt's TLS port.
installs_libvirt_tls: true
