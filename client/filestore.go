package client

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/gofrs/flock"
	"github.com/zeebo/xxh3"

	"github.com/acfl/acfl/internal/base/atomicfile"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// FileStore is a Store in the file Path, with the deployed model in Path+".model". Both have mode 0600, and each is
// replaced atomically. A Client locks Path+".lock" for its lifetime. LoadState needs neither that lock nor a network.
type FileStore struct {
	Path string
}

const (
	stateFormatVersion = 4
	// reserveBytes exceeds the disk space of a state file without a pending upload.
	reserveBytes    = 16 << 10
	modelSuffix     = ".model"
	temporarySuffix = ".tmp"
	readChunkBytes  = 64 << 10
)

// stateFile is one JSON object: format_version, checksum, and the fields of State other than Deployed.
// Version 1 has no checksum.
type stateFile struct {
	FormatVersion int    `json:"format_version"`
	Checksum      uint32 `json:"checksum"`
	State
}

// computeChecksum returns the CRC-32 of the JSON of s.
func (s State) computeChecksum() uint32 {
	hash := crc32.NewIEEE()
	_ = json.NewEncoder(hash).Encode(s) // Neither the hash nor the encoding of these fields can fail.
	return hash.Sum32()
}

// LoadState implements Store.
func (s FileStore) LoadState() (State, error) {
	defer syncVisibleEntries(filepath.Dir(s.Path))
	state, err := s.loadStateFile()
	if err == nil {
		state.Deployed, err = s.loadModelFile()
	}
	return state, err
}

// syncVisibleEntries makes the renames and deletions in directory durable. A save can have failed, or its process ended,
// before its own sync, and a power failure must not undo what a device has read and deployed. A failing disk must
// still be readable, so there is no error.
func syncVisibleEntries(directory string) { _ = atomicfile.SyncDirectory(directory) }

func (s FileStore) loadStateFile() (State, error) {
	data, err := os.ReadFile(s.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return State{}, nil
	}
	if err != nil {
		return State{}, err
	}
	var file stateFile
	err = json.Unmarshal(data, &file)
	if err == nil && file.FormatVersion > 1 && file.FormatVersion <= stateFormatVersion &&
		file.Checksum != file.computeChecksum() {
		err = errors.New("its checksum does not match")
	}
	if err != nil {
		return State{}, fmt.Errorf("state file %s is corrupt; delete it to start without its pending upload: %w", s.Path, err)
	}
	if file.FormatVersion < 1 || file.FormatVersion > stateFormatVersion {
		return State{}, fmt.Errorf("state file %s has format version %d, expected %d", s.Path, file.FormatVersion, stateFormatVersion)
	}
	return file.State, nil
}

// SaveState implements Store.
func (s FileStore) SaveState(state State) error {
	err := s.updateReserve(state)
	if err == nil && !state.isDeployedSaved {
		err = s.saveModelFile(state.Deployed)
	}
	// This write also synchronizes the directory of the model file.
	if state.Deployed = nil; err == nil {
		err = replaceFile(s.Path, func(writer io.Writer) error {
			return json.NewEncoder(writer).Encode(stateFile{stateFormatVersion, state.computeChecksum(), state})
		})
	}
	if err != nil {
		syncVisibleEntries(filepath.Dir(s.Path))
		if stored, loadErr := s.loadStateFile(); loadErr == nil && stored.Pending == nil {
			_ = s.updateReserve(stored) // Freeing the reserve returns no error.
		}
	}
	return err
}

