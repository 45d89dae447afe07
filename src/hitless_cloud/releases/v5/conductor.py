"""The conductor of release 5."""

from hitless.protocol.supervised import run_service
from hitless_cloud.compat.heartbeat_session import HeartbeatSession
from hitless_cloud.releases.v5.messages import CODEC
from hitless_cloud.services.conductor.service import Conductor

if __name__ == "__main__":
    run_service(lambda context: Conductor(context, CODEC, HeartbeatSession))
