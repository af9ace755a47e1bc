package client

import (
	"context"
	"encoding/json"
	"fmt"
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
	return c.beginRound(ctx, signature, c.cluster.newLossCache(evaluate), false)
}

func (c *Client) checkInAndEvaluate(
	ctx context.Context, signature []float32, heldOut *lossCache, isDeciding bool,
) (*Assignment, error) {
	// Without a deferral, an empty signature means that the device has no data.
	isEvaluator := heldOut.evaluate != nil && (len(signature) > 0 || c.answer.Deferral != "")
	assignment, header, err := c.checkIn(ctx, signature, checkInMode{isEvaluator, isDeciding})
	if err != nil {
		return nil, err
	}
	if assignment.evaluate = heldOut.evaluate; heldOut.evaluate == nil || header.Get(api.HeaderEvaluationTicket) == "" {
		return assignment, nil
	}
	if err := c.reportLosses(ctx, assignment, header, heldOut); err != nil {
		return nil, err
	}
	return assignment, nil
}

func (c *Client) reportLosses(ctx context.Context, assignment *Assignment, header http.Header, heldOut *lossCache) error {
	report := api.EvaluationReport{Ticket: header.Get(api.HeaderEvaluationTicket), Losses: []*float64{}}
	loss, err := heldOut.computeLoss(SourceServed, assignment.getOffer())
	if report.ServedLoss = convertIfFinite[float64](loss); err != nil || report.ServedLoss == nil {
		return err
	}
	for path := range strings.FieldsSeq(header.Get(api.HeaderEvaluationURLs)) {
		model, err := c.getNamedModel(ctx, assignment.Group, path)
		if err != nil {
			return ctx.Err()
		}
		if loss, err = heldOut.computeUncachedLoss("candidate", model.Parameters); err != nil {
			return err
		}
		report.Losses = append(report.Losses, convertIfFinite[float64](loss))
	}
	r := c.newRequest(http.MethodPost, c.path+"/evaluations")
	r.header.Set("Content-Type", jsonContentType)
	r.body, _ = json.Marshal(report) // Every loss is finite.
	if c.cluster.sender.sendRequest(ctx, r) != nil {
		return ctx.Err()
	}
	return nil
}

// getNamedModel returns the shared model at a path that a check-in of group named.
func (c *Client) getNamedModel(ctx context.Context, group uint64, path string) (model *Model, err error) {
	if !strings.HasPrefix(path, api.ModelsPath) {
		return nil, fmt.Errorf("model URL %.200q does not start with %s", path, api.ModelsPath)
	}
	err = c.downloadModelBody(ctx, path, partialBody{}, func(body []byte) (err error) {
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
