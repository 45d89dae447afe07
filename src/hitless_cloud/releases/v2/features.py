"""The API operations that release 2 adds."""

from hitless.protocol.configuration import Strict
from hitless_cloud.services.api.operation import ApiOperation, Call, Gate
from hitless_cloud.services.api.resources import Text
from hitless_cloud.services.api.servers import LIVE_SERVERS, read_server_column, write_server_column

# Needs label_key in every row, and stores nothing.
_SUMMARY_GATE = Gate("label_summary", 2, "activation")
# A rollback drops the column, and would lose acknowledged descriptions with it.
_DESCRIPTION_GATE = Gate("server_description", 2, "contract")
_PATH = "/v1/servers/{id}/description"

_SUMMARY_SQL = f"""
SELECT json_build_object('keys', coalesce(json_object_agg(label_key, count), '{{}}')) FROM (
    SELECT label_key, count(*) FROM servers WHERE {LIVE_SERVERS} AND label_key <> '' GROUP BY 1
) counts"""


class LabelSummary(Strict, frozen=True):
    keys: dict[str, int]


class Description(Strict, frozen=True):
    description: Text


async def summarize_labels(call: Call) -> str:
    """Count the servers with each label key."""
    return await call.read(_SUMMARY_SQL)


async def get_description(call: Call) -> str:
    """Get a server's description."""
    return await read_server_column(call, "description")


async def replace_description(call: Call) -> str:
    """Replace a server's description."""
    return await write_server_column(call, "description")


FEATURES = [
    ApiOperation("GET", "/v1/labels", summarize_labels, LabelSummary, gate=_SUMMARY_GATE),
    ApiOperation("GET", _PATH, get_description, Description, gate=_DESCRIPTION_GATE),
    ApiOperation(
        "PUT", _PATH, replace_description, Description, 200, Description, gate=_DESCRIPTION_GATE
    ),
]
