package provision

import (
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/acfl/acfl/internal/serve/auth"
	"github.com/acfl/acfl/internal/serve/config"
)

// Configure changes a node's configuration before it is written. It may be nil.
type Configure func(*config.Config)

// CreateCluster writes the operator's and every node's directory, and calls formatData for each node.
// It assigns inventory a new cluster ID. A call whose process was killed can be repeated.
func CreateCluster(directory string, inventory *Inventory, configure Configure, formatData func(config.Config) error) error {
	if len(inventory.Nodes) == 0 {
		return errors.New("a cluster needs at least one node")
	}
	for _, name := range inventory.PublicNames {
		if err := validateHost(strings.TrimPrefix(name, "*.")); err != nil {
			return fmt.Errorf("public name: %w", err)
		}
	}
	inventory.FormatVersion, inventory.ClusterID = inventoryFormatVersion, strings.ToLower(rand.Text())
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	unlock, err := lockDirectory(directory)
	if err != nil {
		return err
	}
	defer unlock()
	if err := finishCreationLocked(directory); err != nil {
		return err
	}
	if err := requireAbsent(filepath.Join(directory, OperatorDirectory)); err != nil {
		return err
	}
	configs := make([]config.Config, len(inventory.Nodes))
	for index, node := range inventory.Nodes {
		var err error
		if configs[index], err = inventory.planNode(directory, node, configure); err != nil {
			return err
		}
	}
	return createAtomically(directory, func(stagingDirectory string) error {
		return writeCluster(stagingDirectory, inventory, configs, formatData)
	})
}

// writeCluster takes the configs in the order of inventory.Nodes.
func writeCluster(directory string, inventory *Inventory, configs []config.Config, formatData func(config.Config) error) error {
	operatorDirectory := filepath.Join(directory, OperatorDirectory)
	files, err := generateSecrets(inventory)
	if err != nil {
		return err
	}
	if err := writeFiles(operatorDirectory, files); err != nil {
		return err
	}
	for index, node := range inventory.Nodes {
		if err := inventory.writeNode(directory, GetNodeDirectory(directory, node.ID), node, configs[index]); err != nil {
			return err
		}
		// Reading the file back resolves the data directory exactly as the node will.
		settings, err := config.Load(filepath.Join(GetNodeDirectory(directory, node.ID), ConfigFile))
		if err != nil {
			return err
		}
		if err := formatData(settings); err != nil {
			return fmt.Errorf("format node %d: %w", node.ID, err)
		}
	}
	return inventory.saveFile(operatorDirectory)
}

// AddNode writes the directory of an added or replacement node. It has no data, so the node joins as a learner.
// A call whose process was killed leaves either the complete directory, or none, and can then be repeated.
func AddNode(directory string, node Node, configure Configure) (*Inventory, error) {
	unlock, err := lockDirectory(directory)
	if err != nil {
		return nil, err
	}
	defer unlock()
	operatorDirectory := filepath.Join(directory, OperatorDirectory)
	inventory, err := LoadInventory(operatorDirectory)
	if err != nil {
		return nil, err
	}
	if node.Zone == "" && slices.ContainsFunc(inventory.Nodes, func(member Node) bool { return member.Zone != "" }) {
		return nil, fmt.Errorf("the cluster has zones, so node %d needs --zone", node.ID)
	}
	inventory.setNode(node)
	// Rmdir removes only an empty directory. planNode reports any other entry.
	_ = syscall.Rmdir(GetNodeDirectory(directory, node.ID))
	settings, err := inventory.planNode(directory, node, configure)
	if err != nil {
		return nil, err
	}
	return inventory, createDirectoryAtomically(GetNodeDirectory(directory, node.ID), func(stagingDirectory string) error {
		if err := inventory.writeNode(directory, stagingDirectory, node, settings); err != nil {
			return err
		}
		return inventory.saveFile(operatorDirectory)
	})
}

