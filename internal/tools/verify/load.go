package verify

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/base/syncutil"
)

const (
	// The arrivals of maxBacklog may be pending, which bounds memory during an outage. Later ones are abandoned.
	maxBacklog     = 4 * time.Second
	checkInTimeout = 3 * time.Second
	// slowClientShare of the clients train for up to maxClientDelay, so that their base groups change meanwhile.
	slowClientShare = 0.1
	// lostReplyShare of the clients resend an acknowledged update up to maxClientDelay later.
	lostReplyShare = 0.03
	maxClientDelay = 5 * time.Second
	// parallelUploadShare of the uploads go to three nodes from the start. Every retry goes to two.
	parallelUploadShare = 0.05
	// One in abandonStride updates is not resent once all its attempts are refused, to verify that it is never applied.
	abandonStride = 5
)

// arrival is one scheduled check-in and upload.
type arrival struct {
	client                        *simulatedClient
	intendedTime                  time.Time
	mark                          int
	trainingDelay, resendDelay    time.Duration
	isParallel, abandonsOnRefusal bool
	asksFirst, isInterrupted      bool
}

// generateLoad starts check-ins at fixed times, whatever the cluster's speed, until loadContext ends.
// It returns once their updates are acknowledged or the run is canceled.
func (r *Run) generateLoad(loadContext context.Context) {
	random := rand.New(rand.NewPCG(r.options.Seed, 1<<63))
	// These draws have their own source, so that the others do not depend on the options.
	protocolRandom := rand.New(rand.NewPCG(r.options.Seed, 1<<61))
	drawDelay := func(share float64) time.Duration {
		if random.Float64() >= share {
			return 0
		}
		return 1 + time.Duration(random.Int64N(int64(maxClientDelay)))
	}
	arrivalCount := int(r.options.Rate * r.options.Duration.Seconds())
	// Each mark takes a parameter, so a long run marks only every markStride-th update.
	markStride := 1 + (arrivalCount-1)/(r.options.ParameterCount-1)
	slots := make(chan struct{}, max(minClientCount, int(r.options.Rate*maxBacklog.Seconds())))
	for index := range arrivalCount {
		next := arrival{
			intendedTime:  r.startTime.Add(time.Duration(float64(index) / r.options.Rate * float64(time.Second))),
			trainingDelay: drawDelay(slowClientShare),
			resendDelay:   drawDelay(lostReplyShare),
			isParallel:    random.Float64() < parallelUploadShare,
			asksFirst:     protocolRandom.Float64() < r.options.AskingShare,
			isInterrupted: protocolRandom.Float64() < r.options.InterruptedShare,
			// The division selects marked and unmarked updates at the same rate.
			abandonsOnRefusal: index/markStride%abandonStride == 0,
		}
		if index%markStride == 0 {
			next.mark = r.allocateMark()
		}
		if !syncutil.Sleep(loadContext, time.Until(next.intendedTime)) {
			break
		}
		if len(slots) < cap(slots) {
			next.client = r.workload.acquireClient(random)
		}
		if next.client == nil {
			r.recordSecond(func(second *secondSamples) { second.abandonedCount++ })
			continue
		}
		slots <- struct{}{}
		go func() {
			r.runArrival(next)
			next.client.updateLock.Unlock()
			<-slots
		}()
	}
	for range cap(slots) {
		slots <- struct{}{}
	}
}

// allocateMark returns an unused mark, or noMark if none is left.
func (r *Run) allocateMark() int {
	if mark := int(r.markCount.Add(1)); mark < r.options.ParameterCount {
		return mark
	}
	return noMark
}

// SendUpdate makes one marked check-in and upload beside the load. It returns once the update is
// acknowledged, the check-in has failed, or the run has ended.
func (r *Run) SendUpdate(random *rand.Rand) {
	if client := r.workload.acquireClient(random); client != nil {
		defer client.updateLock.Unlock()
		r.runArrival(arrival{client: client, intendedTime: time.Now(), mark: r.allocateMark()})
	}
}

func (r *Run) runArrival(a arrival) {
	signature := r.workload.encodeSignature(a.client)
	base, err := r.checkIn(a.client, signature, a.asksFirst)
	if err != nil {
		r.recordSecond(func(second *secondSamples) { second.abandonedCount++ })
		return
	}
	if base.header.Get(api.HeaderEvaluationTicket) != "" {
		endpointIndex := r.chooseReadyEndpoint()
		r.startAttempt(endpointIndex, func() { _ = r.reportLosses(endpointIndex, a.client, base) })
	}
	syncutil.Sleep(r.runContext, a.trainingDelay)
	update := &Update{
		Client:      a.client.index,
		Community:   a.client.community,
		Sequence:    a.client.sequence.Add(1),
		Mark:        a.mark,
		BaseGroup:   base.parseHeader(api.HeaderGroup),
		BaseVersion: base.parseHeader(api.HeaderVersion),
		TrainingURL: base.header.Get(api.HeaderTrainingURL),
	}
	if update.TrainingURL == "" && base.header.Get(api.HeaderModelGroup) != "" {
		update.BaseGroup = base.parseHeader(api.HeaderModelGroup)
	}
	r.recordHistory(func(history *History) { history.Updates = append(history.Updates, update) })
	q := request{
		kind:         RequestUpload,
		method:       http.MethodPut,
		path:         fmt.Sprintf("/v1/clients/%s/updates/%d", a.client.id, update.Sequence),
		token:        a.client.token,
		header:       http.Header{api.HeaderTicket: {base.header.Get(api.HeaderTicket)}, api.HeaderExampleCount: {"100"}},
		body:         r.workload.encodeUpdate(signature, a.mark),
		isSuperseded: func() bool { return a.client.sequence.Load() > update.Sequence },
	}
	if a.isInterrupted {
		q = r.interruptUpload(q)
	}
	if !r.uploadUpdate(update, q, a) {
		return
	}
	a.client.acknowledgedSequence.Store(update.Sequence)
	r.recordAcknowledgment(time.Since(a.intendedTime) - a.trainingDelay)
	if a.resendDelay > 0 && syncutil.Sleep(r.runContext, a.resendDelay) {
		r.uploadUpdate(update, q, arrival{})
	}
}

