"""The contract between a hypervisor and a guest program.

The program runs unprivileged in its own network and mount namespaces, with the server's `user_data`
as its last argument and the descriptors below. All state that must survive a migration lives in
its RAM and its sockets.
"""

MEMORY_DESCRIPTOR = 3  # A memfd of the guest's memory size.
CONTROL_DESCRIPTOR = 4  # SOCK_SEQPACKET to the hypervisor, for checkpoints.
VOLUME_DESCRIPTOR = 5  # The open volume: the one file of the guest's FUSE mount.
