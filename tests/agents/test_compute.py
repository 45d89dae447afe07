"""The compute agent with a real storage agent, and scripted network agent and hypervisor."""

import asyncio
import shutil
import socket
from unittest import mock

import msgspec
import pytest

from hitless.rpc.peer import RemoteError
from hitless_cloud.services.checks import GUESTS_QUERY
from hitless_cloud.services.compute import agent as compute_agent
from hitless_cloud.services.compute import guest as guest_controller
from hitless_cloud.services.compute.agent import ComputeAgent
from hitless_cloud.services.hypervisor import messages as hypervisor
from hitless_cloud.services.local import serve_locally
from hitless_cloud.services.messages import (
    ABORTED_CODE,
    COMPLETED_CODE,
    REVISION_STEP,
    Acknowledgement,
    GuestEvent,
    GuestReport,
    GuestSpec,
    HostState,
    MigrationReport,
    MigrationSpec,
    UnlistedCopy,
    UnlistedGuest,
    VolumeSpec,
    VolumeUsage,
)
from hitless_cloud.services.network import messages as network
from tests.agents.support import (
    Conductor,
    NodeFiles,
    assert_no_problems,
    connect_agent,
    import_release,
    query_problems,
    start_agent,
    start_storage_agent,
)
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.waiting import wait_until


class Host:
    def __init__(self, directory, nbd_address):
        self.files, self.nbd_address = NodeFiles(directory, "host", "host"), nbd_address
        self.conductor = Conductor()
        self.conductor.state = HostState(0, ())
        self.guests, self.connected_guest_ids, self.requests = {}, set(), []
        self.migrations = []  # Of each AdvanceMigration.
        self.discovery_complete = True
        self.refusal = self.start_error = None
        self.launching_guests = {}  # Listed once a later request for a guest has waited for them.

    async def start(self, release=1):
        self.storage = await start_storage_agent(self.files, release)
        hypervisor_handlers = dict.fromkeys(hypervisor.HYPERVISOR_REQUESTS, self._answer)
        network_handlers = dict.fromkeys(network.NETWORK_REQUESTS, self._answer)
        stand_in = self._create_agent("stand_in", release)
        self.listeners = [
            await serve_locally(stand_in, {}, hypervisor.SOCKET_NAME, hypervisor_handlers),
            await serve_locally(stand_in, {}, network.SOCKET_NAME, network_handlers),
        ]
        await self.start_compute_agent(release, cap=release)

    def _create_agent(self, component, release):
        context = self.files.create_context(component, release)
        return ComputeAgent(context, import_release(release, "messages").CODEC)

    async def start_compute_agent(self, release, cap=None):
        self.compute = self._create_agent("compute_agent", release)
        await connect_agent(self.compute, self.conductor, cap).prepare()
        await start_agent(self.compute)

    async def _answer(self, peer, request):
        match request:
            case hypervisor.WatchGuests(revision):
                await wait_until(
                    lambda: self.discovery_complete and revision != self._hash_guests()
                )
                return hypervisor.GuestList(self._hash_guests(), tuple(self.guests.values()))
            case network.ListPorts():
                return network.PortList(tuple(self.connected_guest_ids))
            case network.ConnectPort(guest_id):
                self.connected_guest_ids.add(guest_id)
            case hypervisor.StartGuest(guest) if guest.state != "starting":
                self.guests |= self.launching_guests
                if guest.guest_id not in self.guests:
                    raise RemoteError("unknown_guest", guest.guest_id)
            case hypervisor.StartGuest() if self.start_error:
                raise self.start_error
            case hypervisor.StartGuest(guest):
                self.guests[guest.guest_id] = GuestReport(guest.guest_id, "running")
            case hypervisor.DeleteGuest(guest_id):
                self.guests.pop(guest_id, None)
            case hypervisor.AdvanceMigration() if self.refusal:
                raise self.refusal
            case hypervisor.AdvanceMigration(guest):
                self.migrations.append(guest.migration)
        self.requests.append(type(request).__name__)
        return Acknowledgement()

    def _hash_guests(self):
        return abs(hash(tuple(self.guests.values())))

    def build_guest(self, state, phase=None, *, incoming=False, guest_id="guest"):
        ends = ("other", "host") if incoming else ("host", "other")
        migration = MigrationSpec("m", phase, *ends, "127.0.0.1:1", 100) if phase else None
        volume = VolumeSpec(f"{guest_id}-volume", 1, self.nbd_address, guest_id)
        return GuestSpec(guest_id, 8, "10.128.0.2", volume, "", state, migration)

    def set_desired(self, *arguments, **keywords):
        self.conductor.update_state(guests=(self.build_guest(*arguments, **keywords),))

    def list_reports(self):
        return [
            report
            for request in self.conductor.reports
            for report in (
                *(*request.guests, *request.events, *request.unlisted_guests),
                *filter(None, (request.volume_usage, request.unlisted_copy)),
            )
        ]

    def list_modes(self):
        return [attachment.mode for attachment in self.storage._attachments.values()]

    async def wait_for_report(self, state, status=None):
        """Periodic reports of what is unlisted may follow it."""

        def is_reported_last():
            reports = [r for r in self.list_reports() if isinstance(r, GuestReport | GuestEvent)]
            return reports[-1:] == [build_report(state, status)]

        await wait_until(is_reported_last)

    async def create_guest(self):
        self.set_desired("starting")
        await self.wait_for_report("running")
        self.set_desired("running")
        await wait_until(lambda: self.compute._revision == self.conductor.state.revision)


