package client

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"strings"

	"github.com/acfl/acfl/api"
)

// EvaluateFunc returns the mean loss of a model on a fixed set of the client's examples, or NaN if that is empty.
// Equal parameters must give an equal loss. It owns parameters, unless Options.ShareModels is set.
type EvaluateFunc func(parameters Parameters) (float32, error)

// CheckInAndEvaluate is CheckIn for a client that takes part in the release check. If the cluster asks, it also
// downloads a few candidate models, and reports their losses under evaluate, which uses held-out data only.
// Train from Assignment.TrainingParameters.
//
// The report is best effort: only an error of evaluate, or the end of ctx, fails the call after the check-in.
func (c *Client) CheckInAndEvaluate(ctx context.Context, signature []float32, evaluate EvaluateFunc) (*Assignment, error) {
	endCall, err := c.beginCall()
	if err != nil {
		return nil, err
	}
	defer endCall()
	return c.checkInAndEvaluate(ctx, signature, evaluate, false)
}

func (c *Client) checkInAndEvaluate(
	ctx context.Context, signature []float32, evaluate EvaluateFunc, isDeciding bool,
) (*Assignment, error) {
	mode := checkInMode{isEvaluator: evaluate != nil && len(signature) > 0, isDeciding: isDeciding}
	assignment, header, err := c.checkIn(ctx, signature, mode)
	if err != nil {
		return nil, err
	}
	if assignment.evaluate = evaluate; evaluate == nil || header.Get(api.HeaderEvaluationTicket) == "" {
		return assignment, nil
	}
	if err := c.reportLosses(ctx, assignment, header, evaluate); err != nil {
		return nil, err
	}
	return assignment, nil
}

func (c *Client) reportLosses(ctx context.Context, assignment *Assignment, header http.Header, evaluate EvaluateFunc) (err error) {
	report := api.EvaluationReport{Ticket: header.Get(api.HeaderEvaluationTicket), Losses: []*float64{}}
	if report.ServedLoss, err = c.computeFiniteLoss(evaluate, assignment.Parameters); report.ServedLoss == nil {
		return err
	}
	for path := range strings.FieldsSeq(header.Get(api.HeaderEvaluationURLs)) {
		model, err := c.getNamedModel(ctx, assignment.Group, path)
		if err != nil {
			return ctx.Err()
		}
		loss, err := c.computeFiniteLoss(evaluate, model.Parameters)
		if err != nil {
			return err
		}
		report.Losses = append(report.Losses, loss)
	}
	r := c.newRequest(http.MethodPost, c.path+"/evaluations")
	r.header.Set("Content-Type", jsonContentType)
	if r.body, err = json.Marshal(report); err != nil {
		return err
	}
	if c.cluster.sender.send(ctx, r) != nil {
		return ctx.Err()
	}
	return nil
}

// computeFiniteLoss returns nil for a loss that is not finite.
func (c *Client) computeFiniteLoss(evaluate EvaluateFunc, parameters Parameters) (*float64, error) {
	loss, err := evaluate(c.cluster.cloneUnlessShared(parameters))
	if err != nil {
		return nil, fmt.Errorf("evaluate: %w", err)
	}
	if math.IsNaN(float64(loss)) || math.IsInf(float64(loss), 0) {
		return nil, nil
	}
	return new(float64(loss)), nil
}

// getNamedModel returns the shared model at a path that a check-in of group named.
func (c *Client) getNamedModel(ctx context.Context, group uint64, path string) (model *Model, err error) {
	if !strings.HasPrefix(path, api.ModelsPath) {
		return nil, fmt.Errorf("model URL %.200q does not start with %s", path, api.ModelsPath)
	}
	err = c.download(ctx, path, partialBody{}, func(body []byte) (err error) {
		if model = c.cluster.models.findModel(path); model != nil {
			return nil
		}
		if model, err = c.decodeModel(ctx, group, body); err == nil {
			model.etag = path
			model = c.cluster.models.addWeakReference(model)
		}
		return err
	})
	return model, err
}
