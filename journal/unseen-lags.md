# Lags that leave no trace

## The problem

With links that turn slower by 0.5 to 30 s, 7 of 40 worlds had lines outside their [bounds on time](time-as-an-interval.md), and 2 had with stated ages.
The bounds allowed only for a lag that had been seen as a fall of an array's lead. After a reboot, or days of silence, there is no lead to fall from.
Such a world gives the same reports as one with a healthy link and other clocks, so `time` cannot be right in both. Only the bounds can.

## The choice

| Way | Why not, or what it gave |
|---|---|
| Always allow a minute. | Not built. A site that has never had a gap would lose its bounds of 1 s for nothing. |
| Allow a minute after any reboot. | Not built. At peak an array delivers every second or two, which hides no more than that. |
| Allow the longest silence of the whole site, since links share a backhaul. | Not built. It would be ten times closer with heartbeats, but wrong when one gateway's arrays reboot and turn slower while the rest go on. |
| **Allow each array the gap between its own two receipts round the break.** | The later report was made after the earlier, so this assumes nothing about the link. See the figures. |

The allowance stops at 45 s. That is an assumption: it is above a satellite link's delay, and under the minute at which alerts speak of a doubt.

Sounds pass the smallest allowances on, so two arrays that ran on clear their neighbours. No array is given less than its witnesses have, or the radio's scatter would wear the allowance away.
This replaced the rule that a witness must have been watched through a fall: one that was not now has an allowance of its own.

## What each change gained

The calls to the bounds in each world were recorded once, and played to each version. The old code gave the same 2,215 and 44 misses that way as in whole runs.

| Change | Lines outside their bounds |
|---|---|
| The gap at a new boot, and the drift of a silence | Worlds 7210, 7217, 7235 and 7237: 1,950 to 0 |
| Only sounds received since a lag was raised may refute it. Old shots, solved again, had cleared it. | World 7232: 10 to 0 |
| A jump of over a minute counts as a reboot, whatever `boot` says. | World 7231: 1,028 to 0. It had 246 under the old rule for witnesses. |
| More reports may be chance when many of a sound's were made in breaks. A report is not merely held up if its array has others that are too early or far too late. | World 7225: 7 to 0. It has no slow link: some of a backlog waited just as long as the clocks had stepped forward. |
| Ages that have once explained a delay are believed against the calibration. | World 7225 with ages: 12 to 0, together with the rule on early reports |
| That belief is kept in the checkpoint. A new core had judged good ages by a clock that was 17 s late. | World 7231 with ages: 15 to 0 |

## The cost

These seeds were not used for tuning. Widths are of every call, so they include first lines and lines that wait to be narrowed.

| Worlds | Outside their bounds | Width: median, p90 | Over 10 s wide |
|---|---|---|---|
| 30 with slow links (7310 to 7339), before | 2,601 of 99,917, in 3 worlds | 1.0, 1.9 s | 4% |
| The same, after | 0 | 1.5, 46 s | 22% |
| 15 without (even seeds from 7110 to 7138), before | 0 of 46,544 | 1.0, 1.6 s | 3% |
| The same, after | 0 | 1.2, 21 s | 17% |

The cost lasts. After all of a quiet site's arrays have rebooted, its bounds stay 46 s wide unless reports state ages. A test sound at a known time could close them again, which was not built.

`tests/site/test_any_order.py` asked that four lines in five be under 6 s wide, also after such a reboot, which no true bounds can be. It now takes off each line's width the lag that
the world's own gaps could hide, worked out from its true clock changes, and keeps the limit of 6 s for the rest.
Four worlds failed that at first. In three, early shots that were solved again took on a lag from later, which was mended. In the fourth a new core knew each clock only as of its last sound,
days before. The test now counts that as a silence; storing each array's lead in the checkpoint would remove it.

## Without the limit of 45 s

The limit was taken away, so that the bounds reached back to each array's last delivery. They then held behind a link that turned a minute slower at a reboot.
But in worlds 7332, 9108 and 9125, which have no slow link, the 90th percentile of the last lines' widths went from 46 s to 176, 113 and 401 s. The medians and the faults stayed as they were.
Nothing but ages ever takes that allowance back, and each reboot of the whole site adds its gap. After one night's power cut, every later alert would say that its shot may be hours old. So the limit stays.

A limit of 60 s was also considered, and not built. It would only move the edge, and bounds that wide make every later alert speak of a doubt.