def build_report(state, status=None):
    return GuestReport("guest", state, migration=MigrationReport("m", status) if status else None)


@pytest.fixture
async def host(request, tmp_path, nbd_address):
    created = Host(tmp_path, nbd_address)
    await created.start(getattr(request, "param", 1))
    yield created
    await created.compute.stop()
    await created.storage.stop()
    for listener in created.listeners:
        listener.close()


async def test_unlisted_guest_is_reported_with_its_spec_after_a_restart(host):
    await host.create_guest()
    await host.compute.stop()
    host.conductor.update_state(guests=())

    await host.start_compute_agent(1)

    expected = UnlistedGuest("guest", host.build_guest("starting"))
    await wait_until(lambda: host.list_reports()[-1] == expected)


async def test_volumes_of_unlisted_guests_are_reported_after_lost_commits(host):
    def list_usages():
        return [report for report in host.list_reports() if isinstance(report, VolumeUsage)]

    await host.create_guest()
    assert list_usages() == []

    host.conductor.state = msgspec.structs.replace(host.conductor.state, revision=REVISION_STEP)
    host.conductor.update_state(guests=())
    await wait_until(lambda: VolumeUsage(REVISION_STEP + 1, ("guest-volume",)) in list_usages())
    host.set_desired("running")

    await wait_until(lambda: VolumeUsage(REVISION_STEP + 2, ()) in list_usages())


# The recoveries of one backup that is restored twice are only seconds apart.
@pytest.mark.parametrize(
    ("revision", "expected"),
    [(REVISION_STEP, GuestEvent("guest", "ended")), (10**7, GuestReport("guest", "exited"))],
)
async def test_reports_are_repeated_after_the_database_has_lost_commits(host, revision, expected):
    await host.create_guest()
    host.guests["guest"] = GuestReport("guest", "exited")
    await host.wait_for_report("exited")
    host.conductor.reports.clear()

    host.conductor.state = msgspec.structs.replace(host.conductor.state, revision=revision)
    host.set_desired("running")

    await wait_until(lambda: expected in host.list_reports())


async def test_create_delete_and_erase(host):
    await host.create_guest()
    assert (host.requests, host.list_modes()) == (["StartGuest", "ConnectPort"], ["writer"])
    await assert_no_problems(host.compute, GUESTS_QUERY)
    host.set_desired("deleted")
    await host.wait_for_report("deleted")
    assert (host.guests, host.list_modes()) == ({}, [])
    host.conductor.update_state(guests=(), erased_volumes=(host.build_guest("deleted").volume,))
    await wait_until(lambda: host.conductor.reports[-1].erased_volume_ids == ("guest-volume",))


async def test_unusable_volume_blocks_only_its_own_guest(host):
    blocked = host.build_guest("starting", guest_id="blocked")
    volume = msgspec.structs.replace(blocked.volume, size_gb=1000)
    blocked = msgspec.structs.replace(blocked, volume=volume)
    host.conductor.update_state(guests=(blocked, host.build_guest("starting")))
    await host.wait_for_report("running")
    assert list(host.guests) == ["guest"]


