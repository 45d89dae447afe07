"""The storage agent of release 1."""

from hitless.cloud.storage.agent import StorageAgent
from hitless.protocol.supervised import run_service
from hitless.releases.v1.attachments import STATE_CODEC
from hitless.releases.v1.messages import CODEC

if __name__ == "__main__":
    run_service(lambda context: StorageAgent(context, CODEC, STATE_CODEC))
