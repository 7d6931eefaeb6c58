# Where a province's time goes

## The question

A province of 65,000 arrays must be held by six nodes of four cores, through the loss of one. It needs 32 cores that do nothing else.
Before anything is made faster: which stage has the time, are its cores busy or waiting, and which ground is last?
