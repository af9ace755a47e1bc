package capacity

import (
	"math"

	"github.com/acfl/acfl/internal/cluster/ledger/ledgerpb"
)

// ingressHistoryLength is the number of updates over which an ingressShare forgets, however they are divided into epochs.
const ingressHistoryLength = 256

// ingressShare is the running mean of the part of the sealed updates that one node has received. It begins at 0.
type ingressShare struct{ mean float64 }

func (s *ingressShare) addUpdates(updates []*ledgerpb.Update, nodeID uint64) {
	var ownCount float64
	for _, update := range updates {
		if update.Ingress == nodeID {
			ownCount++
		}
	}
	updateCount := float64(len(updates))
	s.mean -= math.Expm1(-updateCount/ingressHistoryLength) * (ownCount/max(1, updateCount) - s.mean)
}

// computeLowerBound subtracts two standard errors. Under even traffic, chance would otherwise raise half of the nodes above an equal part.
func (s ingressShare) computeLowerBound() float64 {
	return max(0, s.mean-2*math.Sqrt(max(0, s.mean*(1-s.mean))/(2*ingressHistoryLength)))
}
