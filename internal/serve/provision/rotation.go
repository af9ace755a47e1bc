package provision

import (
	"fmt"
	"path/filepath"

	"github.com/acfl/acfl/internal/base/textfile"
	"github.com/acfl/acfl/internal/serve/auth"
)

// updateNodes calls prepare, if it is not nil, and then update for each node of the secure cluster in directory.
func updateNodes(directory string, prepare func(*Inventory) error, update func(*Inventory, Node) error) (*Inventory, error) {
	unlock, err := lockDirectory(directory)
	if err != nil {
		return nil, err
	}
	defer unlock()
	inventory, err := LoadInventory(filepath.Join(directory, OperatorDirectory))
	if err != nil {
		return nil, err
	}
	if !inventory.Secure {
		return nil, fmt.Errorf("the cluster in %s does not use TLS", directory)
	}
	if prepare != nil {
		if err := prepare(inventory); err != nil {
			return nil, err
		}
	}
	for _, node := range inventory.Nodes {
		if err := update(inventory, node); err != nil {
			return nil, err
		}
	}
	return inventory, nil
}

// RenewCertificates writes a new certificate and key into the directory of every node.
func RenewCertificates(directory string) (*Inventory, error) {
	return updateNodes(directory, nil, func(inventory *Inventory, node Node) error {
		return inventory.writeCertificate(directory, GetNodeDirectory(directory, node.ID), node)
	})
}

// RotateAuthority replaces the issuing authority. Every ca.pem then lists the new one first, and the earlier ones after it.
func RotateAuthority(directory string) (*Inventory, error) {
	operatorDirectory := filepath.Join(directory, OperatorDirectory)
	var bundle []byte
	return updateNodes(directory, func(inventory *Inventory) error {
		previous, err := textfile.Read(filepath.Join(operatorDirectory, authorityFile))
		if err != nil {
			return err
		}
		authority, err := auth.GenerateAuthority(inventory.ClusterID)
		if err != nil {
			return err
		}
		bundle = append(authority.Certificate, previous...)
		return writeFiles(operatorDirectory, map[string][]byte{authorityFile: bundle, authorityKeyFile: authority.Key})
	}, func(_ *Inventory, node Node) error {
		return writeFiles(GetNodeDirectory(directory, node.ID), map[string][]byte{authorityFile: bundle})
	})
}

// SigningKeyFiles names the files of a key pair for client tokens.
type SigningKeyFiles struct {
	KeyID          string `json:"kid"`
	PrivateKeyFile string `json:"private_key_file"`
	PublicKeyFile  string `json:"public_key_file"`
}

// CreateSigningKey writes a new key pair into directory, as KID.key and KID.pem.
func CreateSigningKey(directory string) (SigningKeyFiles, error) {
	signer, err := auth.GenerateSigner()
	if err != nil {
		return SigningKeyFiles{}, err
	}
	privateKey, err := signer.EncodePrivateKey()
	if err != nil {
		return SigningKeyFiles{}, err
	}
	privateName, publicName := signer.KeyID+".key", signer.KeyID+".pem"
	files := SigningKeyFiles{
		KeyID: signer.KeyID, PrivateKeyFile: filepath.Join(directory, privateName), PublicKeyFile: filepath.Join(directory, publicName),
	}
	return files, writeFiles(directory, map[string][]byte{privateName: privateKey, publicName: signer.EncodePublicKey()})
}
