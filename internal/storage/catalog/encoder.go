package catalog

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/bufferpool"
	"github.com/acfl/acfl/internal/base/syncutil"
	"github.com/acfl/acfl/internal/cluster/ledger"
	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/storage/placement"
)

// A group's encoder is the first voter in its rendezvous order that answers. It packs the group's models and differences,
// and the other nodes fetch those bodies. A body is a function of its key, so nodes that disagree about the encoder only repeat work.

const (
	// An encoder that exceeds the sum of these counts as failed, for that request.
	encoderTimeout             = time.Second
	encoderTimeoutPerParameter = 200 * time.Nanosecond
	// After maxTimeoutCount such failures, a node encodes the body itself.
	maxTimeoutCount = 2
	// A client waits for a difference, and an encoder for the caller's version, for these fractions of that timeout.
	differenceWaitDivisor, versionWaitDivisor = 2, 8
)

// methodEncodeBody takes the caller's catalog version in 8 little-endian bytes, the model's name, a space and the base's name.
// Its reply is the result of encodeBody.
var methodEncodeBody = transport.Method{Name: "catalog.encode_body.1", Bulk: true}

// ShareEncodings makes the store fetch packed bodies from their encoders, and serve those requests. Call it before any other method.
func (s *Store) ShareEncodings(peers *transport.Transport, nodeID uint64) {
	s.bodies.peers, s.bodies.nodeID = peers, nodeID
	peers.Handle(methodEncodeBody, s.handleEncodeBody)
}

// listPeerEncoders returns the healthy voters that precede this node in the order of the encoders of the model name.
func (s *Store) listPeerEncoders(state *State, name string) []uint64 {
	if s.bodies.peers == nil {
		return nil
	}
	voters := placement.RankNodes(state.releasedModels[getNameStem(name)].group, state.View.Control.Voters)
	if index := slices.Index(voters, s.bodies.nodeID); index >= 0 {
		voters = voters[:index]
	}
	return slices.DeleteFunc(voters, func(node uint64) bool {
		return !s.bodies.peers.IsReachable(node) || s.bodies.peers.GetLatencyReport(node).IsDegraded
	})
}

func (s *Store) computeEncoderTimeout(state *State) time.Duration {
	timeout := encoderTimeout
	if s.bodies.peers != nil {
		timeout = s.bodies.peers.ScaleTimeout(timeout)
	}
	return timeout + time.Duration(state.Task.ParameterCount)*encoderTimeoutPerParameter
}

// getBody returns the body of source, relative to the model baseName unless that is empty.
// It returns nil if the encoder cannot provide that difference.
func (s *Store) getBody(ctx context.Context, state *State, source modelSource, baseName string) ([]byte, error) {
	key := bodyKey{source.name, baseName}
	if !key.isPacked() {
		return s.encodeBody(ctx, state, source, baseName)
	}
	return s.bodies.loadBody(ctx, &s.bodies.fetches, key, func(ctx context.Context) ([]byte, error) {
		if baseName == "" {
			if body := s.readStoredBody(ctx, state, source.name); body != nil {
				return body, nil
			}
		}
		callContext, cancel := context.WithTimeout(ctx, maxTimeoutCount*s.computeEncoderTimeout(state))
		defer cancel()
		for _, encoder := range s.listPeerEncoders(state, source.name) {
			if body, err := s.requestBody(callContext, state, encoder, key); err == nil {
				return body, nil
			}
		}
		return s.encodeBody(ctx, state, source, baseName)
	})
}

func (s *Store) requestBody(ctx context.Context, state *State, encoder uint64, key bodyKey) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, s.computeEncoderTimeout(state))
	defer cancel()
	request := fmt.Append(binary.LittleEndian.AppendUint64(nil, state.GetVersion()), key.name+" "+key.baseName)
	reply, err := s.bodies.peers.Call(ctx, encoder, methodEncodeBody, request)
	if err != nil || len(reply) == 0 {
		return nil, err
	}
	defer bufferpool.Put(reply)
	// The caches count a slice's capacity, and that of a pooled buffer is rounded up.
	return bytes.Clone(reply), nil
}

// loadForPeer returns a state of at least version. A node that is starting or catching up fails quickly, and the caller asks the next one.
func (s *Store) loadForPeer(ctx context.Context, version uint64) (*State, error) {
	loaded := s.GetLoaded()
	if loaded == nil || loaded.GetVersion()+ledger.RetainedVersionCount < version {
		return nil, fmt.Errorf("the node has not caught up with version %d", version)
	}
	waitContext, cancel := context.WithTimeout(ctx, s.computeEncoderTimeout(loaded)/versionWaitDivisor)
	defer cancel()
	view, err := s.ledger.WaitForVersion(waitContext, version)
	if err != nil {
		return nil, err
	}
	return s.Load(ctx, view)
}

