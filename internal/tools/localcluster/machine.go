package localcluster

import (
	"errors"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/serve/provision"
)

// ReplaceNode destroys nodeID, and starts a node with that ID and URL, no data and a new peer port.
func (c *Cluster) ReplaceNode(nodeID uint64) (Node, error) {
	previous, err := c.findProcess(nodeID)
	if err != nil {
		return Node{}, err
	}
	endpoint, err := url.Parse(previous.URL)
	if err != nil {
		return Node{}, err
	}
	httpPort, err := strconv.Atoi(endpoint.Port())
	if err = errors.Join(err, c.Kill(nodeID), os.RemoveAll(filepath.Dir(previous.ConfigFile))); err != nil {
		return Node{}, err
	}
	peerPort, err := c.ports.reserveFreeRange(1)
	if err != nil {
		return Node{}, err
	}
	return c.provisionNode(provision.Node{ID: nodeID, Host: loopbackHost, HTTPPort: httpPort, PeerPort: peerPort})
}

// StartCopy starts a second process for nodeID on new ports, with the node's keys and a copy of its data.
// stop kills it and removes the copy.
func (c *Cluster) StartCopy(nodeID uint64) (stop func() error, _ error) {
	const signalDelay = 50 * time.Millisecond
	original, err := c.findProcess(nodeID)
	if err != nil {
		return nil, err
	}
	settings, loadErr := config.Load(original.ConfigFile)
	port, err := c.ports.reserveFreeRange(2)
	if err = errors.Join(loadErr, err); err != nil {
		return nil, err
	}
	settings.DataDirectory += ".copy"
	settings.HTTP.ListenAddress = net.JoinHostPort(loopbackHost, strconv.Itoa(port))
	settings.Peer.ListenAddress = net.JoinHostPort(loopbackHost, strconv.Itoa(port+1))
	configFile := original.ConfigFile + ".copy"
	content, err := settings.Encode()
	err = errors.Join(err, os.WriteFile(configFile, content, 0o600), c.Pause(nodeID))
	time.Sleep(signalDelay)
	if err = errors.Join(err, os.CopyFS(settings.DataDirectory, os.DirFS(original.DataDirectory)), c.Resume(nodeID)); err != nil {
		return nil, err
	}
	duplicate := &process{Node: Node{
		ID: nodeID, Command: []string{c.options.Executable, "serve", "--config", configFile}, LogFile: original.LogFile + ".copy",
	}}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return func() error {
		_ = duplicate.handle.Signal(syscall.SIGKILL) // It may have exited.
		<-duplicate.exit.done
		return errors.Join(os.RemoveAll(settings.DataDirectory), os.Remove(configFile))
	}, c.launchProcess(duplicate)
}
