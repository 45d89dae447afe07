"""The compute agent: sequences storage, network and hypervisor towards the desired state."""
