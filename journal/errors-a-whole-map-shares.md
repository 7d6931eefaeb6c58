# Errors that a whole map from ties shares

Stations and sounds were fitted in turn, each with the other held. That hardly moves what they all share, and takes every
station's error to be its own. Independent tests showed the result on slopes, with uneven radios, and after changes of ties.

## The design

Each lesson ends with up to four joint Gauss-Newton steps over a patch of 90 stations (`tied/fit_jointly.py`). Heights and lags
have smooth fields as their priors' means (`tied/fields.py`). The sounds and then the stations are eliminated, which leaves a small
system for the fields' weights. It is solved for 24 combinations of strengths, and the results are mixed by their evidence.
The mixture's covariance is carried to a typical fix beside each station, and published as shared error.

The fits in turn stay, since they judge each sighting by the others. The fields are not stored: a restart fits them again.

These figures are from the worlds and the scorer of `bench.quiet_conditions`, on seeds 101 to 106, which were not used for tuning. Each world has
three days from its first shot. Misses count every published line, and the semi-major is the median of the last lines.

| Condition | Located: 0.6.0 | now | Missed: 0.6.0 | now | Semi-major: 0.6.0 | now |
|---|---|---|---|---|---|---|
| `fair` | 169 of 169 | 169 | 0.8% | 0.7% | 20.1 m | 20.0 m |
| `slope` | 186 of 186 | 186 | 27.6% | 0 | 21.6 m | 23.5 m |
| `mountains` | 198 of 204 | 202 | 20.2% | 0.9% | 22.9 m | 25.2 m |
| `far-rim` | 163 of 169 | 168 | 25.6% | 3.9% | 27.4 m | 21.6 m |

The later figures include the changes of [learning from chance](learning-from-chance.md).

## What failed

- **The lags' doubt as plain shared error.** Restating exchanges an old line's shared error for today's, and moves the line with its
  arrays. But learning a lag moves no array, so an ellipse would shrink round a wrong place. That part is now marked as bending, a line
  keeps it, and the backfill locates the sound again when it falls below 25 m and 8 m.
- **Wider priors for the lags.** `far-rim` first missed 30%, and a stronger field changed nothing. The guess was wrong: the stations'
  messages to the sounds left the field's lag out, so each fit in turn undid the joint step.
- **Learning no field from a lone volley.** In one of eleven `flat` worlds (seed 202), a first volley passed for a strong field of lag,
  probably because its shots were mixed up. Five lines missed, by 300 to 800 m, and the median semi-major was 100 m, against two lines
  and 32 m in 0.6.0. The map started again after two days. Skipping the joint step for a lone volley left three misses and 47 m there,
  but `far-rim` went from 16 misses to 18, and a mountain world lost a shot and widened. It was left out, so that world is still wrong.
  Over all eleven worlds, 8 of 624 lines miss, against 13 of 638.

- **Covering strong lags until evidence rules them out.** On seeds 1 to 6, `far-rim` missed 5.6%, and `fair` had a median semi-major of 18.9 m. None of these is in use.

  | Ellipses cover | `far-rim` missed | Why it was left out |
  |---|---|---|
  | Every strength of lag as if all were equally common | 3.6% | `fair` had 19.2 m, but a healthy map's first four shots had a median of 53 m, where a test allows 50 m. |
  | That, and a sigma of 45 m before any sound | 2.4% | A healthy site's first shot went from under 70 m to 140 m, and once to 217 m. |
  | The strengths by the roots of their shares | 4.3% | It broke the same limit of 50 m. |
  | All strengths alike, once sounds favour a strong one | 4.9% against 5.5%, on seeds 3100 to 3107 | As many last lines missed as before. |

- **Doubting first sounds whose times scatter.** On seeds 3100 to 3107, `far-rim` misses 5.8%, and about two thirds of those are lines from before the sound's own lesson. Widening the others by their bursts'
  scatter left 33 misses of 34, and took the median from 22.9 to 27.3 m. Twenty other seeds miss 4.2% without it.

## What was not built

- **Covering the very first shot.** A gradient of 1 s a kilometre shifts a fix by about 150 m, and leaves no misfit. To hold it, every
  site's first ellipses would have to reach 250 m, where 30 to 150 m is promised. Subtracting each uplink's airtime would remove most
  of that gradient on LoRaWAN.
- **One joint fit of a large site.** Its cost grows with the cube of the stations. A lesson fits two patches and a restart sixteen, so
  a site of over about 700 arrays gets some of its fields back only with the next sounds there.
