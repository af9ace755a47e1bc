//go:build aix || !(unix || windows)

package client

import "os"

// tryLockFile excludes nothing, because this platform has no flock.
func tryLockFile(*os.File) (isLocked bool, _ error) { return true, nil }

func unlockFile(*os.File) {}
