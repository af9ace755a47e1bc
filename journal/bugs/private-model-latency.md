# A download's latency reveals a private client's group beyond the preload limit (K45, open)

**Experiment.** Three nodes with `limits.memory_bytes` of 1 GiB served a private task of 8 groups with 1,048,576 parameters in `i8`, of which a node preloads 3.
After each release a victim requested one byte of a random group's model. An observer then timed all groups on that node, and guessed the fastest of the other 5, so chance is 20%.

| Build | Right guesses | Median of the requested group, of the others |
|---|---|---|
| 0.4.0 | 14 of 14 | 1.2 ms, 13.1 ms |
| No request adds a body to the cache | 12 of 31 | 4.0 to 5.2 ms, 9.0 to 9.6 ms |
| Nor a blob to the cache of blobs | 42 of 67 | 8.2 to 10.4 ms, 12.6 to 13.5 ms |
| The same, after one earlier read of every model | 6 of 23 | 11.9 ms, 10.9 ms |

The machine was loaded, and the second and third rows are three runs each.

**Wrong guess.** I expected that bypassing the node's caches would end the leak. The last row shows that the rest comes from a model's first read, probably since blobs are written with direct I/O and that read fills the page cache of the nodes with its fragments.

**Decision.** I reverted both changes. They make every download beyond the limit an encoding, and the observer still does far better than chance.
A fix has to read the fragments with direct I/O too, or delay each reply of a private task to a fixed time.

**Test.** `TestPrivateModelsBeyondPreloadLimitDoNotRevealRequestedGroup` remains an expected failure. It covers only the cache of bodies.
