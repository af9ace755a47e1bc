package coordinator

import (
	"context"

	"github.com/acfl/acfl/api"
)

func (c *Coordinator) Upload(ctx context.Context, request api.UploadRequest) (api.Receipt, error) {
	receipt, err := c.original_Upload(ctx, request)
	if isPlanted("refusal of an accepted update") && err == nil && !receipt.Duplicate && receipt.Index%2 == 0 {
		return api.Receipt{}, api.NewProblem(api.CodeUnavailable, "planted")
	}
	return receipt, err
}
