package transport

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

// A node serves only processes that it has dialed. A certificate names just a node ID, so a copy of the cluster
// and a replaced machine have valid ones. Each process therefore has a random nonce for each peer. It presents the
// nonce when it dials, and the nonce's hash when it accepts, so that dialing it does not reveal the nonce.
type nonce [sha256.Size]byte

func (n nonce) computeHash() nonce { return sha256.Sum256(n[:]) }

func (t *Transport) deriveNonce(peerID uint64) nonce {
	return sha256.Sum256(binary.LittleEndian.AppendUint64([]byte(t.processKey), peerID))
}

// A process is the one that the latest dial found at a peer's address.
type process struct {
	nonceHash nonce
	// ctx ends, and with it every connection to or from the process, when another one answers or the peer is removed.
	ctx    context.Context
	cancel context.CancelFunc
}

// dialProcess is dialAddress for p, and makes the process that answers the member.
func (p *peer) dialProcess(ctx context.Context, kind connectionKind) (*socket, *process, error) {
	s, nonceHash, err := p.transport.dialAddress(ctx, p.id, p.address, kind)
	if err != nil {
		return nil, nil, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.releaseMismatch = nil
	if p.process == nil || p.process.nonceHash != nonceHash {
		if p.process != nil {
			p.process.cancel()
		}
		p.process = &process{nonceHash: nonceHash}
		p.process.ctx, p.process.cancel = context.WithCancel(p.ctx)
	}
	return s, p.process, nil
}

// confirmCaller returns the member's process if it sent remote. An unknown nonce causes a dial.
func (t *Transport) confirmCaller(remote hello) (*process, error) {
	p := t.getPeer(remote.nodeID)
	if p == nil {
		return nil, fmt.Errorf("node %d is not a member", remote.nodeID)
	}
	p.mutex.Lock()
	known := p.process
	p.mutex.Unlock()
	if known != nil && known.nonceHash == remote.nonce.computeHash() {
		return known, nil
	}
	// The dial outlasts the caller's handshake, so on a slow link the caller's next attempt finds its result.
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()
	_, found, err := p.dialProcess(ctx, identityConnection)
	if err != nil {
		return nil, fmt.Errorf("cannot reach node %d at its registered address %s: %w", p.id, p.address, err)
	}
	if found.nonceHash != remote.nonce.computeHash() {
		return nil, fmt.Errorf("another process runs node %d at its registered address %s", p.id, p.address)
	}
	return found, nil
}

// HandleDiscovery registers the handler for Discover. It is the only one that serves a caller that this node has not dialed,
// so it must not trust from, or return data of clients. It gets no request.
func (t *Transport) HandleDiscovery(handler Handler) { t.Handle(discoveryMethod, handler) }

var discoveryMethod = Method{Name: "transport.v2.discovery"}

// Discover returns the reply of the discovery handler of nodeID at address, on a connection of its own.
// Neither node needs to be a peer of the other.
func (t *Transport) Discover(ctx context.Context, nodeID uint64, address string) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s, _, err := t.dialAddress(ctx, nodeID, address, discoveryConnection)
	if err != nil {
		return nil, err
	}
	reply, err := (&frameReader{source: s.stream}).readFrame()
	if err == nil && reply.kind != kindReply {
		return nil, &RemoteError{NodeID: nodeID, Method: discoveryMethod.Name, Message: string(reply.body)}
	}
	return reply.body, err
}
