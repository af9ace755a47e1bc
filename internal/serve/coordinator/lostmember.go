package coordinator

import "context"

// RemoveLostMember removes a stopped node at once, and gives up its disk. It works while a task is stalled or a blob is lost.
func (c *Coordinator) RemoveLostMember(ctx context.Context, nodeID uint64) error {
	return c.changeMembers(ctx, func(ctx context.Context) error { return c.Ledger.Replica.RemoveLostMember(ctx, nodeID) })
}