@pytest.mark.parametrize("is_launched_late", [False, True])
async def test_guest_that_does_not_start_is_given_back(host, monkeypatch, is_launched_late):
    monkeypatch.setattr(guest_controller, "START_TIMEOUT_S", 0)
    host.start_error = RemoteError("internal", "no space left on device")
    host.set_desired("starting")
    await wait_until(lambda: host.list_reports() == [GuestEvent("guest", "start_failed")])
    host.launching_guests = {"guest": build_report("running")} if is_launched_late else {}

    host.set_desired("running")

    expected = build_report("running") if is_launched_late else GuestEvent("guest", "not_started")
    await wait_until(lambda: host.list_reports()[1:] == [expected])


async def test_successor_waits_for_a_start_that_its_predecessor_requested(host):
    host.launching_guests = {"guest": build_report("running")}

    host.set_desired("running")

    assert (await wait_until(host.list_reports))[0] == build_report("running")
    await wait_until(lambda: host.connected_guest_ids == {"guest"})


async def test_return_of_a_guest_is_repeated_while_it_is_listed(host, monkeypatch):
    monkeypatch.setattr(guest_controller, "START_TIMEOUT_S", 0)
    monkeypatch.setattr(compute_agent, "_RETURN_INTERVAL_S", 0.01)
    host.start_error = RemoteError("internal", "no space left on device")
    host.set_desired("starting")
    await wait_until(host.list_reports)

    host.set_desired("running")

    await wait_until(lambda: host.list_reports().count(GuestEvent("guest", "not_started")) > 1)


async def test_no_further_attempt_delays_the_return_of_a_guest(host, monkeypatch):
    monkeypatch.setattr(guest_controller, "START_TIMEOUT_S", 0)
    monkeypatch.setattr(guest_controller, "_RETURN_TIMEOUT_S", 3600)
    host.start_error = RemoteError("internal", "no space left on device")
    host.set_desired("starting")
    await wait_until(host.list_reports)
    host.start_error = None

    await asyncio.sleep(1.2)  # Above the longest delay between attempts.

    assert host.guests == {}


async def test_source_admits_unknown_peers_before_it_copies(host, monkeypatch):
    monkeypatch.setattr(guest_controller, "admit_unknown_peers", host.requests.append)
    await host.create_guest()

    host.set_desired("running", "copying")

    await wait_until(lambda: host.requests[2:] == ["10.128.0.2", "AdvanceMigration"])


@pytest.mark.parametrize("host", [5], indirect=True)
async def test_copy_ahead_is_released_when_the_state_no_longer_names_it(host, monkeypatch):
    monkeypatch.setattr(guest_controller, "admit_unknown_peers", host.requests.append)
    await host.create_guest()
    guests = (host.build_guest("running", "copying"),)
    host.conductor.update_state(guests=guests, ahead_migration_ids=("m",))
    await wait_until(lambda: host.requests[2:] == ["CopyAhead"])

    host.conductor.update_state(ahead_migration_ids=())

    await wait_until(lambda: host.requests[3:] == ["10.128.0.2", "AdvanceMigration"])


async def test_absence_deletes_nothing(host):
    await host.create_guest()
    host.conductor.update_state(guests=())
    await host.compute.stop()
    await host.start_compute_agent(2)
    await asyncio.sleep(0.3)
    assert (list(host.guests), host.list_modes()) == (["guest"], ["writer"])


async def test_lost_guest_is_reported_and_not_launched_again(host):
    host.set_desired("running")
    await wait_until(lambda: host.list_reports() == [GuestEvent("guest", "absent")])
    assert host.requests == []
    assert "guest guest is absent in the hypervisor" in await query_problems(
        host.compute, GUESTS_QUERY
    )


async def test_old_storage_state_is_resynchronized(host, tmp_path):
    state_directory = host.files.directory / "storage_agent"
    host.set_desired("starting", guest_id="gone")
    await wait_until(host.list_reports)
    shutil.copytree(state_directory, tmp_path / "backup")
    host.set_desired("deleted", guest_id="gone")
    await wait_until(lambda: not host.list_modes())
    await host.create_guest()

    await host.storage.stop()
    shutil.copytree(tmp_path / "backup", state_directory, dirs_exist_ok=True)
    host.storage = await start_storage_agent(host.files, 1)
    await wait_until(lambda: list(host.storage._attachments) == ["guest-volume"])
    assert host.requests.count("DeleteGuest") == 1


