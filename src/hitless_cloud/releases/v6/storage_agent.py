"""The storage agent of release 6."""

from hitless.protocol.supervised import run_service
from hitless_cloud.releases.v6.attachments import STATE_CODEC
from hitless_cloud.releases.v6.messages import CODEC
from hitless_cloud.services.storage.agent import StorageAgent

if __name__ == "__main__":
    run_service(lambda context: StorageAgent(context, CODEC, STATE_CODEC))
