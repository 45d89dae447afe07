"""The scheduler of release 4."""

from hitless.cloud.scheduler import Scheduler
from hitless.protocol.supervised import run_service

if __name__ == "__main__":
    run_service(lambda context: Scheduler(context, format_version=4))
