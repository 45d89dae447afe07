# Limits of the listeners

## Problem

100 POSTs that never finished their body, without a token, made the tenant API refuse everyone:
HAProxy gives a request one of its 8 to 32 connections to an API as soon as the headers arrive, and
keeps it until the client finishes or times out (120 s). The operator API ran uvicorn's own server,
which buffers headers without a bound, has no timeout for a request that is arriving, and at
`limit_concurrency` refuses the newest client.

## Decisions

- **HAProxy buffers the whole request.** `option http-buffer-request` waits only until the buffer is
  full, so with the default 16 KiB a client could stall after 16 KiB. The buffer now holds the
  largest body and headers, and anything larger is refused in the proxy. This also protects API
  processes of older bundles. Raising the API connection limit was rejected: it exists to prevent
  handshake storms (control-plane-speed.md), and any finite number can be filled.
- **At a limit, the oldest waiting client goes.** This holds for HTTP connections, TLS handshakes
  and the migration listener, which had refused the newest of 33 connections. A limit for each
  source address was rejected, because a layer 4 balancer may hide the addresses.
- **HAProxy keeps a reserve.** It cannot evict, and 2.6 has no timeout for a handshake alone, so 8,050 idle
  connections excluded new clients. Above 7,000 connections it now rejects sources that have more than 8, and
  it closes a connection after 401. Behind a balancer that hides addresses this only lowers the limit by an eighth;
  that balancer is then the first to fill. Eviction with `SOCK_DESTROY` would need another privileged daemon.
- **One HTTP server for both APIs.** The tenant API had a header limit that the operator API lacked,
  and that limit did not cover chunked trailers.
- **Strings in operator requests are limited by one walk over the document.** `Policy` is also the
  stored journal's type, so a limit in that type could make an old journal unreadable.

## Wrong guesses

- `timeout client 10s` beside `timeout http-keep-alive 110s` looked free. In HAProxy 2.6 the client
  timeout also ends an idle keep-alive connection (measured: 1 s with 1 s and 5 s), so it stays 120 s.
- A limit of 16 pipelined requests broke a test client that pipelines several hundred. The limit is
  now a budget of all connections together.
- Unread responses were expected to need a rule of their own. With 40 clients that pipeline
  `/openapi.json` and read nothing, tenants were refused with the 16 KiB buffer and are served with
  the large one.

## Not solved

- A tenant with a valid token that slowly reads responses larger than the buffer is expected to hold
  API connections. A second backend for tokens with many requests in progress would isolate it, but
  would change the stall behaviour that control-plane-speed.md tuned.
