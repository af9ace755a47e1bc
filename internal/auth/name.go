package auth

import "fmt"

func formatServerName(nodeID uint64) string { return fmt.Sprintf("node-%d.acfl", nodeID) }
