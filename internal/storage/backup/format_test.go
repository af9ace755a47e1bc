package backup

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/acfl/acfl/internal/base/backupframe"
	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
	"github.com/acfl/acfl/internal/storage/backup/backuppb"
	"github.com/acfl/acfl/internal/testutil/require"
)

// buildFile returns a backup of two blobs, and the offset after each frame.
func buildFile(t testing.TB) ([]byte, []int) {
	var file bytes.Buffer
	writer, err := newFrameWriter(&file, backupframe.LatestVersion)
	var offsets []int
	for _, record := range []*backuppb.Record{
		{Kind: &backuppb.Record_Blob{Blob: []byte("first")}},
		{Kind: &backuppb.Record_Blob{Blob: []byte("second")}},
		{Kind: &backuppb.Record_State{State: &ledgerpb.CreateTask{Generation: 1}}},
	} {
		err = errors.Join(err, writer.writeRecord(record))
		offsets = append(offsets, file.Len())
	}
	require.NoError(t, err)
	return file.Bytes(), offsets
}

func readFile(file []byte) error {
	reader, err := newFrameReader(bytes.NewReader(file))
	if err == nil {
		_, err = importRecords(context.Background(), reader, func(context.Context, *backuppb.Record) error { return nil })
	}
	return err
}

func TestDamagedFileIsRefused(t *testing.T) {
	file, offsets := buildFile(t)
	if err := readFile(file); err != nil {
		t.Fatalf("intact file: %v", err)
	}
	damagedFiles := [][]byte{slices.Concat(file[:offsets[0]], file[offsets[1]:]), slices.Concat(file, file)}
	for offset := range file {
		flipped := bytes.Clone(file)
		flipped[offset] ^= 1
		damagedFiles = append(damagedFiles, flipped, file[:offset])
	}
	for _, damaged := range damagedFiles {
		if err := readFile(damaged); !errors.Is(err, ErrInvalid) {
			t.Errorf("file %q: got %v, expected ErrInvalid", damaged, err)
		}
	}
}
