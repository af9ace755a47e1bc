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
	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/storage/placement"
)

// A group's encoders are the first reachable voters in its rendezvous order. The first one packs the group's models and
// differences, and the other nodes fetch those bodies. All encoders keep the group's bases, so that they outlast one node.
// A body is a function of its key, so nodes that disagree about the encoders only repeat work.
const encoderCount = 2

const (
	// An encoder that exceeds the sum of these counts as failed, for that request.
	encoderTimeout             = time.Second
	encoderTimeoutPerParameter = 200 * time.Nanosecond
)

// methodEncodeBody takes the caller's catalog version in 8 little-endian bytes, the model's name, a space and the base's name.
// Its reply is the result of encodeBody.
var methodEncodeBody = transport.Method{Name: "catalog.encode_body.1", Bulk: true}

// ShareEncodings makes the store fetch packed bodies from their encoders, and serve those requests. Call it before any other method.
func (s *Store) ShareEncodings(peers *transport.Transport, nodeID uint64) {
	s.bodies.peers, s.bodies.nodeID = peers, nodeID
	peers.Handle(methodEncodeBody, s.handleEncodeBody)
}

// listEncoders returns the encoders of the model name, in the order in which to ask them.
func (s *Store) listEncoders(state *State, name string) []uint64 {
	if s.bodies.peers == nil {
		return []uint64{s.bodies.nodeID}
	}
	voters := placement.RankNodes(state.releasedModels[getNameStem(name)].group, state.View.Control.Voters)
	voters = slices.DeleteFunc(voters, func(node uint64) bool {
		return !s.bodies.peers.IsReachable(node) || s.bodies.peers.GetLatencyReport(node).IsDegraded
	})
	return voters[:min(len(voters), encoderCount)]
}

// getBody returns the body of source, relative to the model baseName unless that is empty.
// It returns nil if no encoder can provide that difference.
func (s *Store) getBody(ctx context.Context, state *State, source modelSource, baseName string) ([]byte, error) {
	key := bodyKey{source.name, baseName}
	if !key.isPacked() {
		return s.encodeBody(ctx, state, source, baseName)
	}
	return s.bodies.loadBody(ctx, &s.bodies.fetches, key, func(ctx context.Context) ([]byte, error) {
		for _, encoder := range s.listEncoders(state, source.name) {
			// A failure matters only for a body that the client needs, and this node then encodes that itself.
			if body, _ := s.requestBody(ctx, state, encoder, source, baseName); len(body) > 0 {
				return body, nil
			}
		}
		if key.isOptional() {
			return nil, nil
		}
		return s.encodeBody(ctx, state, source, baseName)
	})
}

func (s *Store) requestBody(ctx context.Context, state *State, encoder uint64, source modelSource, baseName string) ([]byte, error) {
	if encoder == s.bodies.nodeID {
		return s.encodeBody(ctx, state, source, baseName)
	}
	timeout := s.bodies.peers.ScaleTimeout(encoderTimeout) + time.Duration(state.Task.ParameterCount)*encoderTimeoutPerParameter
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request := fmt.Append(binary.LittleEndian.AppendUint64(nil, state.GetVersion()), source.name+" "+baseName)
	reply, err := s.bodies.peers.Call(ctx, encoder, methodEncodeBody, request)
	if err != nil {
		return nil, err
	}
	defer bufferpool.Put(reply)
	// The caches count a slice's capacity, and that of a pooled buffer is rounded up.
	return bytes.Clone(reply), nil
}

func (s *Store) handleEncodeBody(ctx context.Context, _ uint64, request []byte) ([]byte, error) {
	var version uint64
	length, err := binary.Decode(request, binary.LittleEndian, &version)
	if err != nil {
		return nil, err
	}
	view, err := s.ledger.WaitForVersion(ctx, version)
	if err != nil {
		return nil, err
	}
	state, err := s.Load(ctx, view)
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
	key := bodyKey{source.name, baseName}
	return s.bodies.loadBody(ctx, &s.bodies.encodings, key, func(ctx context.Context) (_ []byte, err error) {
		var baseBody []byte
		if key.isOptional() {
			if baseBody, err = s.admitDifference(ctx, state, baseName); baseBody == nil {
				return nil, err
			}
		}
		return s.encodeModel(ctx, state, source, baseName, baseBody)
	})
}

// admitDifference returns the whole packed body of the model baseName, or nil if that is unavailable or the budget of differences is spent.
func (s *Store) admitDifference(ctx context.Context, state *State, baseName string) ([]byte, error) {
	base := findReleasedModel(state, baseName)
	body, isCached := s.bodies.findBody(bodyKey{name: baseName})
	isAvailable := bodyKey{name: baseName}.isPacked() && (isCached || base.vector != nil)
	if !isAvailable || !s.bodies.differenceBudget.AllowN(time.Now(), state.Task.ParameterCount) {
		return nil, nil
	}
	if isCached {
		return body, nil
	}
	return s.getBody(ctx, state, base, "")
}

func (s *Store) encodeModel(ctx context.Context, state *State, source modelSource, baseName string, baseBody []byte) ([]byte, error) {
	parameters, err := source.vector.ReadValues(ctx)
	if err != nil {
		return nil, err
	}
	if source.name == baseName {
		return state.Task.EncodeUnchangedModel(parameters, baseName)
	}
	if baseBody != nil {
		s.bodies.differenceSlot <- struct{}{}
		defer func() { <-s.bodies.differenceSlot }()
	}
	if source.encoding == api.EncodingPacked {
		return state.Task.EncodePackedModel(parameters, baseName, baseBody)
	}
	return state.Task.EncodeModel(parameters, source.encoding)
}
