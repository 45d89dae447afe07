# The tenant API's public listener has no 5 s handshake limit (open before HAProxy 2.9)

**Found by** a model-run test of the tenant API (api/14).

**Symptom.** A connection that sends six bytes of a ClientHello is still open after 30 s, and counts against the 8,000. An API
process's own listener closes it after 5 s.

**Cause.** Only `timeout client 120s` covers the handshake. Debian 12's HAProxy 2.6 has no `timeout client-hs`.

**Fixed from HAProxy 2.9 on.** The configuration sets `timeout client-hs 5s` under a condition on the version. With 2.9.0,
built from its source, the lab closed the connection after 5.0 s.

**Not fixed on 2.6.** Two attempts on HAProxy 2.6.12 each closed the handshake after 5.0 s, and each caused a worse bug.

1. `timeout client 5s` also closed idle keep-alive connections, despite `timeout http-keep-alive 110s`. Tenants' requests would
   race with that close, and end without a response.
2. A TCP-mode listener that ends TLS (`timeout client 5s`, `timeout tunnel 120s`), in front of the HTTP listener on an abstract
   socket, kept idle connections. But a client without a token then holds twice the memory. In the lab, 100 connections that
   pipelined `/openapi.json` and read nothing took 1,419 KiB each instead of 695 KiB (one run each), or 10.8 GiB instead of
   5.3 GiB for 8,000 (computed), beside PostgreSQL. Each client also needs three descriptors, and with a hard limit of 20,000
   the lab's HAProxy did not start with the doubled `maxconn`.

The limit would exclude nobody who means harm, since a finished handshake and a request for `/health` keep a connection for
110 s. The last 1,000 connections are kept for sources that have few.

**Test.** `tests/security/test_listener_limits.py`, `test_proxy_closes_an_unfinished_handshake_after_5_s`.
