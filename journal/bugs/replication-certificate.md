# Replication gave its password to any certificate of the authority

**Found by.** a model-run test of what the code assumes about outside software (assumptions/06)

**How it showed.** A server with a host's certificate received the replication password in clear text.

**Cause.** `sslmode=verify-ca` checks only the issuer.

**Fix.** `verify-full`, which libpq 15 applies to IP addresses. The other clients already required the address in
the certificate. `channel_binding=require` was not added: it has no digest for an operator's Ed25519 certificates.

**Test.** `tests/failover/test_replication_tls.py`. The find's script passes.
