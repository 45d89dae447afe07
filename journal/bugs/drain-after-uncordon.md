# `host drain` reported an uncordoned host as "empty and cordoned"

**Found by** a model-run test, `public/05`.

**How it showed.** After `host uncordon`, the drain went on and succeeded, and a new guest started on the host.

**Cause.** A command looked for a later opposite one only when it arrived, and could then wait or run for hours.

**Fix.** The queue notes the journal's sequence with each command. A drain checks for a later uncordon before it begins, before each migration and at its end, where it also reads the cordon. If its
own cordon has arrived after that uncordon, it removes it. A queued update, switch or reboot had the same flaw, and is refused after a later `host defer` or `host remove` of its node.

**Left.** A drain notices the uncordon only when one of its migrations ends or starts. A job that has begun to change its node finishes.

**Tests.** `tests/orchestrator/test_queued_commands.py`.
