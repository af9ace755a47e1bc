package store

import "github.com/cockroachdb/pebble/v2"

func init() {
	if isPlanted("no fsync of the log") {
		pebble.Sync = pebble.NoSync
	}
}
