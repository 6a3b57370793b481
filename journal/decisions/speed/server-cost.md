# The servers' CPU time and memory at `peak`

## Problem

`peak` took 11.2 server cores against a target of 7, and 472 MiB for 17,965 devices against 308.

## CPU time

Six servers, 7,300 devices in meetings under churn and a hall that grows from 150 to 300 senders, measured for 40 s. The variants ran side by side on five cores each, on three seeds. Each row adds to the one above.

| Variant | Cores | Mean change |
| --- | --- | --- |
| Before | 0.613, 0.699, 0.703 | |
| Periodic loops share ticks | 0.568, 0.655, 0.644 | −7.3% |
| `TCP_INFO` and the backlog marker use raw system calls | 0.524, 0.609, 0.609 | −6.7% |
| No goroutine for each timer, and no writer's wake-up for an idle acknowledgement | 0.521, 0.608, 0.602 | −0.6% |
| An eighth of the writes are sampled until two accounts lose packets | 0.501, 0.583, 0.594 | −3.1% |
