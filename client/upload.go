package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// ErrUploadPending is wrapped by an error that leaves an upload in the outbox, with an unknown outcome.
// Resume, or the next check-in, resends it, also after a restart.
var ErrUploadPending = errors.New("an upload is pending")

// Update is the result of local training.
type Update struct {
	// Exactly one of Trained, Delta and EncodedDelta is set. Delta is Trained minus Assignment.TrainingParameters.
	Trained, Delta Parameters
	EncodedDelta   *EncodedDelta
	Signature      []float32
	// ExampleCount is the number of examples that were trained on.
	ExampleCount int
	// ServedLoss and LocalLoss are optional held-out losses: of the assignment's model, and of
	// a model that was trained on this client's data alone.
	ServedLoss, LocalLoss *float32
}

// Upload stores update in the outbox, sends it, and returns its receipt. It is idempotent: an assignment permits one
// update, which the cluster applies at most once, however often Upload is repeated. If the store fails, the outcome is
// unknown, because a restart may find the update in the outbox.
//
// After a late upload the cluster may ask for another evaluation, for which Upload calls the check-in's function.
func (c *Client) Upload(ctx context.Context, assignment *Assignment, update Update) (api.Receipt, error) {
	if assignment == nil || assignment.Ticket == "" {
		return api.Receipt{}, errors.New("an upload requires the assignment of a check-in with a signature")
	}
	sequence := max(assignment.Sequence, assignment.LastSequence+1)
	// A repetition has the same seed, and therefore the same bytes.
	seed := xxh3.HashStringSeed(assignment.Ticket, sequence)
	body, err := c.cluster.encodeUpdate(cmp.Or(assignment.candidate, assignment.Model), update, seed)
	if err != nil {
		return api.Receipt{}, err
	}
	endCall, err := c.beginCall()
	if err != nil {
		return api.Receipt{}, err
	}
	defer endCall()
	isRepeated := c.state.Pending != nil
	if err := c.fillOutbox(sequence, &PendingUpload{assignment.Ticket, uint32(update.ExampleCount), body}); err != nil {
		return api.Receipt{}, err
	}
	receipt, err := c.sendPending(ctx, isRepeated)
	if err == nil && receipt.IsEvaluationRequested && assignment.evaluate != nil {
		// The update is acknowledged, so no failure of the evaluation may hide its receipt.
		_, _ = c.checkInAndEvaluate(ctx, update.Signature, c.cluster.newLossCache(assignment.evaluate), false)
	}
	return receipt, err
}

// fillOutbox makes upload durable before its first transmission.
func (c *Client) fillOutbox(sequence uint64, upload *PendingUpload) error {
	next := c.state
	switch {
	case next.Pending != nil && (sequence != next.LastSequence || !bytes.Equal(upload.Body, next.Pending.Body)):
		return fmt.Errorf("the outbox still holds upload %d: resume it first", next.LastSequence)
	case sequence < next.LastSequence:
		return api.NewProblem(api.CodeSequenceSuperseded,
			"the assignment has sequence %d, but this client has uploaded sequence %d", sequence, next.LastSequence)
	}
	// The store can hold this number even after an error, so no later check-in may assign it.
	c.state.LastSequence = sequence
	next.LastSequence, next.Pending = sequence, upload
	return c.saveState(next)
}

// Resume resends the upload in the outbox. The receipt is nil if the outbox was empty.
func (c *Client) Resume(ctx context.Context) (*api.Receipt, error) {
	endCall, err := c.beginCall()
	if err != nil {
		return nil, err
	}
	defer endCall()
	if c.state.Pending == nil {
		return nil, nil
	}
	receipt, err := c.sendPending(ctx, true)
	if err != nil {
		return nil, err
	}
	return &receipt, nil
}