async def test_destination_restarted_after_cutover_adopts_the_guest(host):
    """kubevirt/kubevirt#18763: discovery is delayed, so the new agent knows of no guest."""
    host.guests["guest"] = build_report("incoming", "listening")
    host.set_desired("running", "preparing", incoming=True)
    await host.wait_for_report("incoming", "listening")
    assert (host.list_modes(), host.connected_guest_ids) == (["standby"], {"guest"})

    await host.compute.stop()
    host.conductor.reports.clear()
    host.guests["guest"], host.discovery_complete = build_report("running", "finished"), False
    host.set_desired("running")
    await host.start_compute_agent(1)
    await asyncio.sleep(0.3)
    assert (host.list_reports(), host.list_modes()) == ([], ["standby"])
    host.discovery_complete = True
    await host.wait_for_report("running")
    await wait_until(lambda: host.list_modes() == ["writer"])
    assert set(host.requests) == {"AdvanceMigration", "ConnectPort"}


async def test_source_detaches_only_after_the_hypervisor_has_finished(host):
    await host.create_guest()
    host.set_desired("running", "copying")
    await wait_until(lambda: host.migrations)
    host.guests["guest"] = build_report("departed", "switched")
    await host.wait_for_report("departed", "switched")
    host.set_desired("running", "completed")
    await wait_until(lambda: host.list_modes() == ["standby"])
    await asyncio.sleep(0.3)
    assert host.list_modes() == ["standby"]
    del host.guests["guest"]
    await host.wait_for_report("departed", "finished")
    assert host.list_modes() == []


async def test_destination_that_cannot_prepare_aborts_and_cleans_up(host):
    host.refusal = RemoteError("launch_failed", "out of memory")
    host.set_desired("running", "preparing", incoming=True)
    (report,) = await wait_until(host.list_reports)
    assert (report.migration.status, report.migration.detail) == ("aborted", "out of memory")
    host.refusal = None
    host.set_desired("running", "aborted", incoming=True)
    await host.wait_for_report("departed", "finished")
    assert host.list_modes() == []


async def test_destination_that_runs_the_guest_contradicts_an_abort(host):
    host.guests["guest"] = build_report("running")
    host.set_desired("running", "aborted", incoming=True)
    await host.wait_for_report("running", "switched")


async def test_destination_that_cannot_reach_the_storage_aborts(host, monkeypatch):
    monkeypatch.setattr(guest_controller, "PREPARATION_TIMEOUT_S", 0.1)
    with socket.socket() as not_listening:
        not_listening.bind(("127.0.0.1", 0))
        host.nbd_address = f"127.0.0.1:{not_listening.getsockname()[1]}"
        host.set_desired("running", "preparing", incoming=True)
        (report,) = await wait_until(host.list_reports)
    assert report.migration.status == "aborted"
    assert host.nbd_address in report.migration.detail
    assert host.requests == []


async def test_unlisted_copy_is_discarded_once_the_conductor_calls_it_aborted(host, monkeypatch):
    monkeypatch.setattr(compute_agent, "_UNLISTED_COPY_INTERVAL_S", 0.01)
    host.guests["guest"] = build_report("incoming", "listening")
    host.set_desired("running", "preparing", incoming=True)
    await host.wait_for_report("incoming", "listening")
    await host.compute.stop()
    host.conductor.update_state(guests=())
    await host.start_compute_agent(1)
    await wait_until(lambda: host.list_reports().count(UnlistedCopy("guest", "m")) > 1)
    assert (list(host.guests), host.list_modes()) == (["guest"], ["standby"])

    answer_unlisted_copies(host, ABORTED_CODE)

    await wait_until(lambda: not host.guests and not host.list_modes())


def answer_unlisted_copies(host, code):
    async def answer_request(request):
        if getattr(request, "unlisted_copy", None):
            raise RemoteError(code, "m")
        return await host.conductor.answer(request)

    host.compute.link.call = answer_request


async def test_source_deletes_a_guest_whose_migration_completed_without_it(host, monkeypatch):
    monkeypatch.setattr(compute_agent, "_UNLISTED_COPY_INTERVAL_S", 0.01)
    answer_unlisted_copies(host, COMPLETED_CODE)

    await unlist_departed_guest(host)

    await wait_until(lambda: not host.guests)


