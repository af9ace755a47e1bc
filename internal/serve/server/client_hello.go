package server

import (
	"time"

	"golang.org/x/crypto/cryptobyte"
)

const (
	// helloTimeout is short, since a ClientHello follows the last packet of the TCP handshake at once.
	helloTimeout = 100 * time.Millisecond
	// helloBytes hold a ClientHello with a post-quantum key share.
	helloBytes = 2 << 10
	// helloFixedBytes are the headers of the record and of the message, the version and the random value (RFC 8446, 4.1.2).
	helloFixedBytes                    = 5 + 4 + 2 + 32
	serverNameExtension, alpnExtension = 0, 16
)

// parseHelloClass returns the server name and ALPN extensions that are complete in a prefix of a ClientHello.
// crypto/tls would parse them at several times the cost of the rest of a shed connection.
func parseHelloClass(hello cryptobyte.String) string {
	var field, serverName, protocols cryptobyte.String
	// The session ID, the cipher suites, the compression methods and the length of the extensions precede those.
	isValid := hello.Skip(helloFixedBytes) && hello.ReadUint8LengthPrefixed(&field) && hello.ReadUint16LengthPrefixed(&field) &&
		hello.ReadUint8LengthPrefixed(&field) && hello.Skip(2)
	for extension := uint16(0); isValid && hello.ReadUint16(&extension) && hello.ReadUint16LengthPrefixed(&field); {
		switch extension {
		case serverNameExtension:
			serverName = field
		case alpnExtension:
			protocols = field
		}
	}
	return string(serverName) + string(protocols)
}
