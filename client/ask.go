package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"time"

	"github.com/acfl/acfl/api"
)

// Answer is the result of Ask.
type Answer struct {
	// Group is the client's last group, or that of its locale. It is 0 if the cluster named none.
	Group uint64
	// Deferral is empty if the client is invited to train.
	Deferral api.DeferralReason
	// NextUploadDelay is the time until a deferred client's next round.
	NextUploadDelay time.Duration
	// IsRefreshRequired is set if a deferred client must call CheckInAndDecide without a signature.
	IsRefreshRequired bool

	invitation, metricsTicket string
}

// Ask asks whether the client may train now, before it computes a signature. The following check-ins use the
// invitation. While the cluster has asked for no requests, Ask returns a deferral without sending one.
//
// evaluate is as Trainer.Evaluate. Ask calls it only if a trial requests the report of a deferred client.
// It first resends a pending upload, as Resume does. If that stays pending, it returns a deferral or the upload's error.
func (c *Client) Ask(ctx context.Context, evaluate EvaluateFunc) (Answer, error) {
	return c.askToTrain(ctx, c.cluster.newLossCache(evaluate))
}

func (c *Client) askToTrain(ctx context.Context, heldOut *lossCache) (Answer, error) {
	endCall, err := c.beginCall()
	if err != nil {
		return Answer{}, err
	}
	defer endCall()
	c.answer = Answer{}
	// A longer delay means that the clock was set back.
	if seconds := c.state.AskAfter - c.options.Now().Unix(); seconds > 0 && seconds <= api.RefreshIntervalSeconds {
		return Answer{Deferral: api.DeferralCapacity, NextUploadDelay: time.Duration(seconds) * time.Second}, nil
	}
	resendErr := c.resendPending(ctx)
	// An update that cannot be sent must not keep a withdrawal or a deferral from the device.
	answer, err := c.sendAsk(ctx, heldOut)
	if c.state.Pending == nil {
		return answer, err
	}
	if answer.Deferral == "" {
		return Answer{}, resendErr
	}
	answer.IsRefreshRequired = false
	return answer, nil
}

// sendAsk makes one attempt for each endpoint if an upload is pending. The caller holds c.mutex.
func (c *Client) sendAsk(ctx context.Context, heldOut *lossCache) (_ Answer, err error) {
	r := c.buildCheckIn(true)
	r.isSinglePass = c.state.Pending != nil
	r.header.Set(api.HeaderAsk, api.HeaderTrue)
	r.header.Set(api.HeaderDecide, api.HeaderTrue)
	if heldOut.evaluate != nil {
		r.header.Set(api.HeaderEvaluate, api.EvaluateOffer)
	}
	var answer Answer
	var header http.Header
	r.readReply = func(reply *http.Response) (err error) {
		header = reply.Header
		answer.Group, err = parseNumericHeader(header, api.HeaderGroup)
		return err
	}
	if err := c.cluster.sender.sendRequest(ctx, r); c.recordRefusal(err) {
		return convertRefusal(err), nil
	} else if err != nil {
		return Answer{}, err
	}
	answer.invitation = getOpaqueHeader(header, api.HeaderInvitation, api.MaxInvitationBytes)
	answer.metricsTicket = getOpaqueHeader(header, api.HeaderMetricsTicket, api.MaxInvitationBytes)
	if answer.Deferral, answer.NextUploadDelay = parseDeferral(header); answer.Deferral != "" {
		answer.IsRefreshRequired, err = c.acceptDeferral(header, heldOut)
	}
	// The round can end or fail before a check-in repeats the withdrawal.
	c.advanceState(c.state.applyWithdrawal(r.header, header))
	c.answer = answer
	return answer, err
}

// acceptDeferral stores any Retry-After of a deferral, and reports whether the client must refresh its model.
func (c *Client) acceptDeferral(header http.Header, heldOut *lossCache) (bool, error) {
	if delay := parseRetryAfter(header.Get("Retry-After")); delay > 0 {
		c.suspendRequests(delay)
		return c.state.RefreshedAt == 0, nil
	}
	age := c.options.Now().Unix() - c.state.RefreshedAt
	isDue := c.state.RefreshedAt == 0 || age < 0 || age >= api.RefreshIntervalSeconds
	if isDue || header.Get(api.HeaderWithdrawn) != "" {
		return true, nil
	}
	if header.Get(api.HeaderEvaluationTicket) == "" {
		return false, nil
	}
	return heldOut.hasExamples()
}

// parseDeferral returns an empty reason unless header is that of a deferral.
func parseDeferral(header http.Header) (api.DeferralReason, time.Duration) {
	delay := header.Get(api.HeaderNextUpload)
	if delay == "" {
		return "", 0
	}
	// A node of release 0.3 names no reason, and defers only in a private task.
	return cmp.Or(api.DeferralReason(header.Get(api.HeaderDeferral)), api.DeferralPrivacy), parseRetryAfter(delay)
}

// convertRefusal returns the deferral that err stands for, or the zero Answer.
func convertRefusal(err error) Answer {
	problem, _ := errors.AsType[*api.Problem](err)
	if problem == nil || problem.NextUploadSeconds == 0 {
		return Answer{}
	}
	delay := time.Duration(min(problem.NextUploadSeconds, math.MaxInt32)) * time.Second
	switch problem.Code {
	case api.CodeRateLimited:
		return Answer{Deferral: api.DeferralQuota, NextUploadDelay: delay}
	case api.CodeOverloaded:
		return Answer{Deferral: api.DeferralCapacity, NextUploadDelay: delay}
	default:
		return Answer{}
	}
}

// recordRefusal reports whether the error of a check-in stands for a deferral, and then stores its delay.
func (c *Client) recordRefusal(err error) bool {
	if HasCode(err, api.CodeTaskMismatch) {
		c.cluster.deleteDeferredTask()
	}
	delay := convertRefusal(err).NextUploadDelay
	if delay > 0 {
		c.suspendRequests(delay)
	}
	return delay > 0
}

func (c *Client) suspendRequests(delay time.Duration) {
	delay = min(delay, api.RefreshIntervalSeconds*time.Second)
	next := c.state
	next.AskAfter = c.options.Now().Add(delay).Unix()
	if c.advanceState(next); c.options.Store != nil {
		c.cluster.saveDeferredTask(delay)
	}
}

// ListClientTasks returns the tasks that a client with these attributes may train for. It needs no Connect,
// and ignores options.Task. options.Token is the client's.
func ListClientTasks(
	ctx context.Context, options Options, clientID string, attributes map[string]string,
) ([]api.ClientTask, error) {
	path, err := formatClientPath(clientID)
	if err != nil {
		return nil, err
	}
	header, err := buildAttributeHeader(attributes)
	if err != nil {
		return nil, err
	}
	options.Task = ""
	s, err := newSender(options)
	if err != nil {
		return nil, err
	}
	defer s.close()
	r := request{method: http.MethodGet, path: path + "/tasks", header: header, token: options.Token}
	list, err := sendJSON[api.ClientTaskList](ctx, s, r)
	return list.Tasks, err
}

func buildAttributeHeader(attributes map[string]string) (http.Header, error) {
	values := url.Values{}
	for name, value := range attributes {
		values.Set(name, value)
	}
	text := values.Encode()
	if len(text) > api.MaxAttributesBytes {
		return nil, fmt.Errorf("the encoded attributes have %d bytes, expected at most %d", len(text), api.MaxAttributesBytes)
	} else if text == "" {
		return nil, nil
	}
	return http.Header{api.HeaderAttributes: {text}}, nil
}
