package provision

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

// lockDirectory excludes other changes of the cluster in directory until unlock is called or the process ends.
// It does nothing if directory cannot be opened, which the caller's next step reports, or its file system has no such locks.
func lockDirectory(directory string) (unlock func(), _ error) {
	file, err := os.Open(directory)
	if err == nil {
		err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	}
	if errors.Is(err, syscall.EWOULDBLOCK) {
		file.Close()
		return nil, fmt.Errorf("another process is changing %s", directory)
	}
	return func() {
		if file != nil {
			// Closing alone would leave the lock with a child process that is between fork and exec.
			_ = syscall.Flock(int(file.Fd()), syscall.LOCK_UN)
			file.Close()
		}
	}, nil
}
