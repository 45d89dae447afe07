"""The runtime whose guests are QEMU virtual machines."""
