package store

import (
	"cmp"
	"io"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// lockRecorder keeps the last lock that its FS has granted.
type lockRecorder struct {
	vfs.FS
	lock io.Closer
}

func (r *lockRecorder) Lock(name string) (_ io.Closer, err error) {
	r.lock, err = r.FS.Lock(name)
	return r.lock, err
}

// openDatabase is pebble.Open, which repeats a failed flush of the replayed log forever and cannot be canceled.
// A log of release 0.3.0 can hold an ingestion, whose flush reads tables that may be damaged.
//
// This returns the error of such a flush. The flush stays blocked, with Pebble's mutex and memory,
// so that database writes no further file, and the directory is unlocked.
func openDatabase(directory string, options *pebble.Options) (*pebble.DB, error) {
	type result struct {
		db  *pebble.DB
		err error
	}
	var isOpen atomic.Bool
	opened, failed := make(chan result, 1), make(chan error, 1)
	disk, listener := &lockRecorder{FS: options.FS}, *options.EventListener
	listener.FlushEnd = func(info pebble.FlushInfo) {
		if !isOpen.Load() && pebble.IsCorruptionError(info.Err) {
			failed <- info.Err
			select {}
		}
	}
	options = options.Clone()
	options.FS, options.EventListener = disk, &listener
	go func() {
		db, err := pebble.Open(directory, options)
		isOpen.Store(true)
		opened <- result{db, err}
	}()
	select {
	case result := <-opened:
		return result.db, result.err
	case err := <-failed:
		return nil, cmp.Or(disk.lock.Close(), err)
	}
}
