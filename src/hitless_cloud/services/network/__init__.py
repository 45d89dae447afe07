"""The network agent: filters on hosts, NAT on network nodes, and the overlay between them."""
