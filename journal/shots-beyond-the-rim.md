# Shots beyond the rim

A rifle 1 to 2 km outside a site is reported by 10 to 30 arrays, and release 0.8.0 gave most such shots no line.
Release 0.7.0 located them only because it learned a longer half range for every shot from them. Its first lines often came an hour late.

The figures are from an independent simulator: quiet sites of 64 tied arrays, each with 20 shots from 0.7 to 2 km out. Two sites were used for tuning.

| Step | Located | Note |
|---|---|---|
| Release 0.8.0 | 6 of 40 | 30 had no line. |
| Release 0.7.0 | 38 of 40 | One ellipse missed, and the median semi-major was 133 m. Half were located over ten minutes late. |
| A far burst is announced, and a far shot has its own half range | 36 of 40 | The other four had `delayed` lines. Eleven were located over ten minutes late. |
| Its front is not taken for thunder | 80 of 80, on four sites | Five ellipses missed. Nine shots had a second, `delayed` event. |
| Far ellipses have 1.8 times the variance, and the last account looks 15 s back | 80 of 80, on four new sites | Three ellipses missed, the median semi-major was 173 m, and one second event stood. |

On three sites, the shots inside had the same median ellipse as with release 0.8.0, before the far shots and after them.

| Choice | Why the other way lost |
|---|---|
| Each far shot has its own half range, the mean range of its hearers. | Learning one for the site lets a neighbour's rifle change the laws for every shot inside. A shot's own also makes the silence of nearer arrays count against it. |
| Only a shot with no hearer within the usual half range has one. | Beginning at 0.6 half ranges let a mixture of a volley at the rim pass for a shot. |
| Seven members in ten must call it a shot, and six in ten of all the arrays that it reaches. | With the first rule alone, a track picked the `gunshot` half of a peal's reports at flat arrays. |
| A low front that is called a shot, in calm weather, is not noted as thunder. | We first guessed that the limit of 1.8 half ranges was the whole cause. But a shot's first three reports show a front, which then silenced the shot as its own rumble. |
| It is located only where sounds are few. | A busy site has more chance triples, and no silence to refute one that lies outside. This was not measured. |
| A burst that is not located has an area round its likeliest source. | An area round the first hearers lacks the shot, which is why release 0.8.0 dropped such lines. |
| A far burst that is called a saw still gets no line. | Saws are not heard from so far, and roads and aircraft are. |

In a storm, a far shot is still taken for thunder by the locator. It gets a `delayed` line if it stands out from the storm's reports.
