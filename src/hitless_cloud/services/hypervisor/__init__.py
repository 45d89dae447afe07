"""The hypervisor: runs guests, relays their packets and serves their volumes."""
