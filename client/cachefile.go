package client

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"
)

// The files in Options.CacheDirectory. Each holds one reply body:
//
//	key | newline | body | checksum (8)
//
// The checksum is the body's XXH3, little-endian, seeded with the XXH3 of the task ID and the key.
const (
	referenceFileName = "reference"
	frozenFileName    = "frozen"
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

// clearCacheFile frees the disk space of an existing file, and reports whether it did.
// It leaves an empty file, so that the result is the same after a failed saveCacheFile.
func (c *Cluster) clearCacheFile(fileName string) bool {
	path := filepath.Join(c.cacheDirectory, fileName)
	return c.cacheDirectory != "" && os.Remove(path) == nil && os.WriteFile(path, nil, 0o600) == nil
}

func (c *Cluster) saveCacheFile(fileName, key string, body []byte) error {
	if c.cacheDirectory == "" {
		return nil
	}
	c.cacheFileMutex.Lock()
	defer c.cacheFileMutex.Unlock()
	err := replaceFile(filepath.Join(c.cacheDirectory, fileName), func(writer io.Writer) error {
		_, err := (&net.Buffers{[]byte(key + "\n"), body, c.computeChecksum(key, body)}).WriteTo(writer)
		return err
	})
	if err != nil {
		return permanentError{fmt.Errorf("write to CacheDirectory: %w", err)}
	}
	return nil
}
