package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"syscall"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/atomicfile"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// maxRenumberCount bounds the resends after a sequence conflict. More conflicts than this mean
// that two devices are using one client ID.
const maxRenumberCount = 2

// ErrUploadPending is wrapped by an error that leaves an upload in the outbox, with an unknown
// outcome. Do not upload that update again: Resume, or the next CheckIn, resends it.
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

// Upload stores update in the outbox, sends it, and returns its receipt. The cluster applies it
// exactly once, however often it is resent. After a late upload the cluster may ask for another evaluation,
// for which Upload calls the function that CheckInAndEvaluate was given.
func (c *Client) Upload(ctx context.Context, assignment *Assignment, update Update) (api.Receipt, error) {
	if assignment == nil || assignment.Ticket == "" {
		return api.Receipt{}, errors.New("an upload requires the assignment of a check-in with a signature")
	}
	body, err := c.cluster.encodeUpdate(cmp.Or(assignment.candidate, assignment.Model), update)
	if err != nil {
		return api.Receipt{}, err
	}
	endCall, err := c.beginCall()
	if err != nil {
		return api.Receipt{}, err
	}
	defer endCall()
	if c.state.Pending != nil {
		return api.Receipt{}, fmt.Errorf("the outbox still holds upload %d: call Resume first", c.state.LastSequence)
	}
	next := c.state
	// The cluster's number is the higher one if this client was reinstalled.
	next.LastSequence = max(next.LastSequence, assignment.LastSequence) + 1
	next.Pending = &PendingUpload{assignment.Ticket, uint32(update.ExampleCount), body}
	if err := c.savePending(next); err != nil {
		return api.Receipt{}, err
	}
	receipt, err := c.sendPending(ctx)
	if err == nil && receipt.IsEvaluationRequested && assignment.evaluate != nil {
		// The update is acknowledged, so no failure of the evaluation may hide its receipt.
		_, _ = c.checkInAndEvaluate(ctx, update.Signature, assignment.evaluate)
	}
	return receipt, err
}

// savePending saves next, whose Pending is new. After an error this Client never sends that upload.
// SaveState can fail after it has replaced the state, as in the fsync of a directory, so the previous state is restored.
func (c *Client) savePending(next State) error {
	file, isFileStore := getFileStore(c.options.Store)
	hasRollbackFile := false
	if isFileStore {
		defer file.removeRollbackFile()
		hasRollbackFile = file.saveRollbackFile(c.state) == nil
	}
	err := c.saveState(next)
	isDiskFull := errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
	if hasRollbackFile && isDiskFull && !errors.Is(err, atomicfile.ErrNotDurable) {
		// The upload may need the disk space of the rollback file.
		file.removeRollbackFile()
		hasRollbackFile = false
		err = c.saveState(next)
	}
	switch {
	case err == nil:
	case isFileStore && !errors.Is(err, atomicfile.ErrNotDurable) && !c.mayHoldUpload(next): // A failed rename can take effect.
	case hasRollbackFile && file.restoreRollbackFile() == nil:
	case c.saveState(c.state) != nil:
		// If the store lacks the upload now, an equal one that it holds later is another Client's.
		if c.mayHoldUpload(next) {
			c.unsavedUpload, c.unsavedSequence = next.Pending, next.LastSequence
		}
	}
	return err
}

// mayHoldUpload reports whether the store is unreadable, or holds the pending upload of next.
func (c *Client) mayHoldUpload(next State) bool {
	stored, err := c.options.Store.LoadState()
	return err != nil || stored.holdsUpload(next.LastSequence, next.Pending)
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
	receipt, err := c.sendPending(ctx)
	if err != nil {
		return nil, err
	}
	return &receipt, nil
}

// sendPending empties the outbox once it has a receipt or a definite refusal.
//
// A sequence conflict proves that the ledger holds another body under this number, so this one
// was never applied and can take the next. A superseded sequence proves nothing, and is final.
func (c *Client) sendPending(ctx context.Context) (api.Receipt, error) {
	for renumberCount := 0; ; renumberCount++ {
		receipt, err := c.putUpdate(ctx, c.state.LastSequence, c.state.Pending)
		if err != nil && !isDefiniteRefusal(err) {
			return api.Receipt{}, fmt.Errorf("%w: %w", ErrUploadPending, err)
		}
		next := c.state
		if HasCode(err, api.CodeSequenceConflict) && renumberCount < maxRenumberCount {
			next.LastSequence++
		} else {
			next.Pending = nil
		}
		if err := c.saveState(next); next.Pending == nil && errors.Is(err, syscall.ENOSPC) {
			// An outbox of release 0.3.0 has no reserve. The cluster deduplicates a resend after a restart.
			c.completedUpload, c.completedSequence = c.state.Pending, next.LastSequence
			c.state = next
		} else if err != nil {
			return api.Receipt{}, fmt.Errorf("%w: %w", ErrUploadPending, err)
		}
		if next.Pending == nil {
			return receipt, err
		}
	}
}

func (c *Client) putUpdate(ctx context.Context, sequence uint64, upload *PendingUpload) (receipt api.Receipt, err error) {
	r := c.newRequest(http.MethodPut, c.path+"/updates/"+strconv.FormatUint(sequence, 10))
	r.body = upload.Body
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
	err = c.cluster.sender.send(ctx, r)
	return receipt, err
}

func (c *Cluster) encodeUpdate(base *Model, update Update) ([]byte, error) {
	if update.ExampleCount < 1 || int64(update.ExampleCount) > math.MaxUint32 {
		return nil, api.NewProblem(api.CodeInvalidExampleCount, "ExampleCount %d is not a positive 32-bit integer", update.ExampleCount)
	}
	builder := tensor.Builder{Metadata: map[string]string{}}
	var err error
	switch hasTrained, hasDelta, hasEncoded := update.Trained != nil, update.Delta != nil, update.EncodedDelta != nil; {
	case hasTrained && !hasDelta && !hasEncoded:
		err = c.addTrained(&builder, cmp.Or(base.original, base).Parameters, update.Trained)
	case hasDelta && !hasTrained && !hasEncoded:
		err = c.addDelta(&builder, update.Delta)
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
