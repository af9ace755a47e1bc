package spool

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"time"

	"github.com/acfl/acfl/internal/cluster/transport"
)

const (
	// queryTimeout is the time after which a silent node counts as holding nothing.
	queryTimeout = 500 * time.Millisecond
	chunkTimeout = 5 * time.Second
	chunkBytes   = 256 << 10
)

var (
	methodGetLength = transport.Method{Name: "spool.getLength"}
	methodReadRange = transport.Method{Name: "spool.readRange", Bulk: true}
	methodDiscard   = transport.Method{Name: "spool.discard"}
)

// peerRequest is the JSON request of every method. Without a Name, methodDiscard applies to all bodies of the client.
type peerRequest struct {
	ClientID, Name string
	Offset, Length int64
}

// Prefix is the first Length bytes of a named body, on some node.
type Prefix struct {
	Length         int64
	nodeID         uint64
	clientID, name string
}

// FindPrefix asks the voters for the named body, and returns its longest prefix of at most maxLength bytes.
func (s *Spool) FindPrefix(ctx context.Context, clientID, name string, maxLength int64) Prefix {
	longest := Prefix{clientID: clientID, name: name}
	for nodeID, reply := range s.callVoters(ctx, methodGetLength, peerRequest{ClientID: clientID, Name: name}) {
		if length, _ := binary.Varint(reply); length > longest.Length {
			longest.nodeID, longest.Length = nodeID, min(length, maxLength)
		}
		if longest.Length == maxLength {
			break
		}
	}
	return longest
}

// MovePrefix writes prefix to the empty body b, and deletes it from the node that held it.
func (b *Body) MovePrefix(ctx context.Context, prefix Prefix) error {
	s, request := b.spool, peerRequest{ClientID: prefix.clientID, Name: prefix.name}
	for ; request.Offset < prefix.Length; request.Offset += request.Length {
		request.Length = min(chunkBytes, prefix.Length-request.Offset)
		chunk, err := s.callNode(ctx, prefix.nodeID, methodReadRange, request, chunkTimeout)
		if err == nil {
			_, err = b.Write(chunk)
		}
		if err != nil {
			return fmt.Errorf("copy the partial body from node %d: %w", prefix.nodeID, err)
		}
	}
	s.resumedBytes.Add(float64(prefix.Length))
	_, _ = s.callNode(ctx, prefix.nodeID, methodDiscard, request, queryTimeout) // A copy that remains expires.
	return nil
}

// DiscardClient deletes the bodies of a client whose erasure the ledger has recorded.
// A node that does not answer deletes them once it has applied that record.
func (s *Spool) DiscardClient(ctx context.Context, clientID string) {
	for range s.callVoters(ctx, methodDiscard, peerRequest{ClientID: clientID}) {
		continue
	}
}

// callVoters yields the replies in the order of their arrival. That of a failed call is nil.
func (s *Spool) callVoters(ctx context.Context, method transport.Method, request peerRequest) func(func(uint64, []byte) bool) {
	type result struct {
		nodeID uint64
		reply  []byte
	}
	return func(yield func(nodeID uint64, reply []byte) bool) {
		voters := s.Cluster.GetVoters()
		results := make(chan result, len(voters))
		for _, nodeID := range voters {
			go func() {
				reply, _ := s.callNode(ctx, nodeID, method, request, queryTimeout)
				results <- result{nodeID, reply}
			}()
		}
		for range voters {
			if next := <-results; !yield(next.nodeID, next.reply) {
				return
			}
		}
	}
}

func (s *Spool) callNode(
	ctx context.Context, nodeID uint64, method transport.Method, request peerRequest, timeout time.Duration,
) ([]byte, error) {
	encoded, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, s.Transport.ScaleTimeout(timeout))
	defer cancel()
	return s.Transport.Call(ctx, nodeID, method, encoded)
}

func (s *Spool) registerHandlers() {
	for method, handle := range map[transport.Method]func(peerRequest) ([]byte, error){
		methodGetLength: s.handleGetLength, methodReadRange: s.handleReadRange, methodDiscard: s.handleDiscard,
	} {
		s.Transport.Handle(method, func(_ context.Context, _ uint64, encoded []byte) ([]byte, error) {
			var request peerRequest
			if err := json.Unmarshal(encoded, &request); err != nil {
				return nil, err
			}
			return handle(request)
		})
	}
}

// findBody returns the body that request names, or nil.
func (s *Spool) findBody(request peerRequest) *Body {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if body := s.namedBodies[request.ClientID]; body != nil && body.name == request.Name {
		return body
	}
	return nil
}

func (s *Spool) handleGetLength(request peerRequest) ([]byte, error) {
	if body := s.findBody(request); body != nil && !s.isObsolete(body) {
		return binary.AppendVarint(nil, body.length.Load()), nil
	}
	return nil, nil
}

func (s *Spool) handleReadRange(request peerRequest) ([]byte, error) {
	if body := s.findBody(request); body != nil {
		return body.readRange(request.Offset, request.Length)
	}
	return nil, ErrDiscarded
}

func (s *Spool) handleDiscard(request peerRequest) ([]byte, error) {
	if request.Name == "" {
		s.discardBodies(func(body *Body) bool { return body.clientID == request.ClientID })
	} else if body := s.findBody(request); body != nil {
		body.discard()
	}
	return nil, nil
}
