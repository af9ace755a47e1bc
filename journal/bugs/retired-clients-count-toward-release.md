# Retired clients counted toward a release

**Found by** a review (a model) of the fix for [retirements](retirement-damages-successor.md).

A retired buffer enters its successor's at a ten-thousandth of its weight. Beside very stale updates that is still over the thousandth from which a client counts, so 3 clients and 2 retired ones made a release.

**Fix.** A retired buffer keeps its contributions, and none of its clients counts. Test: `TestRetiredClientsDoNotCountTowardARelease`. Those updates now wait for the successor's next ordinary release.

**No bug: a private fold ignores the weight.** The same review noted that a private retirement adds the window's sum in full. Each of its deltas is clipped,
and has the weight that the same client's update has in the successor from the next window on. A scaled integer sum would round acknowledged updates to 0.