func (s *Store) handleEncodeBody(ctx context.Context, _ uint64, request []byte) ([]byte, error) {
	var version uint64
	length, err := binary.Decode(request, binary.LittleEndian, &version)
	if err != nil {
		return nil, err
	}
	state, err := s.loadForPeer(ctx, version)
	if err != nil {
		return nil, err
	}
	name, baseName, _ := strings.Cut(string(request[length:]), " ")
	source := findReleasedModel(state, name)
	if source.vector == nil {
		return nil, fmt.Errorf("model %q is not a release of version %d", name, state.GetVersion())
	}
	return s.encodeBody(ctx, state, source, baseName)
}

// encodeBody is getBody on this node. Only the body of a base can come from a peer, so no two nodes wait for each other.
func (s *Store) encodeBody(ctx context.Context, state *State, source modelSource, baseName string) ([]byte, error) {
	key, memory, parameterCount := bodyKey{source.name, baseName}, s.bodies.memory, state.Task.ParameterCount
	return s.bodies.loadBody(ctx, &s.bodies.encodings, key, func(ctx context.Context) (_ []byte, err error) {
		var baseBody []byte
		encode := func() ([]byte, error) { return encodeModel(ctx, state, source, baseName, baseBody) }
		switch group := state.releasedModels[getNameStem(source.name)].group; {
		case baseName == "":
			return memory.downloads.runEncoding(ctx, parameterCount, encode)
		case baseName == source.name:
			go s.cacheBase(ctx, state, baseName)
			return memory.checkIns.runEncoding(ctx, parameterCount, encode)
		case !s.hasBase(state, baseName):
			return nil, nil
		case baseName == state.formatHeadName(state.View.FindSeed(group)):
			// The few differences from a group's head, such as a trial's points, take less work than their whole bodies and downloads.
			if baseBody, err = s.loadBase(ctx, state, baseName); baseBody == nil {
				return nil, err
			}
			return memory.downloads.runEncoding(ctx, parameterCount, encode)
		case !s.bodies.differenceBudget.AllowN(time.Now(), parameterCount):
			return nil, nil
		}
		// A failure is a refusal, or the caller would pass the work on to the other encoders.
		body, _ := memory.differences.runEncoding(ctx, parameterCount, func() ([]byte, error) {
			if baseBody, err = s.loadBase(ctx, state, baseName); baseBody == nil {
				return nil, err
			}
			return encode()
		})
		return body, nil
	})
}

// cacheBase reads the stored body of a head. The catalog may not keep one that is soon replaced, and this cache then has the only copy.
func (s *Store) cacheBase(ctx context.Context, state *State, name string) {
	_, _ = s.bodies.memory.differences.runEncoding(ctx, state.Task.ParameterCount, func() ([]byte, error) {
		return s.readStoredBody(ctx, state, name), nil
	})
}

func (s *Store) hasBase(state *State, name string) bool {
	_, isCached := s.bodies.findBody(bodyKey{name: name})
	return bodyKey{name: name}.isPacked() && (isCached || state.findStoredBase(name) != nil || findReleasedModel(state, name).vector != nil)
}

// loadBase returns the whole packed body of the model name, or nil.
func (s *Store) loadBase(ctx context.Context, state *State, name string) ([]byte, error) {
	if base := findReleasedModel(state, name); base.vector != nil {
		return s.getBody(ctx, state, base, "")
	}
	if body, isCached := s.bodies.findBody(bodyKey{name: name}); isCached {
		return body, nil
	}
	return s.readStoredBody(ctx, state, name), nil
}

func encodeModel(ctx context.Context, state *State, source modelSource, baseName string, baseBody []byte) (_ []byte, err error) {
	defer syncutil.RecoverPanic(&err)
	parameters, err := source.vector.ReadValues(ctx)
	switch {
	case err != nil:
		return nil, err
	case source.name == baseName:
		return state.Task.EncodeUnchangedModel(parameters, baseName)
	case source.encoding == api.EncodingPacked:
		return state.Task.EncodePackedModel(parameters, baseName, baseBody)
	}
	return state.Task.EncodeModel(parameters, source.encoding)
}
