// Package localcluster runs a cluster of `acfl serve` processes on loopback.
package localcluster

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/acfl/acfl/internal/cluster/consensus"
	"github.com/acfl/acfl/internal/serve/auth"
	"github.com/acfl/acfl/internal/serve/config"
	"github.com/acfl/acfl/internal/serve/daemon"
	"github.com/acfl/acfl/internal/serve/provision"
)

// DescriptionFile is the file in which `acfl cluster up` describes a ready cluster.
const DescriptionFile = "cluster.json"

const (
	loopbackHost = "127.0.0.1"

	readyTimeout      = 2 * time.Minute
	readyPollInterval = 25 * time.Millisecond
	probeTimeout      = 2 * time.Second
)

// Options describe a local cluster.
type Options struct {
	NodeCount int
	// DataDirectory holds every file. If it already holds a cluster, that cluster is restarted with its
	// own configuration. If it is empty, a temporary directory is used, which Close removes.
	DataDirectory string
	// BasePort starts a range of NodeCount HTTP ports followed by NodeCount peer ports. 0 selects free ports.
	BasePort int
	// Secure enables TLS and authentication.
	Secure bool
	// Executable is the acfl binary. It defaults to the running one.
	Executable string
	// Configure changes each new node's configuration. It may be nil.
	Configure func(*config.Config)
}

// Description is the content of DescriptionFile.
type Description struct {
	Nodes             []Node `json:"nodes"`
	OperatorDirectory string `json:"operator_dir"`
	auth.CredentialFiles
}

// Node describes a node process.
type Node struct {
	ID  uint64 `json:"id"`
	URL string `json:"url"`
	// PID belongs to the most recently started process.
	PID           int      `json:"pid"`
	DataDirectory string   `json:"data_dir"`
	Command       []string `json:"command"`
	PeerAddress   string   `json:"peer_address"`
	ConfigFile    string   `json:"config_file"`
	LogFile       string   `json:"log_file"`
}

// Cluster is a set of node processes. Its methods are safe for concurrent use.
type Cluster struct {
	// Directory is the absolute path of the cluster's files, in the layout of package provision.
	Directory string
	// Credentials and CredentialFiles are zero unless the cluster is secure.
	Credentials     auth.Credentials
	CredentialFiles auth.CredentialFiles

	options Options
	probe   *http.Client
	ports   portReservation

	mutex     sync.Mutex
	processes []*process
	closed    bool
}

// Start returns once every node is ready. ctx bounds only the start; the caller must call Close.
// On Linux the nodes are also killed if the calling process exits.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if options.NodeCount < 1 || options.NodeCount > consensus.MaxMemberCount {
		return nil, fmt.Errorf("node count must be from 1 to %d, got %d", consensus.MaxMemberCount, options.NodeCount)
	}
	var err error
	if options.Executable == "" {
		if options.Executable, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	c := &Cluster{options: options}
	if options.DataDirectory == "" {
		c.Directory, err = os.MkdirTemp("", "acfl-cluster-")
	} else {
		c.Directory, err = filepath.Abs(options.DataDirectory)
	}
	if err != nil {
		return nil, err
	}
	if err := c.startNodes(ctx); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) startNodes(ctx context.Context) error {
	descriptionPath := filepath.Join(c.Directory, DescriptionFile)
	if err := checkReplaceable(descriptionPath); err != nil {
		return err
	}
	inventory, err := c.prepareInventory()
	if err != nil {
		return err
	}
	c.CredentialFiles = inventory.GetCredentialFiles(c.GetOperatorDirectory())
	if c.Credentials, err = c.CredentialFiles.Load(); err != nil {
		return err
	}
	c.probe = &http.Client{Timeout: probeTimeout, Transport: &http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: c.Credentials.RootCAs}, DisableKeepAlives: true,
	}}
	// Scripts wait for this file, so one that a killed run left must not announce this run.
	if err := os.Remove(descriptionPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, node := range inventory.Nodes {
		if err := c.addProcess(inventory, node); err != nil {
			return err
		}
	}
	for _, node := range inventory.Nodes {
		if err := c.WaitUntilReady(ctx, node.ID); err != nil {
			return err
		}
	}
	return nil
}

// checkReplaceable fails if descriptionPath exists and is not the description of a local cluster.
func checkReplaceable(descriptionPath string) error {
	if _, err := os.Lstat(descriptionPath); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	content, err := os.ReadFile(descriptionPath)
	if err != nil {
		return err
	}
	var description Description
	if json.Unmarshal(content, &description) != nil || description.OperatorDirectory == "" || len(description.Nodes) == 0 {
		return fmt.Errorf("%s exists and was not written by acfl; move it or use another directory", descriptionPath)
	}
	return nil
}

