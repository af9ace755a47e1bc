package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/acfl/acfl/internal/base/syncutil"
)

// refusedConnectionLifetime leaves time for the error replies. The next connection is checked anew, and has the caller's current certificate.
const refusedConnectionLifetime = time.Second

// certificateCallTimeout leaves time for a dial within the caller's handshakeTimeout.
const certificateCallTimeout = time.Second

// certificateMethod returns the certificate that a node presents now. Release 0.3.0 lacks it.
var certificateMethod = Method{Name: "transport.v1.certificate"}

var errUnconfirmedCertificate = errors.New("cannot confirm the certificate")

// A certificateCheck compares the certificate of an inbound connection with the one at the address of its node ID.
// A certificate names only that ID, so it stays valid after its machine is replaced. A nil check has succeeded.
type certificateCheck struct {
	peer *peer
	// err is set before done is closed.
	err  error
	done chan struct{}
}

func (c *certificateCheck) hasSucceeded() bool {
	if c == nil {
		return true
	}
	select {
	case <-c.done:
		return c.err == nil
	default:
		return false
	}
}

// waitForResult returns within certificateCallTimeout plus handshakeTimeout.
func (c *certificateCheck) waitForResult() error {
	if c == nil {
		return nil
	}
	<-c.done
	return c.err
}

func containsMethod(methods []Method, name string) bool {
	return slices.ContainsFunc(methods, func(method Method) bool { return method.Name == name })
}

// checkCaller refuses a node that is no member. Otherwise method may run once the returned check has succeeded.
func (in *inbound) checkCaller(method string) (*certificateCheck, error) {
	options, p := &in.transport.options, in.transport.getPeer(in.remote.nodeID)
	switch {
	case options.OpenMethods == nil || containsMethod(options.DiscoveryMethods, method):
	case in.remote.nodeID == options.NodeID:
		return nil, fmt.Errorf("another process runs node %d", options.NodeID)
	case p == nil && !containsMethod(options.OpenMethods, method):
		return nil, fmt.Errorf("node %d is not a member", in.remote.nodeID)
	case p != nil && in.certificate != nil:
		// SetPeers replaces a peer whose address changes.
		if in.check == nil || in.check.peer != p {
			in.check = in.startCertificateCheck(p)
		}
		return in.check, nil
	}
	return nil, nil
}

// checkControlConnection precedes the hello, which makes this node reachable for the caller in every release.
// It fails if the caller's address cannot be dialed, since the caller would otherwise assign work to a node that refuses its calls.
func (in *inbound) checkControlConnection() error {
	check, _ := in.checkCaller("") // Each call gets any other refusal as its reply.
	if err := check.waitForResult(); errors.Is(err, errUnconfirmedCertificate) {
		return err
	}
	return nil
}

// startCertificateCheck contacts p unless it last presented the caller's certificate, since p may have started or renewed it since.
func (in *inbound) startCertificateCheck(p *peer) *certificateCheck {
	check := &certificateCheck{peer: p, done: make(chan struct{})}
	if !in.remote.bulk {
		p.inboundControl.Store(in.connection)
	}
	if in.certificate.Equal(p.certificate.Load()) {
		close(check.done)
		return check
	}
	in.transport.goroutines.Go(func() {
		if check.err = in.compareCertificates(p); errors.Is(check.err, errUnconfirmedCertificate) {
			in.fail(check.err)
			// A control connection from before a renewal would keep this node reachable.
			if control := p.inboundControl.Load(); control != nil && in.remote.bulk {
				control.fail(check.err)
			}
		}
		close(check.done)
		if check.err != nil && syncutil.Sleep(in.ctx, refusedConnectionLifetime) {
			in.transport.logRateLimited("refusing a peer connection", "error", check.err)
			in.fail(check.err)
		}
	})
	return check
}

func (t *Transport) handleGetCertificate(context.Context, uint64, []byte) ([]byte, error) {
	certificate, err := t.options.TLS.GetCertificate(&tls.ClientHelloInfo{})
	if err != nil {
		return nil, err
	}
	return certificate.Certificate[0], nil
}

// confirmRenewal reports whether p names certificate as its current one on the established control connection.
// That connection was dialed to the registered address, and still works if new connections are dropped.
func (p *peer) confirmRenewal(certificate *x509.Certificate) bool {
	p.mutex.Lock()
	lane := p.lanes[controlLane]
	p.mutex.Unlock()
	if lane == nil || !lane.isEstablished.Load() {
		return false
	}
	ctx, cancel := context.WithTimeout(p.ctx, certificateCallTimeout)
	defer cancel()
	current, err := lane.callMethod(ctx, certificateMethod, nil)
	return err == nil && bytes.Equal(current, certificate.Raw)
}

func (in *inbound) compareCertificates(p *peer) error {
	if p.confirmRenewal(in.certificate) {
		p.certificate.Store(in.certificate)
		return nil
	}
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()
	s, err := in.transport.dialPeer(ctx, p, true)
	// A concurrent dial may have found the certificate.
	if err != nil && !in.certificate.Equal(p.certificate.Load()) {
		return fmt.Errorf("%w of node %d at its registered address %s: %w", errUnconfirmedCertificate, p.id, p.address, err)
	}
	if err == nil && !in.certificate.Equal(s.getCertificate()) {
		return fmt.Errorf("node %d has another certificate at its registered address %s", p.id, p.address)
	}
	return nil
}
