"""The API operations that release 3 adds."""

from typing import Annotated

from msgspec import Meta

from hitless.protocol.configuration import Strict
from hitless_cloud.releases.v2 import features as previous
from hitless_cloud.services.api.operation import ApiOperation, Call, Gate
from hitless_cloud.services.api.resources import Text
from hitless_cloud.services.api.servers import LIVE_SERVERS, read_server_column, write_server_column

# Needs priority_number in every row, and stores nothing.
_SUMMARY_GATE = Gate("priority_summary", 3, "activation")
# A rollback drops the column, and would lose acknowledged tags with it.
_TAGS_GATE = Gate("server_tags", 3, "contract")
_PATH = "/v1/servers/{id}/tags"

_SUMMARY_SQL = f"""
SELECT json_build_object('min', min(priority_number), 'max', max(priority_number))
FROM servers WHERE {LIVE_SERVERS}"""


class PrioritySummary(Strict, frozen=True):
    min: int | None
    max: int | None


class Tags(Strict, frozen=True):
    tags: Annotated[list[Text], Meta(max_length=50)]


async def summarize_priorities(call: Call) -> str:
    """Get the range of the servers' priorities."""
    return await call.read(_SUMMARY_SQL)


async def get_tags(call: Call) -> str:
    """Get a server's tags."""
    return await read_server_column(call, "tags")


async def replace_tags(call: Call) -> str:
    """Replace a server's tags."""
    return await write_server_column(call, "tags")


FEATURES = [
    *previous.FEATURES,
    ApiOperation(
        "GET", "/v1/priorities", summarize_priorities, PrioritySummary, gate=_SUMMARY_GATE
    ),
    ApiOperation("GET", _PATH, get_tags, Tags, gate=_TAGS_GATE),
    ApiOperation("PUT", _PATH, replace_tags, Tags, 200, Tags, gate=_TAGS_GATE),
]
