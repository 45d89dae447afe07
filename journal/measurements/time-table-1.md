# Where the time goes at Morrow's size, before the redesigns

## The question

On separate machines, with probes that no longer overload one link: how far are the handoff and the drain of 400
hosts from their limits, where do the machines and the maintenance slots spend their time, and which timing findings
remain that the control probe does not share? One machine cannot answer it. The drain's guests need 150 GiB, and 400
hosts on 32 cores wait for each other's CPUs.
