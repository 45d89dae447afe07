# The tenant API's public listener has no 5 s handshake limit (open)

**Found by** a model-run test of the tenant API (api/14).

**Symptom.** A connection that sends six bytes of a ClientHello is still open after 30 s, and counts against the 8,000. An API
process's own listener closes it after 5 s.

**Cause.** Only `timeout client 120s` covers the handshake. Debian 12's HAProxy 2.6 has no `timeout client-hs`.

**Not fixed.** A `timeout client` of 5 s was tried on HAProxy 2.6.12: it closed the handshake after 5.0 s, but also an idle
keep-alive connection, despite `timeout http-keep-alive 110s`. Tenants' requests would then race with that close, and end
without a response, which is worse. A second, TCP-mode listener in front would double each connection's descriptors and buffers,
and was not built. The last 1,000
connections are kept for sources that have few, which limits the harm.

**Test.** `tests/security/test_listener_limits.py`, `test_proxy_closes_an_unfinished_handshake_after_5_s`.
