// Package fakecluster is an in-memory stand-in for a cluster, for the tests of the client and the
// benchmark. It exists to give the wrong answers that a real cluster must never give.
package fakecluster

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/task"
)

// Cluster serves one group, whose model is the plain sum of the deltas. It publishes each update at once.
type Cluster struct {
	mux   *http.ServeMux
	mutex sync.Mutex
	task  *task.Task
	state State
}

// State is what a test may read and corrupt.
type State struct {
	Parameters      []float32
	Version         uint64
	AppliedCount    uint64
	ClientConfig    json.RawMessage
	SettingsVersion uint64
	Uploads         map[string]*Upload
}

// Upload is the last accepted upload of a client.
type Upload struct {
	Receipt api.Receipt
	Body    []byte
}

// New returns a cluster without a task.
func New() *Cluster {
	c := &Cluster{mux: http.NewServeMux(), state: State{Uploads: map[string]*Upload{}}}
	c.addRoute("GET /readyz", func(*http.Request, []byte, http.Header) (any, error) { return "ready", nil })
	c.addRoute("PUT /v1/task", c.createTask)
	c.addRoute("GET /v1/task", c.getTask)
	c.addRoute("GET /v1/task/reference", func(*http.Request, []byte, http.Header) (any, error) {
		return c.task.EncodeReference(api.ReferenceCompact), nil
	})
	c.addRoute("GET /v1/task/frozen", func(*http.Request, []byte, http.Header) (any, error) {
		parts, err := c.task.AddFrozenTensors(nil)
		return bytes.Join(parts, nil), err
	})
	c.addRoute("POST /v1/clients/{id}/checkins", c.checkIn)
	c.addRoute("GET /v1/groups/1/model", c.getModel)
	c.addRoute("PUT /v1/clients/{id}/updates/{sequence}", c.acceptUpload)
	c.addRoute("GET /v1/clients/{id}/updates/latest", func(r *http.Request, _ []byte, _ http.Header) (any, error) {
		return c.getUpload(r).Receipt, nil
	})
	// A FlushReply is a subset of a Status.
	for _, pattern := range []string{"GET /v1/status", "POST /v1/flush"} {
		c.addRoute(pattern, func(*http.Request, []byte, http.Header) (any, error) {
			return api.Status{
				Version: c.state.Version, AppliedUpdateCount: c.state.AppliedCount, ClientCount: uint64(len(c.state.Uploads)),
			}, nil
		})
	}
	return c
}

// AccessState calls access while no request is being handled.
func (c *Cluster) AccessState(access func(*State)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	access(&c.state)
}

func (c *Cluster) ServeHTTP(w http.ResponseWriter, r *http.Request) { c.mux.ServeHTTP(w, r) }

// WriteProblem writes err, which wraps an *api.Problem, as a problem document.
func WriteProblem(w http.ResponseWriter, err error) {
	problem, _ := errors.AsType[*api.Problem](err)
	w.WriteHeader(problem.Status)
	_ = json.NewEncoder(w).Encode(problem)
}

// addRoute replies with the handler's result: nothing for nil, bytes verbatim, and anything else as JSON.
func (c *Cluster) addRoute(pattern string, handle func(r *http.Request, body []byte, header http.Header) (any, error)) {
	c.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		var result any
		c.AccessState(func(*State) { result, err = handle(r, body, w.Header()) })
		data, isRaw := result.([]byte)
		switch {
		case err != nil:
			WriteProblem(w, err)
		case result == nil:
			w.WriteHeader(http.StatusNoContent)
		case isRaw:
			_, _ = w.Write(data)
		default:
			_ = json.NewEncoder(w).Encode(result)
		}
	})
}

func (c *Cluster) createTask(r *http.Request, body []byte, header http.Header) (any, error) {
	created, err := task.Parse(body)
	if err != nil {
		return nil, err
	}
	if c.task == nil {
		c.task, c.state.Parameters, c.state.ClientConfig = created, append([]float32{}, created.InitialParameters...), created.ClientConfig
	} else if created.ID != c.task.ID {
		return nil, api.NewProblem(api.CodeTaskConflict, "the cluster has another task")
	}
	return c.getTask(r, nil, header)
}

func (c *Cluster) getTask(*http.Request, []byte, http.Header) (any, error) {
	return api.Task{
		TaskID: c.task.ID, Tensors: c.task.Tensors, ParameterCount: c.task.ParameterCount, SignatureSize: c.task.SignatureSize,
		ClientConfig: c.state.ClientConfig, SettingsVersion: c.state.SettingsVersion,
	}, nil
}

func (c *Cluster) getUpload(r *http.Request) *Upload {
	if upload := c.state.Uploads[r.PathValue("id")]; upload != nil {
		return upload
	}
	return &Upload{}
}

func (c *Cluster) checkIn(r *http.Request, body []byte, header http.Header) (any, error) {
	if len(body) > 0 {
		if _, err := c.task.ParseSignature(body); err != nil {
			return nil, err
		}
		header.Set(api.HeaderTicket, "ticket")
	}
	header.Set(api.HeaderLastSequence, strconv.FormatUint(c.getUpload(r).Receipt.Sequence, 10))
	header.Set(api.HeaderSettingsVersion, strconv.FormatUint(c.state.SettingsVersion, 10))
	return c.getModel(r, nil, header)
}

func (c *Cluster) getModel(r *http.Request, _ []byte, header http.Header) (any, error) {
	model, err := c.task.EncodeModel(c.state.Parameters, api.Encoding(r.Header.Get(api.HeaderEncoding)))
	etag := fmt.Sprintf(`"%x"`, sha256.Sum256(model))
	header.Set("ETag", etag)
	header.Set(api.HeaderGroup, "1")
	header.Set(api.HeaderVersion, strconv.FormatUint(c.state.Version, 10))
	if r.Header.Get(api.HeaderHave) == etag {
		return nil, nil
	}
	return model, err
}

func (c *Cluster) acceptUpload(r *http.Request, body []byte, _ http.Header) (any, error) {
	sequence, _ := strconv.ParseUint(r.PathValue("sequence"), 10, 64)
	last := *c.getUpload(r)
	switch {
	case sequence < last.Receipt.Sequence:
		return nil, api.NewProblem(api.CodeSequenceSuperseded, "sequence %d", sequence)
	case sequence == last.Receipt.Sequence && !bytes.Equal(body, last.Body):
		return nil, api.NewProblem(api.CodeSequenceConflict, "sequence %d", sequence)
	case sequence == last.Receipt.Sequence:
		last.Receipt.Duplicate = true
		return last.Receipt, nil
	}
	update, err := c.task.ParseUpdate(body)
	if err != nil {
		return nil, err
	}
	update.AddTo(c.state.Parameters, 1)
	c.state.Version++
	c.state.AppliedCount++
	receipt := api.Receipt{Sequence: sequence, Group: 1, Epoch: c.state.Version, Index: c.state.AppliedCount}
	c.state.Uploads[r.PathValue("id")] = &Upload{receipt, body}
	return receipt, nil
}