// sendPending empties the outbox once it has a receipt or a definite refusal. isResumed is set if an earlier call
// may have sent a part of the body.
func (c *Client) sendPending(ctx context.Context, isResumed bool) (api.Receipt, error) {
	receipt, err := c.putUpdate(ctx, isResumed)
	if err != nil && !isDefiniteRefusal(err) {
		return api.Receipt{}, fmt.Errorf("%w: %w", ErrUploadPending, err)
	}
	next := c.state
	next.Pending = nil
	c.advanceState(next)
	if HasCode(err, api.CodeSequenceConflict) {
		err = fmt.Errorf("each update requires its own check-in, and each device its own client ID: %w", err)
	}
	return receipt, err
}

func (c *Client) putUpdate(ctx context.Context, isResumed bool) (receipt api.Receipt, err error) {
	sequence, upload := c.state.LastSequence, c.state.Pending
	path := fmt.Sprintf("%s/updates/%d?%s=%x", c.path, sequence, api.DigestParameter, sha256.Sum256(upload.Body))
	r := c.newRequest(http.MethodPut, path)
	if r.body, r.upload = upload.Body, (&uploadProgress{restartsTimeout: true}); isResumed {
		r.upload.offset = len(r.body)
	}
	r.header.Set("Content-Type", binaryContentType)
	r.header.Set(api.HeaderTicket, upload.Ticket)
	r.header.Set(api.HeaderExampleCount, strconv.FormatUint(uint64(upload.ExampleCount), 10))
	r.readReply = func(reply *http.Response) error {
		if err := decodeJSONInto(&receipt)(reply); err != nil {
			return err
		}
		receipt.IsEvaluationRequested = reply.Header.Get(api.HeaderEvaluate) == api.EvaluateOffer
		// A captive portal also answers 200.
		if receipt.Sequence != sequence {
			return fmt.Errorf("the reply is not a receipt for sequence %d", sequence)
		}
		return nil
	}
	err = c.cluster.sender.sendRequest(ctx, r)
	return receipt, err
}

func (c *Cluster) encodeUpdate(base *Model, update Update, seed uint64) ([]byte, error) {
	if update.ExampleCount < 1 || int64(update.ExampleCount) > math.MaxUint32 {
		return nil, api.NewProblem(api.CodeInvalidExampleCount, "ExampleCount %d is not a positive 32-bit integer", update.ExampleCount)
	}
	builder := tensor.Builder{Metadata: map[string]string{}}
	var err error
	switch hasTrained, hasDelta, hasEncoded := update.Trained != nil, update.Delta != nil, update.EncodedDelta != nil; {
	case hasTrained && !hasDelta && !hasEncoded:
		err = c.addTrained(&builder, cmp.Or(base.original, base).Parameters, update.Trained, seed)
	case hasDelta && !hasTrained && !hasEncoded:
		err = c.addDelta(&builder, update.Delta, seed)
	case hasEncoded && !hasTrained && !hasDelta:
		for _, t := range update.EncodedDelta.tensors {
			builder.AddTensor(t)
		}
	default:
		err = errors.New("exactly one of Update.Trained, Update.Delta and Update.EncodedDelta must be set")
	}
	if err != nil {
		return nil, err
	}
	if err := c.addSignature(&builder, update.Signature); err != nil {
		return nil, err
	}
	for key, loss := range map[string]*float32{api.MetadataServedLoss: update.ServedLoss, api.MetadataLocalLoss: update.LocalLoss} {
		if loss != nil {
			builder.Metadata[key] = strconv.FormatFloat(float64(*loss), 'g', -1, 32)
		}
	}
	return builder.Encode(), nil
}

func (c *Cluster) addSignature(builder *tensor.Builder, signature []float32) error {
	if err := validateValues(api.SignatureTensor, signature, c.task.Load().SignatureSize, false); err != nil {
		return err
	}
	builder.AddFloats(api.SignatureTensor, []int{len(signature)}, signature, tensor.SelectSignatureDType(c.signatureDType, signature))
	return nil
}
