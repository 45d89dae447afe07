"""The storage agent of release 2."""

from hitless.cloud.storage.agent import StorageAgent
from hitless.protocol.supervised import run_service
from hitless.releases.v2.attachments import STATE_CODEC
from hitless.releases.v2.messages import CODEC

if __name__ == "__main__":
    run_service(lambda context: StorageAgent(context, CODEC, STATE_CODEC))
