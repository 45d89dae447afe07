"""Fetches routes in pages, so that neither end's event loop stalls on those of a large cloud."""

from msgspec.structs import replace

from hitless_cloud.compat.link import ConductorLink
from hitless_cloud.services.messages import RouteState, WatchRoutes


async def fetch_routes(link: ConductorLink, after_revision: int) -> RouteState:
    """Return the routes that changed after `after_revision`, with the first page's revision.

    A later page may have newer routes, which the next call returns again.
    """
    state = page = await link.call(WatchRoutes(after_revision, accepts_pages=True))
    routes = list(state.routes)
    while page.has_more:
        request = WatchRoutes(after_revision, accepts_pages=True, after_address=routes[-1].address)
        page = await link.call(request)
        routes += page.routes
    return replace(state, routes=tuple(routes), has_more=False)
