package coordinator

import (
	"context"
	"errors"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/cluster/transport"
)

// The request is the name of a model. The reply is its whole body, or empty if the node does not know it.
var methodGetRecentModel = transport.Method{Name: "coordinator.v1.GetRecentModel", Bulk: true}

func isModelNotFound(err error) bool {
	problem, isProblem := errors.AsType[*api.Problem](err)
	return isProblem && problem.Code == api.CodeModelNotFound
}

// fetchRecentModel returns the body of a model from the first peer that knows it, or nil. Only memory records the replaced models that may still be downloaded.
func (c *Coordinator) fetchRecentModel(ctx context.Context, name string) []byte {
	outcome := c.modelFetches.DoChan(name, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
		defer cancel()
		for _, voter := range c.Ledger.GetView().Control.Voters {
			if voter == c.NodeID || !c.Transport.IsReachable(voter) {
				continue
			}
			if body, err := c.Transport.Call(ctx, voter, methodGetRecentModel, []byte(name)); err == nil && len(body) > 0 {
				return body, nil
			}
		}
		return []byte(nil), nil
	})
	select {
	case result := <-outcome:
		return result.Val.([]byte)
	case <-ctx.Done():
		return nil
	}
}

func (c *Coordinator) handleGetRecentModel(ctx context.Context, _ uint64, name []byte) ([]byte, error) {
	state := c.Catalog.GetLoaded()
	if state == nil {
		return nil, nil
	}
	model, err := c.Catalog.GetNamedModel(ctx, state, string(name), "")
	if isModelNotFound(err) {
		return nil, nil
	}
	return model.Body, err
}
