"""The scheduler of release 6."""

from hitless.protocol.supervised import run_service
from hitless_cloud.services.scheduler import Scheduler

if __name__ == "__main__":
    run_service(lambda context: Scheduler(context, format_version=6))
