package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"time"
)

// The dialing node sends a hello, then the accepting node sends its own. Each
// side validates the other's, so both can log the cause of a mismatch.
//
//	+----------+-----------+-----------+--------+---------------------+------------+
//	| "acfl" 4 | version 2 | node ID 8 | bulk 1 | cluster ID length 1 | cluster ID |
//	+----------+-----------+-----------+--------+---------------------+------------+
const (
	helloMagic        = "acfl"
	protocolVersion   = 1
	helloHeaderBytes  = 16
	maxClusterIDBytes = math.MaxUint8
	handshakeTimeout  = 3 * time.Second
)

type hello struct {
	nodeID    uint64
	bulk      bool
	clusterID string
}

// FormatServerName returns the DNS name that the certificate of nodeID must carry.
func FormatServerName(nodeID uint64) string {
	return fmt.Sprintf("node-%d.acfl", nodeID)
}

func (h hello) encode() []byte {
	encoded := binary.LittleEndian.AppendUint16([]byte(helloMagic), protocolVersion)
	encoded = binary.LittleEndian.AppendUint64(encoded, h.nodeID)
	var bulk byte
	if h.bulk {
		bulk = 1
	}
	return append(append(encoded, bulk, byte(len(h.clusterID))), h.clusterID...)
}

func readHello(source io.Reader) (hello, error) {
	var header [helloHeaderBytes]byte
	if _, err := io.ReadFull(source, header[:]); err != nil {
		return hello{}, fmt.Errorf("read hello: %w", err)
	}
	if string(header[:4]) != helloMagic {
		return hello{}, errors.New("the remote end does not use the acfl peer protocol, or its TLS setting differs")
	}
	if version := binary.LittleEndian.Uint16(header[4:]); version != protocolVersion {
		return hello{}, fmt.Errorf("peer protocol version is %d, expected %d", version, protocolVersion)
	}
	clusterID := make([]byte, header[15])
	if _, err := io.ReadFull(source, clusterID); err != nil {
		return hello{}, fmt.Errorf("read hello: %w", err)
	}
	return hello{nodeID: binary.LittleEndian.Uint64(header[6:]), bulk: header[14] != 0, clusterID: string(clusterID)}, nil
}

func (t *Transport) checkClusterID(remote hello) error {
	if remote.clusterID != t.options.ClusterID {
		return fmt.Errorf("node %d has cluster ID %q, expected %q", remote.nodeID, remote.clusterID, t.options.ClusterID)
	}
	return nil
}

func (t *Transport) writeHello(s *socket, bulk bool) error {
	_, err := s.stream.Write(hello{nodeID: t.options.NodeID, bulk: bulk, clusterID: t.options.ClusterID}.encode())
	return err
}

// dialPeer connects to p and authenticates it. The socket closes when ctx ends.
func (t *Transport) dialPeer(ctx context.Context, p *peer, bulk bool) (*socket, error) {
	deadline := time.Now().Add(handshakeTimeout)
	dialContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	raw, err := t.options.Network.Dial(dialContext, p.address)
	if err != nil {
		return nil, err
	}
	s := newSocket(ctx, raw, deadline)
	if t.options.TLS != nil {
		config := t.options.TLS.Clone()
		config.ServerName = FormatServerName(p.id)
		s.stream = tls.Client(s, config)
	}
	if err := t.writeHello(s, bulk); err != nil {
		return nil, err
	}
	remote, err := readHello(s.stream)
	if err != nil {
		return nil, err
	}
	if err := t.checkClusterID(remote); err != nil {
		return nil, err
	}
	if remote.nodeID != p.id {
		return nil, fmt.Errorf("address %s belongs to node %d, expected node %d", p.address, remote.nodeID, p.id)
	}
	p.certificate.Store(s.getCertificate())
	return s, s.finishHandshake(bulk)
}

// acceptPeer authenticates the node that dialed s, and sets in.remote and in.certificate.
func (in *inbound) acceptPeer(s *socket) error {
	t := in.transport
	if t.options.TLS != nil {
		s.stream = tls.Server(s, t.options.TLS)
	}
	remote, err := readHello(s.stream)
	if err != nil {
		return err
	}
	if in.remote, in.certificate = remote, s.getCertificate(); in.certificate != nil {
		if err := in.certificate.VerifyHostname(FormatServerName(remote.nodeID)); err != nil {
			return err
		}
	}
	if !remote.bulk && remote.clusterID == t.options.ClusterID {
		if err := in.checkControlConnection(); err != nil {
			return err
		}
	}
	if err := t.writeHello(s, remote.bulk); err != nil {
		return err
	}
	if err := t.checkClusterID(remote); err != nil {
		return err
	}
	return s.finishHandshake(remote.bulk)
}
