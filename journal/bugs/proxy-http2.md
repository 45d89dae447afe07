# One connection without a token held a hundred buffers

**Found by.** a model-run test of what the code assumes about outside software (assumptions/03)

**How it showed.** Eight connections grew HAProxy by 240 MiB.

**Cause.** HAProxy switches to HTTP/2 on its preface, and the memory bound assumed one request for each connection.

**Fix.** `option disable-h2-upgrade` and `alpn http/1.1`.

**Test.** `test_proxy_refuses_http2` in `tests/security/test_listener_limits.py`. The find's script passes.
