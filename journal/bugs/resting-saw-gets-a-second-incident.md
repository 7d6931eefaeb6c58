# A resting saw could get a second incident

It was found while tests of open bugs were written. If a saw's next cut began with a `delayed` line, it got a new
incident. [It has since been traced and mended](resting-saw-gets-second-incident.md).