// generateSecrets returns the files of a new operator directory.
func generateSecrets(inventory *Inventory) (map[string][]byte, error) {
	files := map[string][]byte{ticketKeysFile: []byte(auth.GenerateTicketKey() + "\n")}
	if !inventory.Secure {
		return files, nil
	}
	authority, err := auth.GenerateAuthority(inventory.ClusterID)
	if err != nil {
		return nil, err
	}
	signer, err := auth.GenerateSigner()
	if err != nil {
		return nil, err
	}
	signingKey, err := signer.EncodePrivateKey()
	if err != nil {
		return nil, err
	}
	adminToken, adminLine := auth.GenerateOperatorToken(auth.RoleAdmin)
	viewerToken, viewerLine := auth.GenerateOperatorToken(auth.RoleViewer)
	backupToken, backupLine := auth.GenerateOperatorToken(auth.RoleBackup)
	maps.Copy(files, map[string][]byte{
		authorityFile:      authority.Certificate,
		authorityKeyFile:   authority.Key,
		signingKeyFile:     signingKey,
		adminTokenFile:     []byte(adminToken + "\n"),
		viewerTokenFile:    []byte(viewerToken + "\n"),
		backupTokenFile:    []byte(backupToken + "\n"),
		operatorTokensFile: []byte(adminLine + "\n" + viewerLine + "\n" + backupLine + "\n"),
	})
	files[path.Join(clientKeysDirectory, signer.KeyID+".pem")] = signer.EncodePublicKey()
	return files, nil
}

// planNode returns the validated configuration of node. It writes nothing.
func (i *Inventory) planNode(directory string, node Node, configure Configure) (config.Config, error) {
	settings := config.NewDefault()
	settings.ClusterID, settings.NodeID, settings.Zone = i.ClusterID, node.ID, node.Zone
	settings.HTTP.ListenAddress = selectListenAddress(node.getHTTPAddress())
	settings.Peer.ListenAddress = selectListenAddress(node.GetPeerAddress())
	settings.Tickets.KeysFile = ticketKeysFile
	for _, member := range i.Nodes {
		if member.GetPeerAddress() == node.getHTTPAddress() || member.getHTTPAddress() == node.GetPeerAddress() {
			return settings, fmt.Errorf("nodes %d and %d use the same port on %s", member.ID, node.ID, node.Host)
		}
		settings.Peer.Members = append(settings.Peer.Members, config.Member{NodeID: member.ID, Address: member.GetPeerAddress()})
	}
	if i.Secure {
		settings.TLS = config.TLS{CAFile: authorityFile, CertificateFile: certificateFile, KeyFile: certificateKeyFile}
		settings.Auth = i.findAuthSettings(directory)
		settings.Auth.ClientKeysDirectory, settings.Auth.OperatorTokensFile = clientKeysDirectory, operatorTokensFile
	}
	if configure != nil {
		configure(&settings)
	}
	if err := settings.Validate(); err != nil {
		return settings, fmt.Errorf("node %d: %w", node.ID, err)
	}
	return settings, requireAbsent(GetNodeDirectory(directory, node.ID))
}

// findAuthSettings returns the settings of the first node whose configuration is still in directory, if there is one.
func (i *Inventory) findAuthSettings(directory string) config.Auth {
	for _, member := range i.Nodes {
		if settings, err := config.Load(filepath.Join(GetNodeDirectory(directory, member.ID), ConfigFile)); err == nil &&
			settings.ClusterID == i.ClusterID {
			return settings.Auth
		}
	}
	return config.Auth{}
}

// selectListenAddress uses every interface off loopback, where the dialled address may belong to a NAT or a service.
func selectListenAddress(address string) string {
	if config.IsLoopbackAddress(address) {
		return address
	}
	_, port, _ := net.SplitHostPort(address)
	return ":" + port
}

func (i *Inventory) writeNode(directory, nodeDirectory string, node Node, settings config.Config) error {
	files, err := readSharedFiles(filepath.Join(directory, OperatorDirectory))
	if err != nil {
		return err
	}
	if files[ConfigFile], err = settings.Encode(); err != nil {
		return err
	}
	if i.Secure {
		if err := i.writeCertificate(directory, nodeDirectory, node); err != nil {
			return err
		}
	}
	return writeFiles(nodeDirectory, files)
}

func (i *Inventory) writeCertificate(directory, nodeDirectory string, node Node) error {
	operatorDirectory := filepath.Join(directory, OperatorDirectory)
	authority, err := auth.LoadAuthority(filepath.Join(operatorDirectory, authorityFile),
		filepath.Join(operatorDirectory, authorityKeyFile))
	if err != nil {
		return err
	}
	pair, err := authority.IssueNodeCertificate(node.ID, append([]string{node.Host}, i.PublicNames...))
	if err != nil {
		return err
	}
	return writeFiles(nodeDirectory, map[string][]byte{certificateFile: pair.Certificate, certificateKeyFile: pair.Key})
}
