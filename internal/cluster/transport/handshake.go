package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"
)

// The dialing node sends a hello, then the accepting node sends its own, with a refusal if it will not serve the dialer.
// The fields up to the node ID are the same in every version.
//
//	+----------+-----------+-----------+--------+---------------------+----------+------------------+------------+---------+
//	| "acfl" 4 | version 2 | node ID 8 | kind 1 | cluster ID length 1 | nonce 32 | refusal length 1 | cluster ID | refusal |
//	+----------+-----------+-----------+--------+---------------------+----------+------------------+------------+---------+
const (
	helloMagic        = "acfl"
	protocolVersion   = 2
	helloHeaderBytes  = 16
	maxClusterIDBytes = math.MaxUint8
	maxRefusalBytes   = math.MaxUint8
	handshakeTicks    = 30
)

var errOldRelease = errors.New(
	"the peer runs release 0.3 or earlier; to upgrade, stop the whole cluster, then start every node with this release")

type connectionKind byte

const (
	controlConnection connectionKind = iota
	bulkConnection
	// An identityConnection ends after the hellos, and a discoveryConnection after one reply. Any node of the cluster may open them.
	identityConnection
	discoveryConnection
)

func (k connectionKind) carriesCalls() bool { return k <= bulkConnection }

type hello struct {
	nodeID    uint64
	kind      connectionKind
	clusterID string
	// nonce is hashed in the accepting node's hello, and zero in the dialer's unless the connection carries calls.
	nonce   nonce
	refusal string
}

// FormatServerName returns the DNS name that the certificate of nodeID must carry.
func FormatServerName(nodeID uint64) string {
	return fmt.Sprintf("node-%d.acfl", nodeID)
}

func (h hello) encode() []byte {
	refusal := h.refusal[:min(len(h.refusal), maxRefusalBytes)]
	encoded := binary.LittleEndian.AppendUint16([]byte(helloMagic), protocolVersion)
	encoded = append(binary.LittleEndian.AppendUint64(encoded, h.nodeID), byte(h.kind), byte(len(h.clusterID)))
	return slices.Concat(encoded, h.nonce[:], []byte{byte(len(refusal))}, []byte(h.clusterID+refusal))
}

// readHello returns the node ID also with errOldRelease.
func readHello(source io.Reader) (hello, error) {
	var header [helloHeaderBytes]byte
	if _, err := io.ReadFull(source, header[:]); err != nil {
		return hello{}, fmt.Errorf("read hello: %w", err)
	}
	if string(header[:4]) != helloMagic {
		return hello{}, errors.New("the remote end does not use the acfl peer protocol, or its TLS setting differs")
	}
	remote := hello{nodeID: binary.LittleEndian.Uint64(header[6:]), kind: connectionKind(header[14])}
	if version := binary.LittleEndian.Uint16(header[4:]); version < protocolVersion {
		return remote, errOldRelease
	} else if version > protocolVersion {
		return hello{}, fmt.Errorf("peer protocol version is %d, expected %d", version, protocolVersion)
	}
	var fixed [len(remote.nonce) + 1]byte
	if _, err := io.ReadFull(source, fixed[:]); err != nil {
		return hello{}, fmt.Errorf("read hello: %w", err)
	}
	clusterIDBytes, refusalBytes := int(header[15]), int(fixed[len(remote.nonce)])
	texts := make([]byte, clusterIDBytes+refusalBytes)
	if _, err := io.ReadFull(source, texts); err != nil {
		return hello{}, fmt.Errorf("read hello: %w", err)
	}
	remote.nonce, remote.clusterID, remote.refusal = nonce(fixed[:]), string(texts[:clusterIDBytes]), string(texts[clusterIDBytes:])
	return remote, nil
}

func (t *Transport) checkClusterID(remote hello) error {
	if remote.clusterID != t.options.ClusterID {
		return fmt.Errorf("node %d has cluster ID %q, expected %q", remote.nodeID, remote.clusterID, t.options.ClusterID)
	}
	return nil
}

func (t *Transport) writeHello(s *socket, own hello) error {
	own.nodeID, own.clusterID = t.options.NodeID, t.options.ClusterID
	_, err := s.stream.Write(own.encode())
	return err
}

// dialAddress connects to nodeID and authenticates it. The socket closes when ctx ends.
func (t *Transport) dialAddress(
	ctx context.Context, nodeID uint64, address string, kind connectionKind,
) (_ *socket, nonceHash nonce, _ error) {
	deadline := time.Now().Add(handshakeTicks * t.tickInterval)
	dialContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	raw, err := t.options.Network.Dial(dialContext, address)
	if err != nil {
		return nil, nonce{}, err
	}
	s := newSocket(ctx, raw, deadline)
	if t.options.TLS != nil {
		config := t.options.TLS.Clone()
		config.ServerName = FormatServerName(nodeID)
		s.stream = tls.Client(s, config)
	}
	own := hello{kind: kind}
	if kind.carriesCalls() {
		own.nonce = t.deriveNonce(nodeID)
	}
	if err := t.writeHello(s, own); err != nil {
		return nil, nonce{}, err
	}
	remote, err := readHello(s.stream)
	if err = cmp.Or(err, t.checkClusterID(remote)); err != nil {
		return nil, nonce{}, err
	}
	if remote.nodeID != nodeID {
		return nil, nonce{}, fmt.Errorf("address %s belongs to node %d, expected node %d", address, remote.nodeID, nodeID)
	}
	if remote.refusal != "" {
		return nil, nonce{}, fmt.Errorf("node %d refuses this process: %s", nodeID, remote.refusal)
	}
	if kind.carriesCalls() {
		err = s.finishHandshake(kind, idleTicks*t.tickInterval)
	}
	return s, remote.nonce, err
}

// acceptPeer authenticates the node that dialed s, and sets in.remote.
func (in *inbound) acceptPeer(s *socket) (err error) {
	t := in.transport
	if t.options.TLS != nil {
		s.stream = tls.Server(s, t.options.TLS)
	}
	if in.remote, err = readHello(s.stream); errors.Is(err, errOldRelease) {
		t.getPeer(in.remote.nodeID).recordReleaseMismatch(err)
		_ = t.writeHello(s, hello{}) // That release then logs the two versions.
	}
	if err != nil {
		return err
	}
	if certificate := s.getCertificate(); certificate != nil {
		if err := certificate.VerifyHostname(FormatServerName(in.remote.nodeID)); err != nil {
			return err
		}
	}
	refusal := t.checkClusterID(in.remote)
	if refusal == nil && in.remote.kind.carriesCalls() {
		var caller *process
		if caller, refusal = t.confirmCaller(in.remote); refusal == nil {
			in.bindToProcess(caller)
		}
	}
	own := hello{kind: in.remote.kind, nonce: t.deriveNonce(in.remote.nodeID).computeHash()}
	if refusal != nil {
		own.refusal = refusal.Error()
	}
	if err := cmp.Or(refusal, t.writeHello(s, own)); err != nil || !in.remote.kind.carriesCalls() {
		return err
	}
	return s.finishHandshake(in.remote.kind, idleTicks*t.tickInterval)
}
