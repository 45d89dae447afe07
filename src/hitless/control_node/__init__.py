"""What a control node installs beside etcd, Patroni and HAProxy. The lab uses the same files."""

from pathlib import Path

START_ETCD_SCRIPT = Path(__file__).with_name("start_etcd.sh")
START_PATRONI_SCRIPT = Path(__file__).with_name("start_patroni.sh")
MONOTONIC_TIME_SOURCE = Path(__file__).with_name("monotonic_time.c")
