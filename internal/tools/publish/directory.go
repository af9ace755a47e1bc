package publish

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/atomicfile"
)

const (
	lockFileName = ".lock"
	// temporaryFileName is in the directory of its target. One writer needs only one name.
	temporaryFileName = ".partial"
)

// directory holds the published files. The modification time of a file that no manifest names is when it left the last one.
type directory struct {
	path string
	lock *flock.Flock
}

func openDirectory(path string) (*directory, error) {
	if path == "" {
		return nil, errors.New("the directory's path is empty")
	}
	// A web server, which runs as another user, reads the files.
	if err := atomicfile.CreateDirectory(filepath.Join(path, api.ModelDirectoryName), 0o755); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(path, lockFileName))
	if isLocked, err := lock.TryLock(); err != nil {
		return nil, err
	} else if !isLocked {
		return nil, fmt.Errorf("another publisher is writing to %s", path)
	}
	return &directory{path, lock}, nil
}

func (d *directory) getManifestPath() string { return filepath.Join(d.path, api.ManifestFileName) }

func (d *directory) getPath(file api.File) string {
	return filepath.Join(d.path, api.ModelDirectoryName, file.GetName())
}

// readManifest returns the zero manifest if there is none.
func (d *directory) readManifest() (manifest api.Manifest, _ error) {
	content, err := os.ReadFile(d.getManifestPath())
	if errors.Is(err, fs.ErrNotExist) {
		return manifest, nil
	}
	if err != nil {
		return manifest, err
	}
	if err = json.Unmarshal(content, &manifest); err == nil {
		err = manifest.Validate()
	}
	if err != nil {
		return manifest, fmt.Errorf("%s is no valid manifest; restore it from the static host: %w", d.getManifestPath(), err)
	}
	return manifest, nil
}

func (d *directory) hasFile(file api.File) bool {
	info, err := os.Stat(d.getPath(file))
	return err == nil && info.Size() == file.ByteCount
}

func (d *directory) writeFile(content []byte) (api.File, error) {
	file := api.DescribeFile(content)
	// A retained file keeps its modification time, which shows that it was published.
	if d.hasFile(file) {
		return file, nil
	}
	return file, replaceFile(d.getPath(file), content)
}

func (d *directory) replaceManifest(previous, next *api.Manifest) error {
	content, err := json.Marshal(next)
	if err != nil {
		return err
	}
	if len(content) > api.MaxManifestBytes {
		return fmt.Errorf("the manifest has %d bytes, the limit is %d", len(content), api.MaxManifestBytes)
	}
	now, keptFiles := time.Now(), next.ListFiles()
	for _, file := range previous.ListFiles() {
		if !slices.Contains(keptFiles, file) {
			if err := os.Chtimes(d.getPath(file), now, now); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return replaceFile(d.getManifestPath(), content)
}

// deleteUnusedFiles deletes the models that left the manifest over retention ago. It also deletes those that are newer than
// the manifest: a failed call has written them, and the next model of their group can differ by a few clients.
func (d *directory) deleteUnusedFiles(retention time.Duration) error {
	manifest, err := d.readManifest()
	if err != nil {
		return err
	}
	modelDirectory := filepath.Join(d.path, api.ModelDirectoryName)
	entries, err := os.ReadDir(modelDirectory)
	if err != nil {
		return err
	}
	var manifestTime time.Time
	if info, err := os.Stat(d.getManifestPath()); err == nil {
		manifestTime = info.ModTime()
	}
	isUsed := map[string]bool{}
	for _, file := range manifest.ListFiles() {
		isUsed[file.GetName()] = true
	}
	for _, entry := range entries {
		name := entry.Name()
		if isUsed[name] || !api.IsPublishedFileName(name) && name != temporaryFileName {
			continue
		}
		info, err := entry.Info()
		if err == nil && (name == temporaryFileName || info.ModTime().After(manifestTime) || time.Since(info.ModTime()) > retention) {
			err = os.Remove(filepath.Join(modelDirectory, name))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// replaceFile makes the file readable by other users only once it is whole.
func replaceFile(path string, content []byte) error {
	temporary, err := os.OpenFile(filepath.Join(filepath.Dir(path), temporaryFileName), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer os.Remove(temporary.Name())
	return atomicfile.WriteThrough(temporary, path, func(writer io.Writer) error {
		if _, err := writer.Write(content); err != nil {
			return err
		}
		// The kernel's own timestamps are too coarse for deleteUnusedFiles.
		return errors.Join(os.Chtimes(temporary.Name(), time.Time{}, time.Now()), temporary.Chmod(0o644))
	})
}
