// Package daemon runs the process of one node: it connects the configuration, the credentials, the node and its HTTP server.
package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/acfl/acfl/internal/serve/auth"
	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/serve/node"
	"github.com/acfl/acfl/internal/serve/server"
)

// replyTimeout is the time that replies get after the drain. A stalled peer must not delay the exit; it resends.
const replyTimeout = 2 * time.Second

// maxHandoverDuration is the end of http.drain_timeout that slow requests leave to the transfer of the leadership.
const maxHandoverDuration = 2 * time.Second

// maxPortDelay opens the HTTP port within 20 s of the start of the process, even if a slow disk keeps node.Start from returning.
const maxPortDelay = 18 * time.Second

// Options configure Run.
type Options struct {
	Config  config.Config
	Version string
	Logger  *slog.Logger
	// TrustedIncarnation is the value of --trust-disk.
	TrustedIncarnation string
	// Reloads triggers a reload of the certificates, the client keys and the operator tokens.
	Reloads <-chan os.Signal
}

type daemon struct {
	Options
	// Tests replace listen and startNode.
	listen    func(network, address string) (net.Listener, error)
	startNode func(node.Options) (*node.Node, error)
	registry  *prometheus.Registry
	// certificates and verifier are nil if their section of the configuration is empty.
	certificates   *auth.Certificates
	verifier       *auth.Verifier
	ticketKeys     [][]byte
	reloadFailures prometheus.Counter
}

// FormatData prepares the data directory of a founding member.
func FormatData(settings config.Config) error {
	return node.Format(convertConfig(settings))
}

func convertConfig(settings config.Config) node.Options {
	return node.Options{
		ClusterID:         settings.ClusterID,
		NodeID:            settings.NodeID,
		Zone:              settings.Zone,
		DataDirectory:     settings.DataDirectory,
		PeerListenAddress: settings.Peer.ListenAddress,
		Peers:             settings.GetPeerAddresses(),
		ElectionTimeout:   settings.Peer.ElectionTimeout.Duration,
		TicketLifetime:    settings.Tickets.Lifetime.Duration,
		EpochInterval:     settings.EpochInterval.Duration,
		MemoryBytes:       computeMemoryBytes(settings.Limits.MemoryBytes),
		WholeCopies:       settings.WholeCopies,
		Grouping:          settings.Grouping,
		MaxBufferedBytes:  settings.Limits.MaxBufferedBytes,
		MaxSpooledBytes:   settings.Limits.MaxSpooledBytes,
	}
}

// Run serves until ctx ends, and then drains the node. It returns an error if the node cannot start or fails.
func Run(ctx context.Context, options Options) error {
	return (&daemon{Options: options, listen: listenForClients, startNode: node.Start}).runNode(ctx)
}

// listenForClients omits TCP keep-alive, which costs four system calls for each connection. The server's timeouts end a dead one.
func listenForClients(network, address string) (net.Listener, error) {
	return (&net.ListenConfig{KeepAlive: -1}).Listen(context.Background(), network, address)
}

