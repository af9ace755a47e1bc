package consensus

import "github.com/acfl/acfl/internal/cluster/consensus/store"

// MaxLogBytes is the disk space that a replica needs apart from its state: the write-ahead logs,
// and the default retention of Raft entries, which a compaction writes a second time.
const MaxLogBytes = store.MaxWALBytes + 2*(defaultLogRetentionBytes+defaultLogRetentionBytes/compactionSlackDivisor)

// CountLogBytes returns a lower bound of the part of MaxLogBytes that is in use. It reads the store's directory.
func (r *Replica) CountLogBytes() int64 {
	return store.CountWALBytes(r.options.FS, r.joinPath(storeDirectoryName))
}
