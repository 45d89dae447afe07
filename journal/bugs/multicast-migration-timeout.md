# A multicast migration test once missed the limit of 350 ms

**Found by** a run of `test_each_receiver_of_a_multicast_or_broadcast_keeps_one_copy` beside several labs.

**Cause.** Reading a membership and joining a group each take the kernel's one RTNL, inside the pause. Every test that creates or deletes an interface holds it. In 945 samples beside other labs:

| Step | Median | Maximum |
|---|---|---|
| Reading one socket's memberships | 0.35 ms | 233 ms |
| Joining a group | 0.06 ms | 140 ms |
| Attaching and detaching the temporary filter, the earlier guess | 0.13 ms | 18 ms |
| 50 other socket options | 0.06 ms | 2 ms |

The process's wait channel was `do_ip_getsockopt` or `do_ip_setsockopt` in 180 of 1,500 samples. The test has three such sockets. The one failure itself was not traced.

**Change.** The two tests that move memberships between hypervisors now run with the timed labs, one or two at a time. Their limit is the same. The product is unchanged: the kernel has no way around
that lock, and the abort is safe.
