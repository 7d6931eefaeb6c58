# Starting a busy site from its fixes, and handing the map back

## The problem

With a fix under 95% of Fernmoor's arrays at peak, release 0.7.0 did far worse than with eight. It published the map from
ties after 8 s. That map matches reports on times alone, which took about 100 s of counted work for 10 s of reports, and the
map from sounds shared its rounds. The map from sounds then linked blind, as if there were no fixes. A quiet site that
turned busy had the same fault. After one spell it also kept the map from sounds for good, whose clocks grow vague in
silence, so first ellipses were 53 m for days.

## Options

| Option | Outcome |
|---|---|
| Link blind, and only withhold the map from ties | It equals eight fixes, at 72 to 81 s. The target is 30 s. |
| **Vote on headings at the fixes, and solve with every fix as a prior** | Built. The first map comes at about 22 s. |
| Resume the map from ties as a working map, so that there is only one | Not built. The checker and the repairer assume headings, and stored sigmas as priors would count the ties twice. |
| After a spell, keep the map from sounds and give it better clocks | Not built. It would copy the fit of heartbeats, and the locator's care for quiet sites. |
| **After a spell, hand poses back as a start, with a sample of the spell's reports as sightings** | Built. The fit uses ties and sightings once each, whatever the start. |

## What each step gained

These are replays of 240 s of `fernmoor --fixes 0.95`, seed 4417, unless another world is named.

| Step | Effect |
|---|---|
| Release 0.7.0 | Cold start 284 s; 35% within 2 s; ghosts 0.99%; twins 1.34% |
| The vote, all fixes as priors, and no map from ties in a rush | 40 s; 99.9%; 0.06%; 0.22%. Eight fixes give 72 s; 99.9%; 0; 0.14%. |
| Learn the noise laws in each early pass | First ellipses fell from 31 to 26 m, and final ones from 12.4 to 10.7 m. The passes followed each other so closely that the tracker never finished a lesson. |
| The map from ties stands still when a quiet site has a rush | On 800 arrays the map from sounds came at 27 s. Before, two rounds took 102 and 137 s of counted work, and there was none after 250 s. |
| Hand back | On 100 arrays, first ellipses in the days after a spell were 12 to 14 m. Without the spell they were 24 to 179 m. |

## Wrong guesses

- **A heading was thought to need a lead of 4 nats.** At 16 s that gave 304 of 705 arrays a heading. With 2 nats and lower odds on strays, 580 got one, and 3 of those were wrong.
- **A wrong survey was thought to give no lead.** That holds for shuffled names, where 2 of 705 led by 1 nat. With mirrored places 299 did, so each heading must also beat its mirror image.
- **The mean of the quickest delays was expected to mend slow radios' clocks.** It took their error from 22 to 18 ms on a quick radio. Where steady lags differ it gained nothing, since receipts cannot show those. A second vote with a wider blur serves them.
- **A rush was judged by the mean rate alone.** A district that was half quiet then never got its map from ties. Counting the arrays that report did not help, since strays reached 98% of them in 30 s. The wait now ends when the map from sounds stalls.
- **A large site was thought to be ready as soon as a small one.** On 2,800 uneven arrays, a vote at 23 s put separate busy tracts in one frame. The checker parted 409 arrays from it, and some were then published up to 578 m out. Waiting for the quiet ground, until 65 s, gave 91% of the arrays by 104 s, with one of them 161 m out.
- **Frames were renamed up to twice in their first minute,** because the fitted tilt moved far arrays by over 50 m in height. Only moves on the level count now, as in the stitcher.

## Left open

- A radio with a median delay of 1.1 s needs about 45 s before nine sounds in ten are located.
- Where a rush covers only part of a survey, the map from ties still does the work there, and slowly. From a cold start it now comes after about 95 s, where 0.7.0 began it at 8 s.
- In one of six small test worlds, of 36 arrays whose lags differ by 0.2 s, the first map took a wrong wind. The checker then withdrew ten arrays for up to 40 s. None was over 12 m out.

[One frame](one-frame.md) goes on from here.
