package workload

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/tools/simulate/model"
)

const (
	minVocabularySize = 2
	// minPublicPairCount leaves pre-training some examples to hold out.
	minPublicPairCount = 20
	// maxTraceSeconds bounds the number of epochs of a replay.
	maxTraceSeconds = 10 * 365 * 24 * 3600
)

// integer is a whole JSON number. Unlike int, it refuses null instead of reading it as 0.
type integer int32

func (i *integer) UnmarshalJSON(text []byte) error {
	value, err := strconv.ParseFloat(string(text), 64)
	if *i = integer(value); err != nil || float64(*i) != value {
		return fmt.Errorf("a token is %.40s, expected an integer", text)
	}
	return nil
}

type phaseRecord struct {
	AtSeconds float64   `json:"at_s"`
	Community string    `json:"community"`
	Train     []integer `json:"train"`
	Test      []integer `json:"test"`
}

type clientRecord struct {
	phaseRecord
	ID       string       `json:"id"`
	Behavior Behavior     `json:"behavior"`
	Drift    *phaseRecord `json:"drift"`
}

// directoryReader holds the values from earlier files that later files depend on.
type directoryReader struct {
	// vocabularySize is that of the files. permutation, unless it is nil, maps their tokens to those of architecture.
	vocabularySize int
	permutation    []int
	architecture   *model.NextToken
	public         [][]uint16
	clients        []Client
	clientIndexes  map[string]int
	trace          []CheckIn
}

// Read loads a workload directory. The seed selects the initial model.
func Read(directory string, seed uint64) (*Workload, error) {
	return (&directoryReader{}).readWorkload(directory, seed)
}

// ReadRetokenized is Read with another vocabulary, and so with a model of another shape.
// Each token gets a random new ID. In a smaller vocabulary, some tokens share one.
func ReadRetokenized(directory string, seed uint64, vocabularySize int) (*Workload, error) {
	if err := checkRange("the vocabulary size", vocabularySize, minVocabularySize, model.MaxVocabularySize); err != nil {
		return nil, err
	}
	permutation := rand.New(rand.NewPCG(seed, 0)).Perm(model.MaxVocabularySize)
	return (&directoryReader{architecture: model.NewNextToken(vocabularySize), permutation: permutation}).readWorkload(directory, seed)
}

func (r *directoryReader) readWorkload(directory string, seed uint64) (*Workload, error) {
	r.clientIndexes = map[string]int{}
	for _, file := range []struct {
		name  string
		parse func(io.Reader) error
	}{
		{"dataset.json", r.parseDataset},
		{"public.jsonl", r.parsePublic},
		{"clients.jsonl", func(text io.Reader) error { return decodeJSONLines(text, r.addClient) }},
		{"trace.csv", r.parseTrace},
	} {
		if err := parseTextFile(filepath.Join(directory, file.name), file.parse); err != nil {
			return nil, err
		}
	}
	workload := newTextWorkload(filepath.Base(directory), r.architecture, r.architecture.NewDataset(r.public...), seed)
	workload.Clients, workload.Trace = r.clients, r.trace
	return workload, nil
}

func (r *directoryReader) parseDataset(text io.Reader) error {
	var dataset struct {
		Task           string `json:"task"`
		VocabularySize int    `json:"vocabulary_size"`
	}
	if err := decodeJSON(text, &dataset); err != nil {
		return err
	}
	if dataset.Task != "next_token" {
		return fmt.Errorf(`task is %q, expected "next_token"`, dataset.Task)
	}
	if err := checkRange("vocabulary_size", dataset.VocabularySize, minVocabularySize, model.MaxVocabularySize); err != nil {
		return err
	}
	if r.vocabularySize = dataset.VocabularySize; r.architecture == nil {
		r.architecture = model.NewNextToken(dataset.VocabularySize)
	}
	return nil
}

