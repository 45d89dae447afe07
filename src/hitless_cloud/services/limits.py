"""Limits of a server, which the API enforces and a lab's scenario must respect."""

MAX_MEMORY_MIB = 1 << 24
MAX_RULE_COUNT = 2000
MAX_VOLUME_SIZE_GB = 17_179  # The storage server exports 16,000 GiB.
MAX_PENDING_SERVER_COUNT = 10_000  # Of one tenant. Each lengthens every pass of the schedulers.
# Of one tenant on one host. With the most rules each, they fill half of the reply that lists them.
MAX_GUESTS_PER_HOST = 200
# Of all tenants on one host: those that claim memory, and those together with the exited ones.
# The replies that list them then fit MAX_REPLY_BYTES, whatever their rules and `user_data`.
MAX_CLAIM_COUNT_PER_HOST, MAX_ROW_COUNT_PER_HOST = 400, 20_000
