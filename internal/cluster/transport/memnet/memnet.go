// Package memnet is an in-memory transport.Network with fault injection. It
// blocks only on condition variables and channels, so it works under
// testing/synctest.
//
// Like TCP, a connection never loses or reorders bytes. A partition holds them
// until it heals, and a writer blocks when the buffer is full.
package memnet

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/acfl/acfl/internal/cluster/transport"
)

const acceptBacklog = 1024

// A link is one direction between two named hosts.
type link struct{ from, to string }

// Network connects named hosts. Addresses are arbitrary strings, unique in the network.
type Network struct {
	// mutex guards the fields below, and every pipe.
	mutex              sync.Mutex
	random             *rand.Rand
	minDelay, maxDelay time.Duration
	blockedLinks       map[link]bool
	isolatedHosts      map[string]bool
	bytesPerSecond     map[link]int
	hostDelays         map[string]time.Duration
	linkDelays         map[link]time.Duration
	listeners          map[string]*listener
	pipes              map[*pipe]struct{}
	// healed is closed and replaced by Heal.
	healed chan struct{}
}

// New returns a network without delay or partitions. seed determines the random delays.
func New(seed uint64) *Network {
	return &Network{
		random:         rand.New(rand.NewPCG(seed, 0)),
		blockedLinks:   map[link]bool{},
		isolatedHosts:  map[string]bool{},
		bytesPerSecond: map[link]int{},
		hostDelays:     map[string]time.Duration{},
		linkDelays:     map[link]time.Duration{},
		listeners:      map[string]*listener{},
		pipes:          map[*pipe]struct{}{},
		healed:         make(chan struct{}),
	}
}

// GetHost returns the network as seen by the host called name.
func (n *Network) GetHost(name string) transport.Network {
	return host{network: n, name: name}
}

// SetDelay gives every later write a one-way delay between minDelay and maxDelay.
func (n *Network) SetDelay(minDelay, maxDelay time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.minDelay, n.maxDelay = minDelay, max(minDelay, maxDelay)
}

// SetHostDelay adds delay to every later write from or to the host called name.
func (n *Network) SetHostDelay(name string, delay time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.hostDelays[name] = delay
}

// SetLinkDelay adds delay to every later write between the hosts called left and right.
func (n *Network) SetLinkDelay(left, right string, delay time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.linkDelays[link{left, right}], n.linkDelays[link{right, left}] = delay, delay
}

// PartitionOneWay blocks traffic from the hosts in senders to those in receivers.
// Partitions accumulate until Heal.
func (n *Network) PartitionOneWay(senders, receivers []string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, from := range senders {
		for _, to := range receivers {
			n.blockedLinks[link{from, to}] = true
		}
	}
}

// Partition blocks traffic in both directions between the hosts in left and those in right.
func (n *Network) Partition(left, right []string) {
	n.PartitionOneWay(left, right)
	n.PartitionOneWay(right, left)
}

// Isolate blocks all traffic between the host called name and other hosts.
func (n *Network) Isolate(name string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isolatedHosts[name] = true
}

// LimitBandwidth delivers at most bytesPerSecond on each connection from the hosts in senders to those in receivers, until Heal.
func (n *Network) LimitBandwidth(senders, receivers []string, bytesPerSecond int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, from := range senders {
		for _, to := range receivers {
			n.bytesPerSecond[link{from, to}] = bytesPerSecond
		}
	}
}

// Heal removes every partition, isolation and bandwidth limit, and delivers the bytes that they held.
func (n *Network) Heal() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clear(n.blockedLinks)
	clear(n.isolatedHosts)
	clear(n.bytesPerSecond)
	close(n.healed)
	n.healed = make(chan struct{})
	for p := range n.pipes {
		p.changed.Broadcast()
	}
}

// ResetConnections aborts every connection of the host called name, and discards the bytes in flight.
func (n *Network) ResetConnections(name string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for p := range n.pipes {
		if p.link.from == name || p.link.to == name {
			p.reset()
		}
	}
}

// isBlocked requires mutex.
func (n *Network) isBlocked(l link) bool {
	return l.from != l.to && (n.blockedLinks[l] || n.isolatedHosts[l.from] || n.isolatedHosts[l.to])
}

// drawDelay requires mutex.
func (n *Network) drawDelay(l link) time.Duration {
	return n.linkDelays[l] + n.hostDelays[l.from] + n.hostDelays[l.to] + n.minDelay +
		time.Duration(n.random.Int64N(int64(n.maxDelay-n.minDelay)+1))
}

type host struct {
	network *Network
	name    string
}

func (h host) Listen(listenAddress string) (net.Listener, error) {
	n := h.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.listeners[listenAddress] != nil {
		return nil, fmt.Errorf("listen on %s: %w", listenAddress, syscall.EADDRINUSE)
	}
	l := &listener{host: h, address: listenAddress, backlog: make(chan *conn, acceptBacklog)}
	n.listeners[listenAddress] = l
	return l, nil
}

func (h host) Dial(ctx context.Context, remoteAddress string) (net.Conn, error) {
	for ctx.Err() == nil {
		connection, healed, err := h.tryDial(remoteAddress)
		if healed == nil {
			return connection, err
		}
		select {
		case <-healed:
		case <-ctx.Done():
		}
	}
	return nil, fmt.Errorf("dial %s: %w", remoteAddress, ctx.Err())
}

// tryDial returns a channel to wait on if a partition blocks either direction.
func (h host) tryDial(remoteAddress string) (net.Conn, <-chan struct{}, error) {
	n := h.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	l := n.listeners[remoteAddress]
	if l == nil || len(l.backlog) == acceptBacklog {
		return nil, nil, fmt.Errorf("dial %s: %w", remoteAddress, syscall.ECONNREFUSED)
	}
	forward, backward := link{h.name, l.host.name}, link{l.host.name, h.name}
	if n.isBlocked(forward) || n.isBlocked(backward) {
		return nil, n.healed, nil
	}
	requests, replies := n.newPipe(forward), n.newPipe(backward)
	l.backlog <- &conn{network: n, incoming: requests, outgoing: replies}
	return &conn{network: n, incoming: replies, outgoing: requests}, nil, nil
}

type listener struct {
	host    host
	address string
	backlog chan *conn
}

func (l *listener) Accept() (net.Conn, error) {
	if connection, ok := <-l.backlog; ok {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	n := l.host.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.listeners[l.address] != l {
		return net.ErrClosed
	}
	delete(n.listeners, l.address)
	close(l.backlog)
	for connection := range l.backlog {
		connection.incoming.reset()
		connection.outgoing.reset()
	}
	return nil
}

func (l *listener) Addr() net.Addr { return address(l.address) }

type address string

func (address) Network() string  { return "memnet" }
func (a address) String() string { return string(a) }
