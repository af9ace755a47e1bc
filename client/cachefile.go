package client

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
	"github.com/zeebo/xxh3"

	"github.com/acfl/acfl/internal/base/atomicfile"
)

// The files in Options.CacheDirectory. Each holds one reply body:
//
//	key | newline | body | checksum (8)
//
// The checksum is the body's XXH3, little-endian, seeded with the XXH3 of the task ID and the key.
// A writer locks the empty file NAME.lock.
const (
	referenceFileName = "reference"
	frozenFileName    = "frozen"
	graphFileName     = "graph"
	baseFileName      = "base"
	checksumBytes     = 8
)

func (c *Cluster) computeChecksum(key string, body []byte) []byte {
	return binary.LittleEndian.AppendUint64(nil, xxh3.HashSeed(body, xxh3.HashString(c.task.Load().TaskID+key)))
}

// loadCacheFile returns a nil body if the file is absent, damaged or of another task. The caller then downloads it.
func (c *Cluster) loadCacheFile(fileName string) (key string, body []byte) {
	if c.cacheDirectory == "" {
		return "", nil
	}
	content, err := os.ReadFile(filepath.Join(c.cacheDirectory, fileName))
	keyBytes, remainder, _ := bytes.Cut(content, []byte("\n"))
	bodyLength := len(remainder) - checksumBytes
	if err != nil || bodyLength < 0 || !bytes.Equal(remainder[bodyLength:], c.computeChecksum(string(keyBytes), remainder[:bodyLength])) {
		return "", nil
	}
	return string(keyBytes), remainder[:bodyLength]
}

// runWithCacheLock calls write, unless another Cluster is writing fileName, whose content then serves as well.
// If the lock is unavailable, as on a full disk, it calls write without it.
func (c *Cluster) runWithCacheLock(fileName string, write func() error) error {
	if c.cacheDirectory == "" {
		return nil
	}
	c.cacheFileMutex.Lock()
	defer c.cacheFileMutex.Unlock()
	_ = atomicfile.CreateDirectory(c.cacheDirectory, 0o700) // write reports the same error.
	lock := flock.New(filepath.Join(c.cacheDirectory, fileName+".lock"))
	defer lock.Close()
	if isLocked, err := lock.TryLock(); !isLocked && err == nil {
		return nil
	}
	return write()
}

// clearAndSaveCacheFile first frees the disk space of an existing file.
func (c *Cluster) clearAndSaveCacheFile(fileName, key string, body []byte) error {
	return c.runWithCacheLock(fileName, func() error {
		_ = os.Remove(filepath.Join(c.cacheDirectory, fileName)) // The write replaces a file that remains.
		return c.writeCacheFile(fileName, key, body)
	})
}

func (c *Cluster) saveCacheFile(fileName, key string, body []byte) error {
	return c.runWithCacheLock(fileName, func() error { return c.writeCacheFile(fileName, key, body) })
}

func (c *Cluster) writeCacheFile(fileName, key string, body []byte) error {
	return replaceFile(filepath.Join(c.cacheDirectory, fileName), func(writer io.Writer) error {
		_, err := (&net.Buffers{[]byte(key + "\n"), body, c.computeChecksum(key, body)}).WriteTo(writer)
		return err
	})
}