// checkIn returns the first reply, without its body.
func (r *Run) checkIn(client *simulatedClient, signature []byte, asksFirst bool) (reply, error) {
	header := http.Header{api.HeaderTask: {r.taskID}}
	if asksFirst {
		if header.Set(api.HeaderInvitation, r.requestInvitation(client)); header.Get(api.HeaderInvitation) == "" {
			return reply{}, errors.New("the client is not invited")
		}
	}
	ctx, cancel := context.WithTimeout(r.runContext, checkInTimeout)
	defer cancel()
	q := request{
		kind:   RequestCheckIn,
		method: http.MethodPost,
		path:   "/v1/clients/" + client.id + "/checkins",
		token:  client.token,
		header: header,
		body:   r.workload.encodeCheckIn(signature),
	}
	if slices.Contains(evaluatingCommunities, client.community) {
		q.header.Set(api.HeaderEvaluate, api.EvaluateOffer)
	}
	client.setDecisionHeaders(q.header)
	acknowledgedSequence := client.acknowledgedSequence.Load()
	received, err := retryUntilSuccess(ctx, r, countNoCopies, func(endpointIndex int) (reply, error) {
		received, err := r.sendRequest(r.runContext, endpointIndex, q)
		if err != nil {
			return reply{}, err
		}
		read := received.describeModel()
		read.AcknowledgedSequence, read.LastSequence = acknowledgedSequence, received.parseHeader(api.HeaderLastSequence)
		read.Client = client.index
		r.latestGroups[client.community].Store(read.Group)
		if received.header.Get(api.HeaderHeadURL) != "" {
			// The offer can be an entry that no group serves, and depends on the client's token. checkEntries verifies it.
			read.Group, read.Substitute = 0, nil
		}
		r.recordRead(read)
		return received, nil
	})
	if err == nil {
		r.recordOffer(client, received, xxh3.Hash(received.body))
	}
	received.body = nil
	return received, err
}

// uploadUpdate sends q until update is acknowledged or abandoned, or the run ends.
func (r *Run) uploadUpdate(update *Update, q request, a arrival) (isAcknowledged bool) {
	countCopies := func(round int) int {
		if round == 0 && a.isParallel {
			return 2
		}
		return min(round, 1)
	}
	// unrefusedCount counts the attempts that are in progress or may have had an effect. The history's lock guards it.
	unrefusedCount := 0
	// The only error is the end of the run.
	isAcknowledged, _ = retryUntilSuccess(r.runContext, r, countCopies, func(endpointIndex int) (bool, error) {
		var isAbandoned bool
		r.recordHistory(func(*History) {
			unrefusedCount++
			isAbandoned = update.IsRefused || update.IsExpired
		})
		if isAbandoned {
			return false, nil
		}
		var receipt api.Receipt
		received, err := r.sendUpload(endpointIndex, q)
		if err == nil {
			err = json.Unmarshal(received.body, &receipt)
		}
		r.recordHistory(func(*History) {
			if err == nil && r.options.ErasureInterval > 0 && receipt.Sequence == update.Sequence && isErasedReceipt(receipt) {
				update.HasErasedReceipt = true
			} else if err == nil {
				update.Receipts = append(update.Receipts, receipt)
			} else if code := getPrivacyRefusal(err); code != "" || isDefiniteRefusal(err) {
				unrefusedCount--
				update.IsRefused = (a.abandonsOnRefusal || code != "") && unrefusedCount == 0 && len(update.Receipts) == 0
				update.IsExpired = update.IsExpired || code == api.CodeTicketExpired
			}
		})
		return err == nil, err
	})
	return isAcknowledged
}

// isDefiniteRefusal reports whether err is a transient refusal that guarantees that the request changed nothing.
func isDefiniteRefusal(err error) bool {
	problem, isProblem := errors.AsType[*api.Problem](err)
	return isProblem && slices.Contains([]api.Code{
		api.CodeUnavailable, api.CodeOverloaded, api.CodeRateLimited, api.CodeBodyTimeout, api.CodeOffsetMismatch,
	}, problem.Code)
}
