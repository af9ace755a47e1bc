package segment

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/acfl/acfl/internal/base/vfsutil"
)

// maxConcurrentSyncs bounds the file descriptors and threads that recovery uses.
const maxConcurrentSyncs = 64

func (s *Store) isDirectoryAbsent() bool {
	_, err := s.options.FS.Stat(s.options.Directory)
	return errors.Is(err, fs.ErrNotExist)
}

// recoverSegments rebuilds the index. Recovered segments are never appended to,
// so a torn tail needs no truncation.
func (s *Store) recoverSegments() error {
	if s.options.Directory == "" {
		return errors.New("directory is not set")
	}
	if err := vfsutil.CreateDirectory(s.options.FS, s.options.Directory); errors.Is(err, syscall.ENOSPC) && s.isDirectoryAbsent() {
		s.lacksDirectory.Store(true)
		return nil
	} else if err != nil {
		return err
	}
	names, err := s.options.FS.List(s.options.Directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		if !strings.HasSuffix(name, nameSuffix) {
			continue
		}
		salt, err := parseName(name)
		if err != nil {
			return err
		}
		if err := s.recoverSegment(&segment{salt: salt, isSealed: true}); err != nil {
			return fmt.Errorf("recover %s: %w", name, err)
		}
	}
	if err := s.syncRecoveredSegments(); err != nil {
		return err
	}
	return vfsutil.SyncDirectory(s.options.FS, s.options.Directory)
}

// syncRecoveredSegments makes the indexed records durable. After a process crash, they can exist in the page cache only.
func (s *Store) syncRecoveredSegments() error {
	var syncs errgroup.Group
	syncs.SetLimit(maxConcurrentSyncs)
	for g := range s.segments {
		syncs.Go(func() error {
			file, err := s.options.FS.Open(s.getPath(g))
			if err != nil {
				return err
			}
			defer file.Close()
			if err := file.SyncData(); err != nil {
				return fmt.Errorf("sync %s: %w", s.getPath(g), err)
			}
			return nil
		})
	}
	return syncs.Wait()
}

func (s *Store) recoverSegment(g *segment) error {
	file, err := s.options.FS.Open(s.getPath(g))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	content := make([]byte, info.Size())
	if _, err := io.ReadFull(file, content); err != nil {
		return err
	}
	g.holeBytes = countHoleBytes(info)
	s.segments[g], g.fileBytes = struct{}{}, info.Size()-g.holeBytes
	g.addGarbage(scanRecords(content, g.salt, func(h header, offset int64) {
		s.indexRecord(h.key, entry{location: location{g, offset, headerBytes + h.bodyBytes}, stamp: h.stamp})
	}))
	return nil
}
