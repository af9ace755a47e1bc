package api

import (
	"maps"
	"math"
)

// HTTP headers of the device rule. All are optional. docs/api.md describes the exchange.
const (
	// HeaderDecide with the value HeaderTrue states that the client applies the device rule, and trains from
	// HeaderTrainingURL whenever the reply has one.
	HeaderDecide = "Acfl-Decide"
	// HeaderIncumbent names the entry that the client's deployed model is, or was trained from.
	HeaderIncumbent = "Acfl-Incumbent"
	// HeaderReceived is a token that the client stores with its version floor, and echoes in each check-in.
	// A reply without it leaves the stored token unchanged.
	HeaderReceived = "Acfl-Received"
	// HeaderEntry names the entry of the offer, which is the model of the reply.
	HeaderEntry = "Acfl-Entry"
	// HeaderHeadURL names the head of the client's group, if that is not the offer. The client stores that head or
	// a fine-tuned model under HeaderHeadEntry, which defaults to HeaderEntry.
	HeaderHeadURL   = "Acfl-Head-Url"
	HeaderHeadEntry = "Acfl-Head-Entry"
	// HeaderWithdrawn with the value HeaderTrue states that a rollback, or a restore over the live task, withdrew the entry of HeaderIncumbent.
	HeaderWithdrawn = "Acfl-Withdrawn"

	HeaderTrue = "1"
	// InitialEntry is the entry of the task's initial model.
	InitialEntry = "0"
)

// Entries and the token of HeaderReceived are opaque ASCII of at most these lengths.
const (
	MaxEntryBytes    = 64
	MaxReceivedBytes = 1024
)

// MaxLossRatio is the factor by which a deployed model may be worse than the best candidate.
const MaxLossRatio = 1.01

// MinHeadRatio is the factor by which the head must be better than the offer and the initial model. The cluster
// has found it unsuited to the device, so a smaller lead is often one topic of this round's data.
const MinHeadRatio = 1.05

// ModelSource identifies a candidate of the device rule.
type ModelSource string

// The model sources, in the order of preference.
const (
	// SourcePersonal is a fine-tuned or local model.
	SourcePersonal  ModelSource = "personal"
	SourceOffer     ModelSource = "offer"
	SourceHead      ModelSource = "head"
	SourceIncumbent ModelSource = "incumbent"
	SourceInitial   ModelSource = "initial"
)

var sourcesByPreference = []ModelSource{SourcePersonal, SourceOffer, SourceHead, SourceIncumbent, SourceInitial}

// SelectModel is the device rule. losses holds each candidate's loss on all of the device's data. It omits an
// incumbent that was withdrawn or is of another task. excess is the second result of the call that selected the
// incumbent: the ratio of the incumbent's loss to the lowest loss that the device has deployed.
//
// The result is the first source, in the order of preference, whose loss is within MaxLossRatio of both the lowest
// candidate's and that lowest deployed loss, so the tolerance never compounds. It must not exceed the initial model's loss:
// the tolerance offsets a model's fit to the data that it was trained on, and the initial model has seen none.
// A head without a lead of MinHeadRatio is no candidate.
// The lowest finite loss of the candidates always qualifies. Without one, as on a device without data, the result is SourceOffer.
func SelectModel(losses map[ModelSource]float64, excess float64) (_ ModelSource, nextExcess float64) {
	getFiniteLoss := func(source ModelSource) (float64, bool) {
		loss, found := losses[source]
		return loss, found && !math.IsNaN(loss) && !math.IsInf(loss, 0)
	}
	for _, rival := range []ModelSource{SourceOffer, SourceInitial} {
		if loss, isFinite := getFiniteLoss(rival); isFinite && computeLossRatio(loss, losses[SourceHead]) < MinHeadRatio {
			losses = maps.Clone(losses)
			delete(losses, SourceHead)
		}
	}
	lowestLoss := math.Inf(1)
	for _, source := range sourcesByPreference {
		if loss, isFinite := getFiniteLoss(source); isFinite {
			lowestLoss = min(lowestLoss, loss)
		}
	}
	incumbentLoss, hasIncumbent := getFiniteLoss(SourceIncumbent)
	initialLoss, hasInitial := getFiniteLoss(SourceInitial)
	for _, source := range sourcesByPreference {
		loss, isFinite := getFiniteLoss(source)
		if hasInitial && loss > initialLoss {
			continue
		}
		if nextExcess = 1; isFinite && hasIncumbent {
			nextExcess = max(1, min(max(1, excess), MaxLossRatio)*computeLossRatio(loss, incumbentLoss))
		}
		if isFinite && computeLossRatio(loss, lowestLoss) <= MaxLossRatio && nextExcess <= MaxLossRatio {
			return source, nextExcess
		}
	}
	return SourceOffer, 1
}

// computeLossRatio exceeds 1 if loss is worse than base, for losses of any sign. Ratios of one sign multiply.
func computeLossRatio(loss, base float64) float64 {
	switch {
	case loss > 0 && base > 0:
		return loss / base
	case loss < 0 && base < 0:
		return base / loss
	case loss > base:
		return math.Inf(1)
	case loss < base:
		return 0
	}
	return 1
}
