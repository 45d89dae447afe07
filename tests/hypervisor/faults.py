"""Makes a hypervisor signal itself at a chosen point."""

_PROGRAM = """
import os, runpy, signal
import hitless_cloud.services.hypervisor.{module} as module
original = module.{owner}.{method}
def send_signal_once(*arguments, **keywords):
    if os.path.exists("{trigger}"):
        if not {is_repeated}:
            os.unlink("{trigger}")
        os.kill(os.getpid(), signal.{signal_name})
    return original(*arguments, **keywords)
module.{owner}.{method} = send_signal_once
runpy.run_module("hitless_cloud.releases.v{release}.hypervisor", run_name="__main__")
"""
_PACKET_PROGRAM = """
import os, runpy, signal
from hitless_cloud.linux import libc
from hitless_cloud.services.hypervisor.relay import PacketPath
PacketPath.release = lambda self: self.divert(self.inject)
def wrap(original, get_packet):
    def call(descriptor, content, *arguments):
        result = original(descriptor, content, *arguments)
        if {marker!r} in bytes(get_packet(content, result)):
            with open("{counter}", "ab") as file:
                file.write(b"+")
            if os.path.getsize("{counter}") == {call_count}:
                os.kill(os.getpid(), signal.SIGKILL)
        return result
    return call
os.readv = wrap(os.readv, lambda buffers, size: buffers[0][:size])
os.write = wrap(os.write, lambda content, _: content)
libc.send_message = wrap(libc.send_message, lambda content, _: content)
runpy.run_module("hitless_cloud.releases.v{release}.hypervisor", run_name="__main__")
"""
ECHO_CALLS = ("inbound read", "inbound write", "outbound read", "outbound write")


def inject_kill_after_call(host, release, marker, call):
    """Make `release` relay, and kill itself once after `call` for an echo with `marker`."""
    counter = host.directory / f"calls-{marker.hex()}"
    call_count = ECHO_CALLS.index(call) + 1
    program = _PACKET_PROGRAM.format(
        marker=marker, counter=counter, call_count=call_count, release=release
    )
    host.replace_program(release, program)


def inject_signal(host, release, target, signal_name, *, is_repeated=False):
    """Return a path. Once it exists, `release` signals itself on entering the method `target`."""
    trigger = host.directory / "trigger"
    module, owner, method = target.rsplit(".", 2)
    location = {"module": module, "owner": owner, "method": method, "release": release}
    program = _PROGRAM.format(
        **location, trigger=trigger, signal_name=signal_name, is_repeated=is_repeated
    )
    host.replace_program(release, program)
    return trigger
