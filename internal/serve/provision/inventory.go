// Package provision writes the configuration, keys and initial data of a cluster:
//
//	DIRECTORY/
//	  operator/                  stays with the operator
//	    inventory.json           the cluster ID and the nodes' addresses
//	    ca-key.pem, admin-token, viewer-token, client-signing-key.pem
//	    shared/                  the original of every node's shared/
//	  node-ID/                   is moved to that node's machine
//	    acfl.toml, node.pem, node-key.pem, data/
//	    shared/                  ca.pem, ticket-keys, operator-tokens, client-keys/KID.pem
package provision

import (
	"encoding/json"
	"fmt"
	"math"
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"

	"github.com/acfl/acfl/internal/base/textfile"
	"github.com/acfl/acfl/internal/serve/auth"
)

const inventoryFormatVersion = 1

// DefaultHTTPPort is the port of a host that is given without one.
const DefaultHTTPPort = 8443

var hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9_-]+(\.[A-Za-z0-9_-]+)*$`)

// Paths relative to a cluster's, an operator's or a node's directory.
const (
	OperatorDirectory = "operator"
	ConfigFile        = "acfl.toml"

	inventoryFile       = "inventory.json"
	authorityKeyFile    = "ca-key.pem"
	adminTokenFile      = "admin-token"
	viewerTokenFile     = "viewer-token"
	backupTokenFile     = "backup-token"
	signingKeyFile      = "client-signing-key.pem"
	certificateFile     = "node.pem"
	certificateKeyFile  = "node-key.pem"
	sharedDirectory     = "shared"
	authorityFile       = "shared/ca.pem"
	ticketKeysFile      = "shared/ticket-keys"
	operatorTokensFile  = "shared/operator-tokens"
	clientKeysDirectory = "shared/client-keys"
)

// Node is the location of one node.
type Node struct {
	ID       uint64 `json:"id"`
	Host     string `json:"host"`
	HTTPPort int    `json:"http_port"`
	PeerPort int    `json:"peer_port"`
	Zone     string `json:"zone,omitempty"`
}

// ParseNode parses HOST or HOST:PORT. The peer port follows the HTTP port.
func ParseNode(nodeID uint64, text string) (Node, error) {
	host, port := text, DefaultHTTPPort
	if name, portText, err := net.SplitHostPort(text); err == nil {
		if port, err = strconv.Atoi(portText); err != nil || port < 1 || port >= math.MaxUint16 {
			return Node{}, fmt.Errorf("the port of %q must be from 1 to %d", text, math.MaxUint16-1)
		}
		host = name
	}
	return Node{ID: nodeID, Host: host, HTTPPort: port, PeerPort: port + 1}, validateHost(host)
}

func validateHost(host string) error {
	if address := net.ParseIP(host); (address == nil && !hostNamePattern.MatchString(host)) || address.IsUnspecified() {
		return fmt.Errorf("%q is not a DNS name or an IP address that others can dial", host)
	}
	return nil
}

// getHTTPAddress returns the HOST:PORT that clients dial.
func (n Node) getHTTPAddress() string { return net.JoinHostPort(n.Host, strconv.Itoa(n.HTTPPort)) }

// GetPeerAddress returns the HOST:PORT that other nodes dial.
func (n Node) GetPeerAddress() string { return net.JoinHostPort(n.Host, strconv.Itoa(n.PeerPort)) }

// Inventory lists the nodes whose files were issued. The cluster's own membership is authoritative.
type Inventory struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	// Secure enables TLS and authentication.
	Secure bool `json:"secure"`
	// PublicNames are added to every node's certificate, for a load balancer.
	PublicNames []string `json:"public_names,omitempty"`
	Nodes       []Node   `json:"nodes"`
}

// LoadInventory reads the inventory of operatorDirectory.
func LoadInventory(operatorDirectory string) (*Inventory, error) {
	path := filepath.Join(operatorDirectory, inventoryFile)
	content, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	var inventory Inventory
	if err := json.Unmarshal(content, &inventory); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if inventory.FormatVersion != inventoryFormatVersion {
		return nil, fmt.Errorf("%s: format_version is %d, expected %d", path, inventory.FormatVersion, inventoryFormatVersion)
	}
	return &inventory, nil
}

func (i *Inventory) saveFile(operatorDirectory string) error {
	content, err := json.MarshalIndent(i, "", "  ")
	if err != nil {
		return err
	}
	return writeFiles(operatorDirectory, map[string][]byte{inventoryFile: append(content, '\n')})
}

// setNode adds node, or replaces the entry with its ID.
func (i *Inventory) setNode(node Node) {
	if index := slices.IndexFunc(i.Nodes, func(n Node) bool { return n.ID == node.ID }); index >= 0 {
		i.Nodes[index] = node
		return
	}
	i.Nodes = append(i.Nodes, node)
}

// RemoveNode deletes nodeID from the inventory of operatorDirectory, which must belong to clusterID.
func RemoveNode(operatorDirectory, clusterID string, nodeID uint64) error {
	inventory, err := LoadInventory(operatorDirectory)
	if err != nil {
		return err
	}
	if inventory.ClusterID != clusterID {
		return fmt.Errorf("%s belongs to cluster %q, expected %q", operatorDirectory, inventory.ClusterID, clusterID)
	}
	inventory.Nodes = slices.DeleteFunc(inventory.Nodes, func(node Node) bool { return node.ID == nodeID })
	return inventory.saveFile(operatorDirectory)
}

// GetURL returns the base URL of node.
func (i *Inventory) GetURL(node Node) string {
	if i.Secure {
		return "https://" + node.getHTTPAddress()
	}
	return "http://" + node.getHTTPAddress()
}

// GetEndpoints returns the base URL of every node.
func (i *Inventory) GetEndpoints() []string {
	endpoints := make([]string, len(i.Nodes))
	for index, node := range i.Nodes {
		endpoints[index] = i.GetURL(node)
	}
	return endpoints
}

// GetCredentialFiles returns the admin's credentials in operatorDirectory.
func (i *Inventory) GetCredentialFiles(operatorDirectory string) auth.CredentialFiles {
	if !i.Secure {
		return auth.CredentialFiles{}
	}
	return auth.CredentialFiles{
		CAFile:         filepath.Join(operatorDirectory, authorityFile),
		TokenFile:      filepath.Join(operatorDirectory, adminTokenFile),
		SigningKeyFile: filepath.Join(operatorDirectory, signingKeyFile),
	}
}

// GetNodeDirectory returns the directory of nodeID's files below a cluster's directory.
func GetNodeDirectory(directory string, nodeID uint64) string {
	return filepath.Join(directory, fmt.Sprintf("node-%d", nodeID))
}