// saveModelFile writes an F32 safetensors file and its XXH3, little-endian, unless the file already has that content.
func (s FileStore) saveModelFile(model *DeployedModel) error {
	path := s.Path + modelSuffix
	if model == nil {
		if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	builder := tensor.Builder{Metadata: map[string]string{
		"task_id": model.TaskID, "entry": model.Entry, "excess": strconv.FormatFloat(model.Excess, 'g', -1, 64),
	}}
	for _, name := range slices.Sorted(maps.Keys(model.Parameters)) {
		values := model.Parameters[name]
		builder.AddTensor(tensor.Tensor{Name: name, DType: tensor.F32, Shape: []int{len(values)}, Data: tensor.AliasFloats(values)})
	}
	parts, hash := builder.EncodeParts(), xxh3.New()
	for _, part := range parts {
		_, _ = hash.Write(part) // A hash returns no error.
	}
	parts = append(parts, binary.LittleEndian.AppendUint64(nil, hash.Sum64()))
	if file, err := os.Open(path); err == nil {
		isUnchanged := hasContent(file, parts...)
		if _ = file.Close(); isUnchanged {
			return nil
		}
	}
	return replaceFile(path, func(writer io.Writer) error {
		_, err := new(net.Buffers(parts)).WriteTo(writer)
		return err
	})
}

// hasContent reports whether reader yields exactly the concatenation of parts.
func hasContent(reader io.Reader, parts ...[]byte) bool {
	buffer := make([]byte, readChunkBytes)
	for _, part := range parts {
		for chunk := range slices.Chunk(part, len(buffer)) {
			if length, _ := io.ReadFull(reader, buffer[:len(chunk)]); !bytes.Equal(buffer[:length], chunk) {
				return false
			}
		}
	}
	_, err := io.ReadFull(reader, buffer[:1])
	return errors.Is(err, io.EOF)
}

// loadModelFile returns nil if the file is absent or damaged. The next round then selects a model without it.
func (s FileStore) loadModelFile() (*DeployedModel, error) {
	content, err := os.ReadFile(s.Path + modelSuffix)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	body, isValid := cutChecksum(content)
	if !isValid {
		return nil, nil
	}
	file, err := tensor.Parse(body)
	if err != nil {
		return nil, fmt.Errorf("model file %s: %s", s.Path+modelSuffix, err.Error())
	}
	model := &DeployedModel{TaskID: file.Metadata["task_id"], Entry: file.Metadata["entry"], Parameters: Parameters{}}
	for _, t := range file.Tensors {
		model.Parameters[t.Name], _ = tensor.ShareFloats(t.Data) // Every tensor is F32.
	}
	model.Excess, err = strconv.ParseFloat(file.Metadata["excess"], 64)
	return model, err
}

func appendChecksum(body []byte) []byte {
	return binary.LittleEndian.AppendUint64(body, xxh3.Hash(body))
}

// cutChecksum returns content without its last bytes, and whether those are the little-endian XXH3 of the others.
func cutChecksum(content []byte) (body []byte, isValid bool) {
	length := len(content) - checksumBytes
	if length < 0 {
		return nil, false
	}
	return content[:length], binary.LittleEndian.Uint64(content[length:]) == xxh3.Hash(content[:length])
}

// updateReserve holds disk space while an upload is pending, and frees it for the write that empties the outbox.
func (s FileStore) updateReserve(next State) error {
	path := s.Path + ".reserve"
	if next.Pending == nil {
		_ = os.Remove(path) // The write that follows reports a failure of the file system.
		return nil
	}
	file, err := createFile(path)
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, reserveBytes))
	return errors.Join(err, file.Close())
}

func (s FileStore) lockState() (*flock.Flock, error) {
	if err := atomicfile.CreateDirectory(filepath.Dir(s.Path), 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(s.Path + ".lock")
	if isLocked, err := lock.TryLock(); err != nil {
		return nil, err
	} else if !isLocked {
		return nil, fmt.Errorf("state file %s is in use by another client, which must be closed first", s.Path)
	}
	return lock, nil
}

// createFile creates or truncates the file at path, and creates its directory if that is absent.
func createFile(path string) (*os.File, error) {
	if _, err := os.Stat(filepath.Dir(path)); err != nil {
		if err := atomicfile.CreateDirectory(filepath.Dir(path), 0o700); err != nil {
			return nil, err
		}
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
}

// replaceFile writes path atomically. The temporary file has a fixed name, so crashes do not accumulate copies.
func replaceFile(path string, write func(io.Writer) error) error {
	temporary, err := createFile(path + temporarySuffix)
	if err != nil {
		return err
	}
	if err = atomicfile.WriteThrough(temporary, path, write); err != nil {
		_ = os.Remove(temporary.Name()) // A partial file can occupy all free disk space.
	}
	return err
}