@pytest.mark.parametrize(
    ("state", "code", "expected"),
    [
        ("incoming", COMPLETED_CODE, ("completed", False)),
        ("running", ABORTED_CODE, ("aborted", True)),
    ],
)
async def test_guests_host_learns_the_phase_that_it_missed(
    host, monkeypatch, state, code, expected
):
    monkeypatch.setattr(compute_agent, "_UNLISTED_COPY_INTERVAL_S", 0.01)
    await host.create_guest()
    answer_unlisted_copies(host, code)

    host.guests["guest"] = build_report(state, "listening")

    migration = (await wait_until(lambda: host.migrations))[0]
    assert (migration.phase, migration.source == "host") == expected
    assert (migration.migration_id, bool(migration.source)) == ("m", True)


async def test_destination_confirms_an_abort_only_without_its_copy(host, monkeypatch):
    monkeypatch.setattr(guest_controller, "SOURCE_ANSWER_TIMEOUT_S", 0.01)
    host.guests["guest"] = build_report("incoming", "listening")
    host.set_desired("running", "aborting", incoming=True)
    await wait_until(lambda: any(not migration.source for migration in host.migrations))
    await host.wait_for_report("incoming", "listening")  # As for a copy with its checkpoint.
    assert {report.migration.status for report in host.list_reports()} == {"listening"}

    del host.guests["guest"]

    expected = GuestReport(
        "guest", "departed", migration=MigrationReport("m", "aborted", 0, "cancelled")
    )
    await wait_until(lambda: host.list_reports()[-1] == expected)


async def test_departure_without_a_migration_is_reported_repeatedly(host, monkeypatch):
    monkeypatch.setattr(compute_agent, "_RETURN_INTERVAL_S", 0.01)
    await host.create_guest()

    host.guests["guest"] = build_report("departed", "switched")

    await wait_until(lambda: host.list_reports().count(build_report("departed")) > 1)


async def test_hypervisor_is_asked_to_refuse_an_unlisted_copy(host, monkeypatch):
    monkeypatch.setattr(compute_agent, "_UNLISTED_COPY_INTERVAL_S", 0.01)
    await host.compute.stop()
    host.guests["guest"] = build_report("incoming", "listening")

    await host.start_compute_agent(1)

    await wait_until(lambda: host.requests)
    assert set(host.requests) == {"AdvanceMigration"}


async def test_destination_that_already_runs_the_guest_ends_the_migration_as_switched(host):
    host.guests["guest"] = build_report("running")

    host.set_desired("running", "preparing", incoming=True)
    await wait_until(
        lambda: any(
            item.migration.status == "aborted"
            for item in host.list_reports()
            if isinstance(item, GuestReport) and item.migration
        )
    )
    host.set_desired("running", "aborted", incoming=True)

    await host.wait_for_report("running", "switched")


async def test_unlisted_guest_of_an_unfinished_migration_is_reported_without_backoff(
    host, monkeypatch
):
    monkeypatch.setattr(compute_agent, "_MIN_UNLISTED_DELAY_S", 0.01)
    monkeypatch.setattr(compute_agent, "_MAX_ARRIVAL_DELAY_S", 0.01)
    monkeypatch.setattr(compute_agent, "Backoff", lambda *_: mock.Mock(take_delay_s=lambda: 3600))

    host.guests["guest"] = build_report("running", "switched")

    await wait_until(lambda: len(host.list_reports()) > 5)


async def unlist_departed_guest(host):
    """As after the destination of a lost migration has adopted the guest."""
    await host.create_guest()
    host.guests["guest"] = build_report("departed", "switched")
    await host.wait_for_report("departed")
    host.conductor.update_state(guests=())
    await wait_until(lambda: not host.list_modes())


async def test_unlisted_departed_guest_releases_its_volume(host):
    await unlist_departed_guest(host)

    host.set_desired("starting")

    await wait_until(lambda: host.list_modes() == ["writer"])


@mark_known_issue("lost-migration-in-progress")
async def test_unlisted_departed_guest_is_deleted(host, monkeypatch):
    monkeypatch.setattr(compute_agent, "_UNLISTED_COPY_INTERVAL_S", 0.01)
    await unlist_departed_guest(host)

    await asyncio.sleep(0.5)

    with expect_known_issue():
        assert not host.guests


async def test_hypervisor_is_asked_to_refuse_the_copy_of_a_guest_that_is_listed_as_running(
    host, monkeypatch
):
    monkeypatch.setattr(compute_agent, "_UNLISTED_COPY_INTERVAL_S", 0.01)
    await host.compute.stop()
    host.guests["guest"] = build_report("incoming", "listening")
    host.set_desired("running")

    await host.start_compute_agent(1)

    await wait_until(lambda: "AdvanceMigration" in host.requests)
