"""Small scenarios for the simulator."""

from hitless.orchestrator.model import records
from hitless_lab.layout import expand_scenario
from hitless_lab.scenario import convert_scenario
from hitless_lab.simulator.loop import run_virtual
from hitless_lab.simulator.run import Simulation


def build_scenario(host_count=6, memory_mib=1024, **tables):
    """Every host reboots. Each keyword is a top-level key, or is merged into that table."""
    document = {
        "warmup_s": 1,
        "deadline_s": 3600,
        "fleet": {
            "control_node_count": 1,
            "network_node_count": 1,
            "host_count": host_count,
            "host_classes": [{"count": host_count, "memory_mib": memory_mib}],
            "reboot_required_ranges": [[0, host_count - 1]],
            "reboot_duration_s": 10,
        },
        "guests": {"sizes": [{"memory_mib": memory_mib // 8, "count": 4 * host_count}]},
        "migration": {"host_mib_per_s": 100},
    }
    for key, value in tables.items():
        document[key] = document.get(key, {}) | value if isinstance(value, dict) else value
    return convert_scenario(document)


def run_simulation(scenario, on_record=None, **options):
    """Return the simulation and its report. `on_record` receives it and each journal record."""

    async def simulate():
        simulation = Simulation(scenario, expand_scenario(scenario), **options)

        def handle_event(event):
            if on_record and isinstance(event, records.Entry):
                on_record(simulation, event.record)

        simulation.world.event_listeners.append(handle_event)
        return simulation, await simulation.run()

    return run_virtual(simulate())


def run_passing_simulation(scenario, on_record=None):
    simulation, report = run_simulation(scenario, on_record)
    assert report.result == "pass", (report.violations, report.invalid_reasons)
    return simulation, report


def list_entries(simulation, record_type):
    return [entry for entry in simulation.world.journal if isinstance(entry.record, record_type)]


def list_records(simulation, record_type):
    return [entry.record for entry in list_entries(simulation, record_type)]
