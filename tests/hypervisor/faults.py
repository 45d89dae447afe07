"""Makes a hypervisor signal itself at a chosen point."""

_PROGRAM = """
import os, runpy, signal
import hitless.cloud.hypervisor.{module} as module
original = module.{owner}.{method}
def send_signal_once(*arguments, **keywords):
    if os.path.exists("{trigger}"):
        os.unlink("{trigger}")
        # The forwarder's thread may be between a read and a write, which loses that packet.
        if {stop_forwarder}:
            arguments[0].forwarder.stop()
        os.kill(os.getpid(), signal.{signal_name})
    return original(*arguments, **keywords)
module.{owner}.{method} = send_signal_once
runpy.run_module("hitless.releases.v{release}.hypervisor", run_name="__main__")
"""


def inject_signal(host, release, target, signal_name, *, stop_forwarder=False):
    """Return a path. Once it exists, `release` signals itself on entering the method `target`."""
    trigger = host.directory / "trigger"
    module, owner, method = target.rsplit(".", 2)
    location = {"module": module, "owner": owner, "method": method, "release": release}
    program = _PROGRAM.format(
        **location, trigger=trigger, signal_name=signal_name, stop_forwarder=stop_forwarder
    )
    host.replace_program(release, program)
    return trigger
