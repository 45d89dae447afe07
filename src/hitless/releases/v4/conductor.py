"""The conductor of release 4."""

from hitless.cloud.conductor.service import Conductor
from hitless.protocol.supervised import run_service
from hitless.releases.v4.messages import CODEC

if __name__ == "__main__":
    run_service(lambda context: Conductor(context, CODEC))