func (r *directoryReader) parsePublic(text io.Reader) error {
	pairCount := 0
	err := decodeJSONLines(text, func(record struct {
		Tokens []integer `json:"tokens"`
	}) error {
		tokens, err := r.convertTokens("tokens", record.Tokens)
		r.public = append(r.public, tokens)
		pairCount += max(len(tokens)-1, 0)
		return err
	})
	if err == nil && pairCount < minPublicPairCount {
		return fmt.Errorf("the file has %d pairs of adjacent tokens, expected at least %d", pairCount, minPublicPairCount)
	}
	return err
}

func (r *directoryReader) addClient(record clientRecord) error {
	if err := checkRange("the length of id", len(record.ID), 1, api.MaxClientIDLength); err != nil {
		return err
	}
	if _, exists := r.clientIndexes[record.ID]; exists {
		return fmt.Errorf("id %q is repeated", record.ID)
	}
	if record.Behavior != Honest && !slices.Contains(faults, record.Behavior) {
		return fmt.Errorf("behavior is %q, expected one of %q", record.Behavior, faults)
	}
	phase, err := r.convertPhase(record.phaseRecord)
	if err != nil {
		return err
	}
	client := Client{ID: record.ID, Behavior: record.Behavior, Phases: []Phase{phase}}
	if record.Drift != nil {
		record.Drift.Community = cmp.Or(record.Drift.Community, record.Community)
		if phase, err = r.convertPhase(*record.Drift); err != nil {
			return fmt.Errorf("drift: %w", err)
		}
		client.Phases = append(client.Phases, phase)
	}
	r.clientIndexes[record.ID] = len(r.clients)
	r.clients = append(r.clients, client)
	return nil
}

func (r *directoryReader) convertPhase(record phaseRecord) (Phase, error) {
	if record.Community == "" {
		return Phase{}, errors.New("community is missing")
	}
	train, trainErr := r.convertTokens("train", record.Train)
	test, testErr := r.convertTokens("test", record.Test)
	return Phase{
		StartSeconds: record.AtSeconds,
		Community:    record.Community,
		Train:        r.architecture.NewDataset(train),
		Test:         r.architecture.NewDataset(test),
	}, cmp.Or(trainErr, testErr)
}

func (r *directoryReader) convertTokens(field string, values []integer) ([]uint16, error) {
	if values == nil {
		return nil, fmt.Errorf("%s is missing", field)
	}
	tokens := make([]uint16, len(values))
	for i, value := range values {
		if value < 0 || int(value) >= r.vocabularySize {
			return nil, fmt.Errorf("%s[%d] is %d, outside the vocabulary of %d tokens", field, i, value, r.vocabularySize)
		}
		if tokens[i] = uint16(value); r.permutation != nil {
			tokens[i] = uint16(r.permutation[value] % r.architecture.VocabularySize)
		}
	}
	return tokens, nil
}

func (r *directoryReader) parseTrace(text io.Reader) error {
	err := decodeCSV(text, []string{"client_id", "fetch_s", "upload_s"}, func(fields []string) error {
		client, exists := r.clientIndexes[fields[0]]
		if !exists {
			return fmt.Errorf("client_id %q is not in clients.jsonl", fields[0])
		}
		checkIn := CheckIn{Client: client, IsDropOut: fields[2] == ""}
		var err error
		checkIn.FetchSeconds, err = parseSeconds("fetch_s", fields[1], 0)
		if err == nil && !checkIn.IsDropOut {
			checkIn.UploadSeconds, err = parseSeconds("upload_s", fields[2], checkIn.FetchSeconds)
		}
		r.trace = append(r.trace, checkIn)
		return err
	})
	if err == nil && len(r.trace) == 0 {
		return errors.New("the file has no check-ins")
	}
	return err
}

func parseSeconds(column, field string, minimum float64) (float64, error) {
	seconds, err := strconv.ParseFloat(field, 64)
	if err != nil || math.IsNaN(seconds) {
		return 0, fmt.Errorf("%s is %q, expected a number of seconds such as 12.5", column, field)
	}
	return seconds, checkRange(column, seconds, minimum, maxTraceSeconds)
}

func checkRange[T int | float64](name string, value, minimum, maximum T) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %v, expected a value from %v to %v", name, value, minimum, maximum)
}
