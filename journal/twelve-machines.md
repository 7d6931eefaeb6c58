# Twelve machines, and then twenty

## Questions for separate machines

One machine has too few cores for 130,000 arrays, and cannot show a host that steals time or a real network.

1. Where does the time go at 130,000 arrays on twelve machines, before the speed work of 0.9.0? Every kind of process is profiled there.
2. After each group of changes, do twelve machines hold that site through the loss of the leader? If they do not, which stage gives first?
3. Once they do, on two seeds: do twenty hold 260,000 arrays, and what gives first?
