package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"github.com/acfl/acfl/api"
)

// MetricsFunc returns a sum and a count for metrics that the task declares. It owns parameters, unless
// Options.ShareModels is set.
type MetricsFunc func(parameters Parameters) (map[string]api.MetricValue, error)

// stepError names the step of a round in which an error occurred. The innermost one applies.
type stepError struct {
	error
	step api.FailureReason
}

func (e stepError) Unwrap() error { return e.error }

// attributeError attributes err to step, unless it is nil or has a step.
func attributeError(err error, step api.FailureReason) error {
	if _, hasStep := errors.AsType[stepError](err); err == nil || hasStep {
		return err
	}
	return stepError{err, step}
}

// reportOutcome sends the report of a round that ended with roundErr. It returns the error of computeMetrics,
// or the refusal of its result.
func (c *Client) reportOutcome(ctx context.Context, ticket string, computeMetrics MetricsFunc, roundErr error) (err error) {
	report := api.MetricsReport{Ticket: ticket}
	if failure, isFailure := errors.AsType[stepError](roundErr); isFailure {
		report.Failure = failure.step
	} else if computeMetrics != nil && len(c.cluster.task.Load().Metrics) > 0 {
		report.Metrics, err = computeFiniteMetrics(computeMetrics, c.GetDeployedModel())
	}
	r := c.newRequest(http.MethodPost, c.path+"/metrics")
	r.header.Set("Content-Type", jsonContentType)
	r.body, _ = json.Marshal(report) // Every sum is finite.
	r.isSingleAttempt = true
	if refusal := c.cluster.sender.sendRequest(ctx, r); HasCode(refusal, api.CodeInvalidMetadata) ||
		HasCode(refusal, api.CodeBodyTooLarge) {
		return refusal
	}
	return err
}

func computeFiniteMetrics(computeMetrics MetricsFunc, parameters Parameters) (map[string]api.MetricValue, error) {
	metrics, err := computeMetrics(parameters)
	if err != nil {
		return nil, fmt.Errorf("compute metrics: %w", err)
	}
	for name, value := range metrics {
		if convertIfFinite[float64](value.Sum) == nil {
			return nil, api.NewProblem(api.CodeInvalidMetadata, "metric %q has the sum %v, expected a finite one", name, value.Sum)
		}
	}
	return metrics, nil
}
