"""The conductor of release 6."""

from hitless.protocol.supervised import run_service
from hitless_cloud.compat.heartbeat_session import HeartbeatSession
from hitless_cloud.releases.v6.messages import CODEC
from hitless_cloud.services.conductor.service import Conductor

if __name__ == "__main__":
    run_service(lambda context: Conductor(context, CODEC, HeartbeatSession))
