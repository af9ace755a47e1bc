package daemon

import (
	"fmt"
	"log/slog"
	"syscall"

	"github.com/acfl/acfl/internal/serve/server"
)

// computeConnectionLimits lowers maxCount so that connections take at most half of the file descriptors and a quarter
// of the memory. Idle clients then cannot make a disk operation or an allocation fail.
// maxSocketCount includes the connections that wait for a handshake, which hold about 6 KB each, and leaves a quarter
// of the file descriptors free.
func computeConnectionLimits(maxCount int, logger *slog.Logger) (maxConnectionCount, maxSocketCount int, _ error) {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return 0, 0, fmt.Errorf("read the limit of open files: %w", err)
	}
	limit := min(uint64(maxCount), files.Cur/2)
	if memoryBytes, err := readMemoryLimit(); err == nil {
		limit = min(limit, memoryBytes/4/server.MaxConnectionBytes)
	}
	if int(limit) < maxCount {
		logger.Info("limits.max_connections is lowered to fit the memory and the limit of open files", "max_connections", limit)
	}
	return int(limit), int(min(2*limit, files.Cur/4*3)), nil
}
