"""Patroni's configuration file, and the cluster's state in etcd."""

import http.client
import ssl
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import urlsplit

import msgspec

ETCD_TIMEOUT_S = 1.0


class EtcdConfig(msgspec.Struct):
    hosts: list[str]
    cacert: str
    cert: str
    key: str


class Superuser(msgspec.Struct):
    username: str
    password: str
    sslrootcert: str


class _Authentication(msgspec.Struct):
    superuser: Superuser


class _PostgresConfig(msgspec.Struct):
    connect_address: str
    data_dir: str
    authentication: _Authentication


class PatroniConfig(msgspec.Struct):
    name: str
    scope: str
    etcd3: EtcdConfig
    postgresql: _PostgresConfig
    namespace: str = "service"


class _KeyValue(msgspec.Struct):
    key: bytes
    value: bytes = b""
    lease: str = ""
    create_revision: str = ""


class _Member(msgspec.Struct):
    conn_url: str = ""


class SyncState(msgspec.Struct):
    """Any `quorum` + 1 of the `members` include one that has every acknowledged commit."""

    leader: str | None = None  # The last primary.
    sync_standby: str | None = None  # Comma-separated.
    quorum: int = 0

    @property
    def members(self) -> set[str]:
        return set(filter(None, [self.leader, *(self.sync_standby or "").split(",")]))


class ClusterState(NamedTuple):
    leader: str  # Empty while no member holds the leader key.
    leader_lease: str
    sync: SyncState
    addresses: dict[str, str]  # HOST:PORT of each member's PostgreSQL.
    leader_revision: str = ""  # Identifies the leader's term.
    promoted: str = ""  # The last member that the fence let pass. Patroni's `sync.leader` lags.


def load_patroni_config(path: str) -> PatroniConfig:
    try:
        return msgspec.yaml.decode(Path(path).read_bytes(), type=PatroniConfig)
    except (OSError, msgspec.DecodeError) as error:
        raise SystemExit(f"cannot load Patroni's configuration {path}: {error}") from None


class ClusterStore:
    """Uses etcd's JSON gateway. Methods raise ConnectionError if no etcd member answers."""

    def __init__(self, config: PatroniConfig) -> None:
        context = ssl.create_default_context(cafile=config.etcd3.cacert)
        context.load_cert_chain(config.etcd3.cert, config.etcd3.key)
        own_host = config.postgresql.connect_address.rpartition(":")[0]
        # The own node's member comes first, because any other may be on the lost node.
        hosts = sorted(config.etcd3.hosts, key=lambda host: host.rpartition(":")[0] != own_host)
        self._connections = [
            http.client.HTTPSConnection(host, timeout=ETCD_TIMEOUT_S, context=context)
            for host in hosts
        ]
        self._prefix = f"/{config.namespace.strip('/')}/{config.scope}/"

    def read_state(self) -> ClusterState:
        range_end = self._prefix[:-1] + "0"  # The character after "/".
        reply = self._call("kv/range", key=self._prefix.encode(), range_end=range_end.encode())
        items = {
            item.key.decode().removeprefix(self._prefix): item
            for item in msgspec.convert(reply.get("kvs", []), list[_KeyValue])
        }
        absent = _KeyValue(b"")
        leader = items.get("leader", absent)
        sync = msgspec.json.decode(items.get("sync", absent).value or b"{}", type=SyncState)
        urls = {
            key.removeprefix("members/"): msgspec.json.decode(item.value, type=_Member).conn_url
            for key, item in items.items()
            if key.startswith("members/")
        }
        addresses = {name: urlsplit(url).netloc for name, url in urls.items() if url}
        promoted = items.get("promoted", absent).value.decode()
        return ClusterState(
            leader.value.decode(), leader.lease, sync, addresses, leader.create_revision, promoted
        )

    def record_promotion(self, state: ClusterState) -> bool:
        """Set `promoted` to the leader of `state`. Return False if its term has ended."""
        same_term = {
            "key": f"{self._prefix}leader".encode(),
            "target": "CREATE",
            "create_revision": state.leader_revision,
        }
        put = {"key": f"{self._prefix}promoted".encode(), "value": state.leader.encode()}
        reply = self._call("kv/txn", compare=[same_term], success=[{"request_put": put}])
        return bool(reply.get("succeeded"))

    def get_lease_age_s(self, lease: str) -> int:
        """Return the whole seconds since its renewal or etcd's last election, or 0 if expired."""
        reply = self._call("lease/timetolive", ID=lease)
        # etcd rounds the remaining time down, and omits a field that is zero.
        return max(int(reply.get("grantedTTL", 0)) - int(reply.get("TTL", 0)) - 1, 0)

    def revoke_lease(self, lease: str) -> None:
        self._call("lease/revoke", ID=lease)

    def _call(self, method: str, **fields: object) -> dict[str, Any]:
        errors = []
        for connection in self._connections:
            try:
                connection.request("POST", f"/v3/{method}", msgspec.json.encode(fields))
                response = connection.getresponse()
                content = response.read()
                if response.status == 200:
                    return msgspec.json.decode(content, type=dict[str, Any])
                errors.append(f"{connection.host}: {content.decode(errors='replace')}")
            except (OSError, http.client.HTTPException) as error:
                connection.close()
                errors.append(f"{connection.host}: {error!r}")
        raise ConnectionError(f"etcd's {method} failed ({'; '.join(errors)})")
