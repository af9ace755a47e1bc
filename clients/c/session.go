package main

// #include "bridge.h"
import "C"

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"runtime/debug"
	"time"
	"unsafe"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
)

// session is an acfl_client. Only ctx and cancel are used concurrently.
type session struct {
	ctx           context.Context
	cancel        context.CancelFunc
	clientID      string
	options       client.Options
	clientOptions client.ClientOptions
	// maxCandidateCount is 0 for the default.
	maxCandidateCount int
	// cluster and device are nil until connect has succeeded.
	cluster *client.Cluster
	device  *client.Client
}

func buildStore(stateDirectory string) (client.FileStore, error) {
	if stateDirectory == "" {
		return client.FileStore{}, errors.New("state_directory is required")
	}
	return client.FileStore{Path: filepath.Join(stateDirectory, "state")}, nil
}

func parseRootCertificates(pem *C.char) (*x509.CertPool, error) {
	if pem == nil {
		return nil, nil
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM([]byte(C.GoString(pem))) {
		return nil, errors.New("root_certificates holds no PEM certificate")
	}
	return roots, nil
}

func newSession(options *C.acfl_options) (*session, error) {
	if options == nil || options.endpoint_count == 0 {
		return nil, errors.New("options must have endpoints")
	}
	endpoints, endpointsErr := viewArray(options.endpoints, options.endpoint_count, "endpoints")
	attributes, attributesErr := viewArray(options.attributes, options.attribute_count, "attributes")
	store, storeErr := buildStore(C.GoString(options.state_directory))
	roots, rootsErr := parseRootCertificates(options.root_certificates)
	externalTensors, tensorsErr := viewTensors(options.external_tensors, "external_tensors")
	if err := errors.Join(endpointsErr, attributesErr, storeErr, rootsErr, tensorsErr); err != nil {
		return nil, err
	}
	s := &session{
		clientID: C.GoString(options.client_id), maxCandidateCount: int(options.max_candidate_count),
		options: client.Options{
			Task: C.GoString(options.task_name), RootCAs: roots, Encoding: api.Encoding(C.GoString(options.encoding)),
			CacheDirectory: C.GoString(options.state_directory), UseModelURLs: bool(options.use_model_urls), ExternalTensors: externalTensors,
			// Only the models that C code can modify are copied.
			ShareModels:    true,
			AttemptTimeout: time.Duration(options.attempt_timeout_ms) * time.Millisecond,
			RetryTimeout:   time.Duration(options.retry_timeout_ms) * time.Millisecond,
		},
		clientOptions: client.ClientOptions{Store: store, Locale: C.GoString(options.locale), Attributes: map[string]string{}},
	}
	for _, endpoint := range endpoints {
		s.options.Endpoints = append(s.options.Endpoints, C.GoString(endpoint))
	}
	for _, attribute := range attributes {
		s.clientOptions.Attributes[C.GoString(attribute.name)] = C.GoString(attribute.value)
	}
	callbacks := &C.acfl_options{context: options.context, get_token: options.get_token, get_time_ms: options.get_time_ms}
	if callbacks.get_token != nil {
		s.options.Token = func(context.Context) (string, error) {
			var token *C.char
			if err := runCallback(s.ctx, func(*arena) *C.char { return C.call_get_token(callbacks, &token) }); err != nil {
				return "", err
			}
			return C.GoString(token), nil
		}
	}
	if callbacks.get_time_ms != nil {
		s.clientOptions.Now = func() time.Time { return time.UnixMilli(int64(C.call_get_time_ms(callbacks))) }
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s, nil
}

func (s *session) connect() error {
	if s.cluster != nil {
		return nil
	}
	cluster, err := client.Connect(s.ctx, s.options)
	if err != nil {
		return err
	}
	if s.device, err = cluster.NewClient(s.clientID, s.clientOptions); err != nil {
		cluster.Close()
		return err
	}
	s.cluster = cluster
	return nil
}

func (s *session) disconnect() {
	if s.cluster != nil {
		s.cluster.Close()
		s.cluster, s.device = nil, nil
	}
}

func (s *session) close() {
	s.cancel()
	s.disconnect()
	// The app outlives its job, and the runtime would return the memory only slowly.
	debug.FreeOSMemory()
}

func findSession(handle *C.acfl_client) (*session, error) {
	return findValue[*session](unsafe.Pointer(handle), "client")
}

// runCall is returnResult for a function of a client.
func runCall[Result any](handle *C.acfl_client, destination *Result, compute func(*session) (Result, error)) *C.acfl_error {
	return returnResult(destination, func() (result Result, _ error) {
		s, err := findSession(handle)
		if err != nil {
			return result, err
		}
		if s.ctx.Err() != nil {
			return result, errCancelled
		}
		if result, err = compute(s); client.HasCode(err, api.CodeTaskMismatch) {
			s.disconnect()
		}
		if err != nil && s.ctx.Err() != nil && !errors.Is(err, errCancelled) {
			err = fmt.Errorf("%w: %w", errCancelled, err)
		}
		return result, err
	})
}

// runConnectedCall is runCall for a function that needs the task.
func runConnectedCall[Result any](handle *C.acfl_client, destination *Result, compute func(*session) (Result, error)) *C.acfl_error {
	return runCall(handle, destination, func(s *session) (result Result, _ error) {
		if err := s.connect(); err != nil {
			return result, err
		}
		return compute(s)
	})
}

//export acfl_create_client
func acfl_create_client(options *C.const_options, handle **C.acfl_client) *C.acfl_error {
	return returnResult(handle, func() (*C.acfl_client, error) {
		s, err := newSession(options)
		if err != nil {
			return nil, err
		}
		return (*C.acfl_client)(unsafe.Pointer(publishResult(&arena{value: s}, C.char(0)))), nil
	})
}

//export acfl_cancel
func acfl_cancel(handle *C.acfl_client) {
	if s, err := findSession(handle); err == nil {
		s.cancel()
	}
}

//export acfl_is_cancelled
func acfl_is_cancelled(handle *C.acfl_client) C.bool {
	s, err := findSession(handle)
	return err != nil || s.ctx.Err() != nil
}
