"""The routes that list, upload and remove bundles."""

import asyncio

from hitless.orchestrator.model.errors import RefusedError
from hitless.orchestrator.model.records import ManualCommand
from hitless.orchestrator.model.status import ReleaseStatus
from hitless.protocol.bundle import Bundle, BundleError
from hitless.server.api.messages import RemoveUploadReply
from hitless.server.api.routing import Call, Endpoint
from hitless.server.storage.bundles import describe_bundle, describe_bundles


async def list_releases(call: Call) -> list[ReleaseStatus]:
    """This server's bundle files, and the bundles in the journal's database."""
    files, store = call.leadership.bundles.load_bundles(), call.leadership.bundle_store
    return describe_bundles(files, store.bundles.values(), store.uploads.bundles.values())


async def upload_release(call: Call) -> ReleaseStatus:
    """Verify a bundle, and commit it to the journal's database, where every server finds it."""
    uploads, replace = call.leadership.bundle_store.uploads, call.get_flag("replace")
    try:
        bundle = await asyncio.to_thread(uploads.open_bundle, call.body)
    except BundleError as error:
        raise RefusedError(str(error)) from None
    _check_conflicts(call, bundle)
    await uploads.save_bundle(bundle, call.term.epoch, replace=replace)
    record = ManualCommand("release upload", bundle.manifest.release, bundle.digest)
    await call.term.orchestrator.environment.recorder.record(record, call.actor)
    return describe_bundle(bundle, is_uploaded=True)


async def remove_release(call: Call) -> RemoveUploadReply:
    """Delete an upload. An upgrade has its own copy of the bundles that it needs."""
    release, uploads = call.get_path_parameter("release"), call.leadership.bundle_store.uploads
    record = ManualCommand("release remove", release)
    await call.term.orchestrator.environment.recorder.record(record, call.actor)
    return RemoveUploadReply(await uploads.remove_bundle(release, call.term.epoch))


def _check_conflicts(call: Call, bundle: Bundle) -> None:
    release = bundle.manifest.release
    in_use = call.term.orchestrator.get_bundle_in_use(release)
    if in_use and in_use.digest != bundle.digest:
        raise RefusedError(
            f"release {release} is in use with digest {in_use.digest[:12]};"
            f" give the bundle with digest {bundle.digest[:12]} another release name"
        )
    for path, item in call.leadership.bundles.load_bundles().items():
        is_same_release = isinstance(item, Bundle) and item.manifest.release == release
        if is_same_release and item != bundle:
            raise RefusedError(
                f"{path} on {call.leadership.config.name} is another bundle of release {release};"
                " delete that file on every server"
            )


ENDPOINTS = (
    Endpoint("GET", "/v1/releases", "viewer", list_releases, list[ReleaseStatus]),
    Endpoint("POST", "/v1/uploads", "operator", upload_release, ReleaseStatus, bytes),
    Endpoint("DELETE", "/v1/uploads/{release}", "operator", remove_release, RemoveUploadReply),
)
