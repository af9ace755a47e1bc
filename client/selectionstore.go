package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/atomicfile"
)

const (
	selectionFileName = "selection.json"
	lockPollInterval  = 50 * time.Millisecond
)

// selectionState is what SelectModel keeps between calls. The files that it names are stored before it.
type selectionState struct {
	// BaseURL has served the latest manifest.
	BaseURL string `json:"base_url,omitempty"`
	// These are the fields of the latest manifest.
	TaskID   string             `json:"task_id"`
	Sequence uint64             `json:"sequence"`
	Tensors  []api.TensorSchema `json:"tensors"`
	Initial  api.File           `json:"initial"`
	Frozen   *api.File          `json:"frozen,omitempty"`
	// Incumbent is nil for the initial model. Excess is the second result of api.SelectModel.
	Incumbent *api.PublishedGroup `json:"incumbent,omitempty"`
	Excess    float64             `json:"excess"`
	// Tried has the SHA-256 of the candidates that the incumbent was last compared with,
	// and the decimal IDs of the groups of other locales that it was ever compared with.
	Tried []string `json:"tried"`
}

func (s *selectionState) dropIncumbent() { s.Incumbent, s.Excess, s.Tried = nil, 1, nil }

// listFiles returns the names of the published files that s needs.
func (s *selectionState) listFiles() []string {
	names := []string{s.Initial.GetName()}
	if s.Frozen != nil {
		names = append(names, s.Frozen.GetName())
	}
	if s.Incumbent != nil {
		names = append(names, s.Incumbent.Model.GetName())
	}
	return names
}

// selectionStore is a directory with a selectionState, and published files under their own names.
// The state's file has its JSON, and the XXH3 of that, little-endian. That of release 0.4.0 has only the JSON.
type selectionStore struct{ directory string }

// lockDirectory waits for other users of the directory, which can be an app and its keyboard extension.
func (s selectionStore) lockDirectory(ctx context.Context) (*flock.Flock, error) {
	if s.directory == "" {
		return nil, errors.New("SelectOptions.StateDirectory is required")
	}
	if err := atomicfile.CreateDirectory(s.directory, 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(s.directory, selectionFileName+".lock"))
	_, err := lock.TryLockContext(ctx, lockPollInterval)
	return lock, err
}

// loadState returns the zero state if the file is absent or damaged, since the host can replace all of it.
func (s selectionStore) loadState() (state selectionState, _ error) {
	defer syncVisibleEntries(s.directory)
	content, err := os.ReadFile(filepath.Join(s.directory, selectionFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return state, err
	}
	// JSON that is followed by a wrong checksum is invalid.
	if body, isValid := cutChecksum(content); isValid {
		content = body
	}
	if json.Unmarshal(content, &state) != nil {
		return selectionState{}, nil
	}
	return state, nil
}

// saveState also deletes the published files that state does not name.
func (s selectionStore) saveState(state selectionState) error {
	content, err := json.Marshal(state)
	if err == nil {
		err = s.writeFile(selectionFileName, appendChecksum(content))
	}
	if err != nil {
		return err
	}
	entries, _ := os.ReadDir(s.directory) // The next call repeats a failed deletion.
	for _, entry := range entries {
		name := entry.Name()
		if api.IsPublishedFileName(strings.TrimSuffix(name, temporarySuffix)) && !slices.Contains(state.listFiles(), name) {
			_ = os.Remove(filepath.Join(s.directory, name))
		}
	}
	return nil
}

// deleteFile needs no disk space, unlike saveState.
func (s selectionStore) deleteFile(file api.File) {
	_ = os.Remove(s.getPath(file)) // The next saveState repeats a failed deletion.
	syncVisibleEntries(s.directory)
}

func (s selectionStore) getPath(file api.File) string {
	return filepath.Join(s.directory, filepath.Base(file.GetName()))
}

func (s selectionStore) readFile(file api.File) ([]byte, error) {
	path := s.getPath(file)
	content, err := os.ReadFile(path)
	if err == nil && api.DescribeFile(content) != file {
		err = fmt.Errorf("%s: %w", path, errDamagedFile)
	}
	return content, err
}

var errDamagedFile = errors.New("the content differs from its SHA-256")

// isLost reports whether an error of readFile is permanent.
func isLost(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, errDamagedFile) }

func (s selectionStore) writeFile(name string, content []byte) error {
	err := replaceFile(filepath.Join(s.directory, name), func(writer io.Writer) error {
		_, err := writer.Write(content)
		return err
	})
	if err != nil {
		return fmt.Errorf("write to the state directory: %w", err)
	}
	return nil
}
