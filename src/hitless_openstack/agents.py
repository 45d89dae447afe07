"""The services that Cinder and Neutron register."""

from typing import NamedTuple

from hitless_openstack.client import Client


class Agent(NamedTuple):
    host: str
    component: str
    is_up: bool
    is_enabled: bool


class Agents:
    def __init__(self, client: Client) -> None:
        self._client = client

    async def list_agents(self, host: str = "") -> list[Agent]:
        """A project that the catalog lacks has none."""
        client, agents = self._client, []
        if await client.has_service("block_storage"):
            for item in (await client.request("block_storage", "GET", "/os-services"))["services"]:
                name = item["host"].partition("@")[0]
                agents.append(
                    Agent(name, item["binary"], item["state"] == "up", item["status"] == "enabled")
                )
        if await client.has_service("network"):
            parameters = {"host": host} if host else {}
            page = await client.request("network", "GET", "/agents", params=parameters)
            agents += (
                Agent(item["host"], item["binary"], item["alive"], item.get("admin_state_up", True))
                for item in page["agents"]
            )
        return [agent for agent in agents if host in ("", agent.host)]
