package faulttest

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/acfl/acfl/internal/cluster/transport"
	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/serve/node"
	"github.com/acfl/acfl/internal/serve/server"
	"github.com/acfl/acfl/internal/testutil/storetest"
)

const (
	syncDelay     = 500 * time.Microsecond
	slowSyncDelay = 400 * time.Millisecond
	drainTimeout  = 10 * time.Second
)

type diskCondition int32

const (
	diskHealthy diskCondition = iota
	diskSlow
	// diskNearlyFull has no free space, but its writes succeed.
	diskNearlyFull
	diskFull
	diskFailing
)

// step is a write to the disk or, if disk is nil, to a peer.
type step struct {
	nodeID uint64
	disk   *errorfs.Op
}

// process is one run of a node, from its start to a power loss.
type process struct {
	machine *machine
	node    *node.Node
	// isStarted is true once node is set.
	isStarted atomic.Bool
	// hasPower is false once no byte of this process may reach another host.
	hasPower  atomic.Bool
	powerOnce sync.Once
	// powerLost is closed once the machine has the disk that survived, and stopped once all goroutines have ended.
	powerLost, stopped chan struct{}
}

func (m *machine) startProcess() error {
	p := &process{machine: m, powerLost: make(chan struct{}), stopped: make(chan struct{})}
	p.hasPower.Store(true)
	options, registry := m.buildOptions(), prometheus.NewRegistry()
	options.FS = faultyDisk{
		errorfs.Wrap(storetest.SmallDisk{FS: storetest.CloneSafeFS{MemFS: m.disk}, GetTotalBytes: p.getDiskBytes},
			errorfs.InjectorFunc(p.injectDiskFault)), m,
	}
	host := m.cluster.network.GetHost(formatHost(m.getHostNumber()))
	options.Network, options.Registerer = poweredNetwork{host, p, true}, registry
	m.process.Store(p)
	var err error
	if p.node, err = node.Start(options); err != nil {
		p.cutPower()
		close(p.stopped)
		return err
	}
	httpServer, serverErr := server.New(p.node, server.Options{
		Limits: config.NewDefault().Limits, Logger: options.Logger, Registry: registry,
	})
	listener, listenErr := poweredNetwork{host, p, false}.Listen(formatHTTPAddress(m.getHostNumber()))
	if err := errors.Join(serverErr, listenErr); err != nil {
		panic(err)
	}
	p.isStarted.Store(true)
	go p.serveHTTP(httpServer, listener)
	return nil
}

// serveHTTP runs until the power is lost or the node fails. What the node does after that reaches no disk and no peer.
func (p *process) serveHTTP(httpServer *server.Server, listener net.Listener) {
	defer close(p.stopped)
	var serving sync.WaitGroup
	serving.Go(func() { _ = httpServer.Serve(listener) })
	recordContext, stopRecording := context.WithCancel(context.Background())
	serving.Go(func() { p.machine.cluster.recordSeals(recordContext, p.node.Coordinator.Ledger) })
	select {
	case <-p.powerLost:
	case err := <-p.node.Failed():
		p.machine.logger.Error("the node failed", "error", err)
		p.cutPower()
	}
	stopRecording()
	_ = httpServer.Shutdown(recordContext)
	serving.Wait()
	_ = p.node.Close()
}

// cutPower silences the process and then keeps the synced data, with none, some or all of the rest.
func (p *process) cutPower() {
	p.hasPower.Store(false)
	p.powerOnce.Do(func() {
		m := p.machine
		m.logger.Info("power lost")
		m.disk = m.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: []int{0, 0, 50, 100}[m.random.IntN(4)], RNG: m.random})
		close(p.powerLost)
	})
}

func (p *process) observeStep(disk *errorfs.Op) {
	if observe := p.machine.cluster.stepObserver.Load(); observe != nil && p.hasPower.Load() {
		(*observe)(step{p.machine.nodeID, disk})
	}
}

func (p *process) injectDiskFault(operation errorfs.Op) error {
	if operation.Kind.ReadOrWrite() == errorfs.OpIsRead || operation.Kind == errorfs.OpFileClose {
		return nil
	}
	p.observeStep(&operation)
	condition := diskCondition(p.machine.diskCondition.Load())
	switch operation.Kind {
	case errorfs.OpFileSync, errorfs.OpFileSyncData:
		if condition == diskFailing {
			return syscall.EIO
		}
		// Only segment files are slow: Pebble can sync under a mutex, and simulated time stands still while a goroutine waits for one.
		if strings.HasSuffix(operation.Path, ".segment") {
			if time.Sleep(syncDelay); condition == diskSlow {
				time.Sleep(slowSyncDelay)
			}
		}
	case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpFilePreallocate:
		if condition == diskFull {
			return syscall.ENOSPC
		}
	}
	return nil
}

// faultyDisk reports the free space of the machine's disk condition.
type faultyDisk struct {
	vfs.FS
	machine *machine
}

func (d faultyDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	const totalBytes = 1 << 40
	if condition := diskCondition(d.machine.diskCondition.Load()); condition == diskNearlyFull || condition == diskFull {
		return vfs.DiskUsage{TotalBytes: totalBytes, UsedBytes: totalBytes}, nil
	}
	return d.FS.GetDiskUsage(path)
}

// poweredNetwork is a host's network, whose connections send only while the process has power.
type poweredNetwork struct {
	transport.Network
	process       *process
	isPeerNetwork bool
}

func (n poweredNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	return n.wrapConnection(n.Network.Dial(ctx, address))
}

func (n poweredNetwork) Listen(address string) (net.Listener, error) {
	listener, err := n.Network.Listen(address)
	return poweredListener{listener, n}, err
}

func (n poweredNetwork) wrapConnection(connection net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return &poweredConnection{connection, n}, nil
}

type poweredListener struct {
	net.Listener
	network poweredNetwork
}

func (l poweredListener) Accept() (net.Conn, error) {
	return l.network.wrapConnection(l.Listener.Accept())
}

type poweredConnection struct {
	net.Conn
	network poweredNetwork
}

func (c *poweredConnection) Write(data []byte) (int, error) {
	if c.network.isPeerNetwork {
		c.network.process.observeStep(nil)
	}
	if !c.network.process.hasPower.Load() {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(data)
}
