package auth

import (
	"crypto"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/acfl/acfl/internal/base/textfile"
)

const (
	pemCertificate = "CERTIFICATE"
	pemPrivateKey  = "PRIVATE KEY"
	pemPublicKey   = "PUBLIC KEY"
)

var privateKeyPattern = regexp.MustCompile(`-(BEGIN|END) [A-Z0-9 ]*` + pemPrivateKey)

func encodePEM(blockType string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: der})
}

func decodePEMBlocks(text []byte) (blocks []*pem.Block) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		blocks = append(blocks, block)
	}
	return blocks
}

// parsePEMFile parses the first block of the file at path whose type has a parser.
func parsePEMFile[T any](path string, parsers map[string]func([]byte) (T, error)) (value T, err error) {
	content, err := textfile.Read(path)
	if err != nil {
		return value, err
	}
	for _, block := range decodePEMBlocks(content) {
		if parse := parsers[block.Type]; parse != nil && len(block.Headers) == 0 {
			if value, err = parse(block.Bytes); err != nil {
				return value, fmt.Errorf("%s: %w", path, err)
			}
			return value, nil
		}
	}
	blockTypes := strings.Join(slices.Sorted(maps.Keys(parsers)), " or ")
	return value, fmt.Errorf("%s has no unencrypted PEM block of type %s", path, blockTypes)
}

// parsePublicKeyBlock returns the key in block. The dates and the issuer of a certificate are not checked.
func parsePublicKeyBlock(block *pem.Block) (crypto.PublicKey, error) {
	switch block.Type {
	case pemPublicKey:
		return x509.ParsePKIXPublicKey(block.Bytes)
	case "RSA " + pemPublicKey:
		return x509.ParsePKCS1PublicKey(block.Bytes)
	case pemCertificate:
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, err
		}
		return certificate.PublicKey, nil
	}
	return nil, fmt.Errorf("got a PEM block of type %.40q, expected %s or %s", block.Type, pemPublicKey, pemCertificate)
}

// These are the object identifiers of the supported key types. That of a curve follows a slash.
const rsaIdentifier, ecdsaP256Identifier, ed25519Identifier = "1.2.840.113549.1.1.1", "1.2.840.10045.2.1/1.2.840.10045.3.1.7", "1.3.101.112"

// parsePEMKeyFields returns the fields of the SubjectPublicKeyInfo (RFC 5280) in block, a public key or a certificate.
func parsePEMKeyFields(block *pem.Block) keyFields {
	var certificate struct {
		Body struct {
			Version                                            int `asn1:"optional,explicit,tag:0"`
			SerialNumber, Signature, Issuer, Validity, Subject asn1.RawValue
			Key                                                struct {
				Algorithm pkix.AlgorithmIdentifier
				Value     asn1.BitString
			}
		}
	}
	key := &certificate.Body.Key
	var target any = key
	if block.Type == pemCertificate {
		target = &certificate
	}
	if _, err := asn1.Unmarshal(block.Bytes, target); err != nil {
		return keyFields{}
	}
	identifier := key.Algorithm.Algorithm.String()
	var curve asn1.ObjectIdentifier
	if _, err := asn1.Unmarshal(key.Algorithm.Parameters.FullBytes, &curve); err == nil {
		identifier += "/" + curve.String()
	}
	return keyFields{
		hasUnsupportedType: identifier != rsaIdentifier && identifier != ecdsaP256Identifier &&
			identifier != ed25519Identifier, value: string(key.Value.Bytes),
	}
}

func encodePrivateKey(key crypto.Signer) ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return encodePEM(pemPrivateKey, der), nil
}

func loadPrivateKey(path string) (crypto.Signer, error) {
	key, err := parsePEMFile(path, map[string]func([]byte) (any, error){
		pemPrivateKey:          x509.ParsePKCS8PrivateKey,
		"RSA " + pemPrivateKey: func(der []byte) (any, error) { return x509.ParsePKCS1PrivateKey(der) },
		"EC " + pemPrivateKey:  func(der []byte) (any, error) { return x509.ParseECPrivateKey(der) },
	})
	if err != nil {
		return nil, err
	}
	signer, ok := key.(crypto.Signer)
	if !ok {
		return nil, fmt.Errorf("%s: a key of type %T cannot sign", path, key)
	}
	return signer, nil
}

// loadCertificatePool reads a PEM bundle of certificate authorities.
func loadCertificatePool(path string) (*x509.CertPool, error) {
	content, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("%s has no PEM certificate", path)
	}
	return pool, nil
}
