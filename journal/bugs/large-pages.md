# One tenant's lists stalled the API, its proxy and schema steps

**Found by.** Model-run tests of the tenant API (api/03, api/04, K16).

**Cause.** A page could have 9 MB. Escaping it took seconds on the event loop, its statement outlasted a
schema step's lock wait, and a slow reader kept an API connection.

**Fix.** A page ends at 320 KiB after escaping, which fits the proxy's buffer. The statement reads one server
at a time and stops there; the window function before it decompressed the rules of all 1,000. Lists also use
the tenant's queue (`rule-updates-starve-tenants.md`). `escape_json` handles each distinct character once:
150,000 no-break spaces take 10 ms instead of 141 ms.

**Cost.** A page has about 550 plain servers, whatever `limit` says.

**Test.** `test_pages_are_bounded_in_escaped_bytes` in `tests/control/test_tenant_limits.py`. The test of
pages with many rules now expects the smaller page.

**Reruns.** api/03, api/04 and api/known-K16 pass.
