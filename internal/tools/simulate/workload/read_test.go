package workload

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

var sampleFiles = map[string]string{
	"dataset.json": `{"task": "next_token", "vocabulary_size": 4, "unknown": 1}` + "\n",
	"public.jsonl": strings.Repeat(`{"tokens": [0, 1, 2, 3, 0, 1, 2, 3]}`+"\n", 5),
	"clients.jsonl": `{"id": "a", "community": "x", "train": [0, 1, 2], "test": [1, 2], "behavior": "scale"}
{"id": "b", "community": "x", "train": [], "test": [1, 2], "drift": {"at_s": 50, "community": "y", "train": [3, 2, 1, 0], "test": [3, 2]}}
`,
	"trace.csv": "client_id,fetch_s,upload_s\nb,1.5,60\na,2,\n",
}

func writeFiles(t *testing.T, files map[string]string) string {
	t.Helper()
	directory := t.TempDir()
	for name, content := range files {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	return directory
}

func compressText(content string) string {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	_, _ = writer.Write([]byte(content))
	_ = writer.Close()
	return buffer.String()
}

func TestReadAcceptsEveryFormOfTheFiles(t *testing.T) {
	for form, convert := range map[string]func(name, content string) (string, string){
		"plain": func(name, content string) (string, string) { return name, content },
		"gzip":  func(name, content string) (string, string) { return name + ".gz", compressText("\uFEFF" + content) },
		"BOM, CRLF and blank lines": func(name, content string) (string, string) {
			return name, "\uFEFF\r\n" + strings.ReplaceAll(content, "\n", "\r\n \r\n\r\n")
		},
	} {
		t.Run(form, func(t *testing.T) {
			files := map[string]string{}
			for name, content := range sampleFiles {
				name, content = convert(name, content)
				files[name] = content
			}
			w, err := Read(writeFiles(t, files), 1)
			require.NoError(t, err)
			expected := []CheckIn{{Client: 1, FetchSeconds: 1.5, UploadSeconds: 60}, {Client: 0, FetchSeconds: 2, IsDropOut: true}}
			if !slices.Equal(w.Trace, expected) {
				t.Errorf("trace is %v, expected %v", w.Trace, expected)
			}
			before, after := w.Clients[1].GetPhase(49), w.Clients[1].GetPhase(50)
			if w.Clients[0].Behavior != Scale || before.Community != "x" || after.Community != "y" || after.Train.CountExamples() != 3 {
				t.Errorf("clients are %+v", w.Clients)
			}
			if loss := w.Clients[0].Phases[0].Test.ComputeLoss(w.InitialParameters); loss > 0.1 {
				t.Errorf("loss on a pair of the public text is %g, expected about 0", loss)
			}
		})
	}
}

func TestReadNamesTheCauseOfAnError(t *testing.T) {
	for _, c := range []struct{ file, old, replacement, expected string }{
		{"dataset.json", "next_token", "images", `task is "images"`},
		{"dataset.json", "4,", "513,", "vocabulary_size is 513"},
		{"public.jsonl", ", 2, 3, 0, 1, 2, 3", "", "5 pairs of adjacent tokens"},
		{"clients.jsonl", "[0, 1, 2]", "[0, 4, 2]", "line 1: train[1] is 4"},
		{"clients.jsonl", "[0, 1, 2]", "[0, null]", "line 1: a token is null"},
		{"clients.jsonl", "[0, 1, 2]", "[0, 1.5]", "line 1: a token is 1.5"},
		{"clients.jsonl", "[3, 2]}", "[-1]}", "line 2: drift: test[0] is -1"},
		{"clients.jsonl", `"id": "b"`, `"id": "a"`, `line 2: id "a" is repeated`},
		{"clients.jsonl", `"train": [], `, "", "line 2: train is missing"},
		{"clients.jsonl", `"community": "x", `, "", "line 1: community is missing"},
		{"clients.jsonl", "scale", "lazy", `behavior is "lazy"`},
		{"trace.csv", "a,2", "c,2", `line 3: client_id "c" is not in clients.jsonl`},
		{"trace.csv", "1.5,60", "61,60", "line 2: upload_s is 60"},
		{"trace.csv", "1.5", "NaN", `fetch_s is "NaN"`},
		{"trace.csv", "1.5", "1,5", "line 2: the row has 4 fields"},
		{"trace.csv", ",", ";", `no column "client_id"`},
		{"trace.csv", "b,1.5,60\na,2,\n", "", "no check-ins"},
	} {
		files := maps.Clone(sampleFiles)
		files[c.file] = strings.ReplaceAll(files[c.file], c.old, c.replacement)
		if _, err := Read(writeFiles(t, files), 1); err == nil ||
			!strings.Contains(err.Error(), c.expected) || !strings.Contains(err.Error(), c.file) {
			t.Errorf("error is %v, expected %s and %q", err, c.file, c.expected)
		}
	}
	if _, err := Read(t.TempDir(), 1); err == nil || !strings.Contains(err.Error(), "dataset.json") {
		t.Errorf("error for an empty directory is %v, expected the name of the missing file", err)
	}
}

func encodeIDX(elementCount int, dimensions ...uint32) string {
	header, _ := binary.Append(nil, binary.BigEndian, append([]uint32{idxUnsignedBytes + uint32(len(dimensions))}, dimensions...))
	return string(header) + strings.Repeat("\x07", elementCount)
}

func TestReadRotatedImagesDividesEachRotationAmongClients(t *testing.T) {
	files := map[string]string{
		"train-images-idx3-ubyte": encodeIDX(200*imageSize, 200, imageSide, imageSide), "train-labels-idx1-ubyte": encodeIDX(200, 200),
		"t10k-images-idx3-ubyte": encodeIDX(10*imageSize, 10, imageSide, imageSide), "t10k-labels-idx1-ubyte": encodeIDX(10, 10),
	}
	traffic := Traffic{CheckInCount: 10, DurationHours: 1, NightHours: hoursPerDay, TimeZoneCount: 1}
	w, err := ReadRotatedImages(writeFiles(t, files), traffic, 1)
	require.NoError(t, err)
	last := w.Clients[len(w.Clients)-1].Phases[0]
	if len(w.Clients) != 8 || last.Community != "rotation-270" || last.Train.CountExamples() != 100 || last.Test.CountExamples() != 5 {
		t.Errorf("there are %d clients, and the last is %+v", len(w.Clients), last)
	}
	files["t10k-labels-idx1-ubyte"] = encodeIDX(9, 10)
	if _, err := ReadRotatedImages(writeFiles(t, files), traffic, 1); err == nil || !strings.Contains(err.Error(), "t10k-labels") {
		t.Errorf("error for a truncated file is %v", err)
	}
}
