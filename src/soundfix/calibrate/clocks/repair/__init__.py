"""Finds a clock again after a reboot, a step or an outage.

| Job | By receipts | By sounds |
|---|---|---|
| Detect a step | `clock_steps`, `lone_sounds` | `twin_steps` from 0.2 s, `resync` below, `backlog_steps` |
| Date it | `dating` | `dating` |
| Give a rough offset | `receipt_clocks`, `queues` | `pairing` |
| Solve the offsets | | `offsets`, for `mass_reboot`, `clock_segments`, `resync` and `step_review` |

A step of many clocks is always taken by `Intake.end_segments` and then `WorkingMap.step_clocks`.
"""
