"""The storage agent of release 4."""

from hitless.cloud.storage.agent import StorageAgent
from hitless.protocol.supervised import run_service
from hitless.releases.v4.attachments import STATE_CODEC
from hitless.releases.v4.messages import CODEC

if __name__ == "__main__":
    run_service(lambda context: StorageAgent(context, CODEC, STATE_CODEC))
