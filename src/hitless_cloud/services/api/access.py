"""Authentication, and each tenant's rate limit."""

import asyncio
import hashlib
import hmac
import time
from collections.abc import Mapping

from hitless.database.client import Database
from hitless.rpc.rate_limit import RateLimiter
from hitless_cloud.compat.member import retry_until_answered
from hitless_cloud.services.api.operation import ApiError

TOKEN_CACHE_S = 10.0
MAX_PRELOADED_TOKENS = 2000  # The others are read when a request needs them.
REQUESTS_PER_S = 2000.0  # For one tenant on one process; also the size of a burst.


def hash_token(token: str) -> bytes:
    return hashlib.sha256(token.encode()).digest()


class AccessControl:
    def __init__(self, database: Database, admin_token: str) -> None:
        self._database = database
        self._admin_token_hash = hash_token(admin_token)
        self._tenants_by_token_hash: dict[bytes, tuple[str, float]] = {}  # With the expiry time.
        self._known_tenants: set[str] = set()
        self._rate_limiter = RateLimiter(REQUESTS_PER_S)

    async def refresh_tokens(self) -> None:
        """Reload tokens before they expire, since a miss doubles a request's latency."""
        while True:
            await retry_until_answered(self._load_tokens)  # Ready for the backlog of an outage.
            await asyncio.sleep(TOKEN_CACHE_S / 2)

    async def identify_caller(self, headers: Mapping[str, str]) -> tuple[str, bool]:
        """Return the tenant, which is empty for the administrator alone, and `is_admin`."""
        scheme, _, token = headers.get("authorization", "").partition(" ")
        if scheme.lower() != "bearer" or not token:
            raise ApiError("unauthenticated", "the header Authorization: Bearer TOKEN is required")
        token_hash = hash_token(token)
        requested_tenant = headers.get("x-tenant", "")
        if hmac.compare_digest(token_hash, self._admin_token_hash):
            if requested_tenant:
                await self._check_tenant(requested_tenant)
            return requested_tenant, True
        tenant = await self._find_tenant(token_hash)
        if requested_tenant not in ("", tenant):
            raise ApiError("forbidden", "only the administrator may set X-Tenant")
        if not self._rate_limiter.admit(tenant):
            raise ApiError("rate_limited", f"tenant {tenant} exceeds {REQUESTS_PER_S:g} requests/s")
        return tenant, False

    async def _load_tokens(self) -> None:
        expiry_time = time.monotonic() + TOKEN_CACHE_S
        sql = "SELECT token_hash, name FROM tenants LIMIT $1"
        for token_hash, tenant in await self._database.fetch(sql, MAX_PRELOADED_TOKENS):
            self._tenants_by_token_hash[token_hash] = (tenant, expiry_time)

    async def _find_tenant(self, token_hash: bytes) -> str:
        now = time.monotonic()
        tenant, expiry_time = self._tenants_by_token_hash.get(token_hash, ("", 0))
        if now >= expiry_time:
            sql = "SELECT name FROM tenants WHERE token_hash = $1"
            if not (rows := await self._database.fetch(sql, token_hash)):
                self._tenants_by_token_hash.pop(token_hash, None)
                raise ApiError("unauthenticated", "the bearer token is unknown")
            tenant = rows[0]["name"]
            self._tenants_by_token_hash[token_hash] = (tenant, now + TOKEN_CACHE_S)
        return tenant

    async def _check_tenant(self, tenant: str) -> None:
        if tenant not in self._known_tenants:
            if not await self._database.fetch("SELECT FROM tenants WHERE name = $1", tenant):
                raise ApiError("not_found", f"X-Tenant names the unknown tenant {tenant!r}")
            self._known_tenants.add(tenant)