func (d *daemon) runNode(ctx context.Context) (err error) {
	d.registry, d.Logger = prometheus.NewRegistry(), d.Logger.With("node_id", d.Config.NodeID)
	if err := d.loadCredentials(); err != nil {
		return err
	}
	d.registerMetrics()
	// The port opens only once the node has caught up, but an unusable address must fail before the node starts.
	listener, err := d.openListener()
	if err != nil {
		return err
	}
	listener.Close()

	var started atomic.Pointer[node.Node]
	httpServer, err := d.newServer(&started)
	if err != nil {
		return err
	}
	defer func() {
		replyCtx, cancel := context.WithTimeout(context.Background(), replyTimeout)
		defer cancel()
		err = errors.Join(err, httpServer.Shutdown(replyCtx))
		if running := started.Load(); running != nil {
			err = errors.Join(err, running.Close())
		}
	}()
	serveFailed := make(chan error, 1)
	openPort := sync.OnceValues(func() (net.Listener, error) {
		listener, err := d.openListener()
		if err == nil {
			go func() {
				if err := httpServer.Serve(listener); err != nil { // Serve closes listener.
					serveFailed <- err
				}
			}()
		}
		return listener, err
	})
	// The call below gets the result.
	defer time.AfterFunc(maxPortDelay, func() { _, _ = openPort() }).Stop()
	// startNode cannot be cancelled. After StopAccepting, Serve closes a later listener at once.
	stopWatching := context.AfterFunc(ctx, func() { httpServer.StopAccepting(ctx) })
	running, err := d.startNode(d.buildNodeOptions())
	stopWatching()
	if err != nil {
		return fmt.Errorf("start node: %w", err)
	}
	started.Store(running)
	httpServer.SetTasks(running)
	running.WaitForCatchUp(ctx)
	if listener, err = openPort(); err != nil {
		return err
	}
	d.Logger.Info("node started", "version", d.Version, "cluster_id", d.Config.ClusterID, "http_address", listener.Addr().String(),
		"data_directory", d.Config.DataDirectory, "tls", d.certificates != nil, "authentication", d.verifier != nil)

	if err = d.superviseNode(ctx, running, serveFailed); err != nil {
		d.Logger.Error("node failed", "error", err)
	} else {
		d.drainNode(running, httpServer)
	}
	return err
}

func (d *daemon) buildNodeOptions() node.Options {
	options := convertConfig(d.Config)
	options.TicketKeys, options.Logger, options.Registerer = d.ticketKeys, d.Logger, d.registry
	options.DescribeAuthRules, options.TrustedIncarnation = d.verifier.DescribeRules, d.TrustedIncarnation
	if d.certificates != nil {
		options.PeerTLS = d.certificates.NewPeerConfig()
	}
	return options
}

// newServer returns a server without tasks. It can answer before the node has started, while started holds nil.
func (d *daemon) newServer(started *atomic.Pointer[node.Node]) (_ *server.Server, err error) {
	options := server.Options{
		Verifier: d.verifier, Limits: d.Config.Limits, EnableProfiling: d.Config.HTTP.EnableProfiling,
		Logger: d.Logger, Registry: d.registry,
		RecordReplyBytes: func(byteCount int) {
			if running := started.Load(); running != nil {
				running.RecordReplyBytes(byteCount)
			}
		},
	}
	options.Limits.MaxConnections, options.MaxSocketCount, err = computeConnectionLimits(options.Limits.MaxConnections, d.Logger)
	if err != nil {
		return nil, err
	}
	if d.certificates != nil {
		options.TLS = d.certificates.NewHTTPConfig(d.ticketKeys)
	}
	return server.New(nil, options)
}

func (d *daemon) openListener() (net.Listener, error) {
	listener, err := d.listen("tcp", d.Config.HTTP.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("http.listen_address: %w", err)
	}
	return listener, nil
}

// drainNode closes the port first. A client tries another node at once after a refused connection, but waits after a 503.
func (d *daemon) drainNode(running *node.Node, httpServer *server.Server) {
	d.Logger.Info("draining")
	ctx, cancel := context.WithTimeout(context.Background(), d.Config.HTTP.DrainTimeout.Duration)
	defer cancel()
	timeout := d.Config.HTTP.DrainTimeout.Duration
	requestCtx, cancelRequests := context.WithTimeout(ctx, timeout-min(maxHandoverDuration, timeout/4))
	defer cancelRequests()
	httpServer.StopAccepting(requestCtx)
	// An incomplete drain loses nothing: the other nodes take over as they do after a crash.
	if err := running.Drain(ctx); err != nil {
		d.Logger.Warn("drain incomplete", "error", err)
	}
}

// superviseNode handles reloads until the node fails or ctx ends.
func (d *daemon) superviseNode(ctx context.Context, running *node.Node, serveFailed <-chan error) error {
	for {
		select {
		case <-d.Reloads:
			d.reloadCredentials()
		case err := <-running.Failed():
			return err
		case err := <-serveFailed:
			return fmt.Errorf("serve HTTP: %w", err)
		case <-ctx.Done():
			return nil
		}
	}
}
