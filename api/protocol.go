package api

// OperatorProtocol is an ALPN name that no node selects. An operator's tool offers it before "http/1.1", so that on an
// overloaded node its TLS handshakes do not queue behind those of the clients.
const OperatorProtocol = "acfl-operator"