// prepareInventory returns the cluster that Directory holds, after creating it if there is none,
// and reserves its ports.
func (c *Cluster) prepareInventory() (*provision.Inventory, error) {
	options := c.options
	if err := provision.FinishCreation(c.Directory); err != nil {
		return nil, err
	}
	inventory, err := provision.LoadInventory(c.GetOperatorDirectory())
	if err == nil {
		basePort := inventory.Nodes[0].HTTPPort
		if len(inventory.Nodes) != options.NodeCount || inventory.Secure != options.Secure ||
			cmp.Or(options.BasePort, basePort) != basePort {
			return nil, fmt.Errorf("%s holds a cluster with %d nodes, base port %d and secure=%t; use those values or another directory",
				c.Directory, len(inventory.Nodes), basePort, inventory.Secure)
		}
		// Another cluster on these ports would answer the readiness probes in place of this one.
		for _, node := range inventory.Nodes {
			if err := errors.Join(c.ports.reserveRange(node.HTTPPort, 1), c.ports.reserveRange(node.PeerPort, 1)); err != nil {
				return nil, fmt.Errorf("node %d: %w", node.ID, err)
			}
		}
		return inventory, nil
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	basePort := options.BasePort
	if basePort == 0 {
		basePort, err = c.ports.reserveFreeRange(2 * options.NodeCount)
	} else {
		err = c.ports.reserveRange(basePort, 2*options.NodeCount)
	}
	if err != nil {
		return nil, err
	}
	inventory = &provision.Inventory{Secure: options.Secure, PublicNames: []string{"localhost"}}
	for index := range options.NodeCount {
		inventory.Nodes = append(inventory.Nodes, provision.Node{
			ID: uint64(index + 1), Host: loopbackHost, HTTPPort: basePort + index, PeerPort: basePort + options.NodeCount + index,
		})
	}
	return inventory, provision.CreateCluster(c.Directory, inventory, options.Configure, daemon.FormatData)
}

// AddNode starts a node with no data on new ports. It becomes ready once it has been added as a member.
// To replace a node, kill it and remove its directory first.
func (c *Cluster) AddNode(nodeID uint64) (Node, error) {
	port, err := c.ports.reserveFreeRange(2)
	if err != nil {
		return Node{}, err
	}
	return c.provisionNode(provision.Node{ID: nodeID, Host: loopbackHost, HTTPPort: port, PeerPort: port + 1})
}

func (c *Cluster) provisionNode(node provision.Node) (Node, error) {
	inventory, err := provision.AddNode(c.Directory, node, c.options.Configure)
	if err != nil {
		return Node{}, err
	}
	if err := c.addProcess(inventory, node); err != nil {
		return Node{}, err
	}
	started, err := c.findProcess(node.ID)
	return started.Node, err
}

// GetOperatorDirectory returns the value of the --operator-dir flag for this cluster.
func (c *Cluster) GetOperatorDirectory() string {
	return filepath.Join(c.Directory, provision.OperatorDirectory)
}

// GetNodes describes every node, running or not, in the order of creation.
func (c *Cluster) GetNodes() []Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	nodes := make([]Node, len(c.processes))
	for index, p := range c.processes {
		nodes[index] = p.Node
	}
	return nodes
}

// GetEndpoints returns the URL of every node, in the order of GetNodes.
func (c *Cluster) GetEndpoints() []string {
	var endpoints []string
	for _, node := range c.GetNodes() {
		endpoints = append(endpoints, node.URL)
	}
	return endpoints
}

// WaitUntilReady returns once nodeID answers /readyz with 200. It fails if the process exits first.
func (c *Cluster) WaitUntilReady(ctx context.Context, nodeID uint64) error {
	p, err := c.findProcess(nodeID)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	for !c.isReady(ctx, p.URL) {
		select {
		case <-p.exit.done:
			return fmt.Errorf("node %d exited before it was ready; its log ends with:\n%s", nodeID, readLogTail(p.LogFile))
		case <-ctx.Done():
			return fmt.Errorf("wait until node %d is ready: %w", nodeID, ctx.Err())
		case <-time.After(readyPollInterval):
		}
	}
	return nil
}

func (c *Cluster) isReady(ctx context.Context, url string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/readyz", nil)
	if err != nil {
		return false
	}
	response, err := c.probe.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// Close kills every node, which loses nothing that was acknowledged, and removes a temporary directory.
func (c *Cluster) Close() error {
	c.mutex.Lock()
	c.closed = true
	c.mutex.Unlock()
	var failures []error
	for _, node := range c.GetNodes() {
		failures = append(failures, c.Kill(node.ID))
	}
	c.ports.releaseAll()
	if c.options.DataDirectory == "" {
		failures = append(failures, os.RemoveAll(c.Directory))
	}
	return errors.Join(failures...)
}
