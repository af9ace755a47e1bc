package catalog

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"unicode/utf8"

	"github.com/acfl/acfl/internal/blob"
	"github.com/acfl/acfl/internal/grouping"
	"github.com/acfl/acfl/internal/ledger"
	"github.com/acfl/acfl/internal/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/tensor"
)

// vectorHeader starts the blob of a centroid or a model:
//
//	"vec" | format version (1) | little-endian float32 values
var vectorHeader = []byte{'v', 'e', 'c', 1}

// Batch collects new blobs until they are replicated.
type Batch struct {
	blobs map[blob.Digest][]byte
}

// Add adds a blob and returns its digest.
func (b *Batch) Add(data []byte) []byte {
	digest := blob.ComputeDigest(data)
	if b.blobs == nil {
		b.blobs = map[blob.Digest][]byte{}
	}
	b.blobs[digest] = data
	return digest[:]
}

// CountBytes returns the total size of the blobs.
func (b *Batch) CountBytes() (byteCount int) {
	for _, data := range b.blobs {
		byteCount += len(data)
	}
	return byteCount
}

// DropUnreferenced removes the blobs that none of seeds refers to.
func (b *Batch) DropUnreferenced(seeds []*ledgerpb.Seed) {
	referenced := listDigests(nil, seeds)
	maps.DeleteFunc(b.blobs, func(digest blob.Digest, _ []byte) bool { return !slices.Contains(referenced, digest) })
}

// split returns batches of at most maxBytes each, or of one larger blob.
func (b *Batch) split(maxBytes int) (parts []*Batch) {
	byteCount := 0
	for digest, data := range b.blobs {
		if byteCount += len(data); len(parts) == 0 || byteCount > maxBytes {
			parts, byteCount = append(parts, &Batch{blobs: map[blob.Digest][]byte{}}), len(data)
		}
		parts[len(parts)-1].blobs[digest] = data
	}
	return parts
}

// AddVector adds the blob of a centroid or a model and returns its digest. It refuses non-finite values.
func (b *Batch) AddVector(values []float32) ([]byte, error) {
	if !tensor.IsFinite(values) {
		return nil, errors.New("vector has a non-finite value")
	}
	return b.Add(bytes.Join([][]byte{vectorHeader, tensor.AliasFloats(values)}, nil)), nil
}

func decodeVector(data []byte) ([]float32, error) {
	values, found := bytes.CutPrefix(data, vectorHeader)
	if !found {
		return nil, fmt.Errorf("vector blob does not start with %q", vectorHeader)
	}
	return tensor.DecodeFloats(values)
}

// ListDigests returns the digest of every blob that view refers to. Digests may repeat.
func ListDigests(view *ledger.View) []blob.Digest {
	return listDigests(view.Control.Task.GetDefinition(), view.Catalog.Seeds)
}

func listDigests(taskDefinition []byte, seeds []*ledgerpb.Seed) []blob.Digest {
	var digests []blob.Digest
	add := func(candidates ...[]byte) {
		for _, digest := range candidates {
			if len(digest) > 0 {
				digests = append(digests, blob.Digest(digest))
			}
		}
	}
	addSeed := func(seed *ledgerpb.Seed) { add(seed.GetCentroid(), seed.GetWorkingModel(), seed.GetServedModel()) }
	add(taskDefinition)
	for _, seed := range seeds {
		addSeed(seed)
		for _, checkpoint := range seed.Checkpoints {
			add(checkpoint.ServedModel)
			addSeed(checkpoint.Merged)
		}
	}
	return digests
}

// maxSettingsBytes bounds the encoded settings, which are part of every catalog.
const maxSettingsBytes = 64 << 10

// Settings is the decoded form of api.Settings.
type Settings struct {
	ClientConfig   json.RawMessage `json:"client_config"`
	ReviewerPaused bool            `json:"reviewer_paused"`
	Grouping       grouping.Config `json:"grouping"`
}

// Encode returns the stored form of the settings.
func (s Settings) Encode() ([]byte, error) {
	encoded, err := json.Marshal(s)
	if err == nil && len(encoded) > maxSettingsBytes {
		err = fmt.Errorf("settings take %d bytes; the limit is %d", len(encoded), maxSettingsBytes)
	}
	return encoded, err
}

// Patch returns the settings with the fields of a partial JSON object replaced. It refuses unknown and invalid ones.
func (s Settings) Patch(partial json.RawMessage) (Settings, error) {
	// The event of the change keeps partial verbatim, and encoding/json does not check the text of a RawMessage.
	if len(partial) > maxSettingsBytes || !utf8.Valid(partial) {
		return Settings{}, fmt.Errorf("settings must be valid UTF-8 of at most %d bytes", maxSettingsBytes)
	}
	// Decoding into a RawMessage overwrites its bytes, which the receiver shares.
	s.ClientConfig = bytes.Clone(s.ClientConfig)
	decoder := json.NewDecoder(bytes.NewReader(partial))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&s); err != nil {
		return Settings{}, fmt.Errorf("decode settings: %w", err)
	}
	if _, err := s.Encode(); err != nil {
		return Settings{}, err
	}
	return s, s.Grouping.Validate()
}

// decodeSettings gives a setting that is newer than the stored record its default.
func decodeSettings(encoded []byte) (Settings, error) {
	settings := Settings{Grouping: grouping.DefaultConfig()}
	if err := json.Unmarshal(encoded, &settings); err != nil {
		return Settings{}, fmt.Errorf("decode stored settings: %w", err)
	}
	return settings, nil
}
