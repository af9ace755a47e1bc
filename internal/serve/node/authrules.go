package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/acfl/acfl/internal/cluster/consensus"
	"github.com/acfl/acfl/internal/cluster/transport"
)

const authRulesTimeout = 2 * time.Second

// The reply of methodGetAuthRules is the result of Options.DescribeAuthRules, as JSON.
var methodGetAuthRules = transport.Method{Name: "node.v1.GetAuthRules"}

// IsJoining implements server.TaskSet.
func (n *Node) IsJoining() bool {
	return n.ledger.Replica.GetHealth().State == consensus.StateRecovering
}

func (n *Node) handleGetAuthRules(context.Context, uint64, []byte) ([]byte, error) {
	if n.IsJoining() {
		return nil, errors.New("the node does not vote yet")
	}
	return json.Marshal(n.options.DescribeAuthRules())
}

// verifyAuthRules returns nil if a voter accepts the same tokens as this node.
// One suffices, because the voters differ while their settings or keys are being changed.
func (n *Node) verifyAuthRules(ctx context.Context) error {
	own, mismatch := n.options.DescribeAuthRules(), errors.New("no voter has reported its authentication settings")
	for _, member := range n.ledger.Replica.GetStatus().Members {
		if member.NodeID == n.options.NodeID || !n.transport.IsReachable(member.NodeID) {
			continue
		}
		callCtx, cancel := context.WithTimeout(ctx, n.transport.ScaleTimeout(authRulesTimeout))
		reply, err := n.transport.Call(callCtx, member.NodeID, methodGetAuthRules, nil)
		cancel()
		var other map[string]string
		if err != nil || json.Unmarshal(reply, &other) != nil {
			continue
		}
		var differences []string
		for _, name := range slices.Sorted(maps.Keys(own)) {
			if own[name] != other[name] {
				differences = append(differences, fmt.Sprintf("%s is %q, expected %q", name, own[name], other[name]))
			}
		}
		if len(differences) == 0 {
			return nil
		}
		mismatch = fmt.Errorf("the authentication settings differ from those of node %d: %s",
			member.NodeID, strings.Join(differences, "; "))
	}
	return mismatch
}
