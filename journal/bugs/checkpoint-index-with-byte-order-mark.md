# A checkpoint index with a byte order mark was refused

**Found by** the independent tester `boundaries` (a model). Release 0.4.0 has it too.

`acfl task create` said that the index lacks a valid `weight_map`. It was the one text file that `textfile.Read` did not read. `TestShardedCheckpointIsOneTask` now has such an index.
