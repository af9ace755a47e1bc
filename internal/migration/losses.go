package migration

import (
	"github.com/acfl/acfl/internal/migration/format4pb"
)

// minDominantShare is the share of a mean's weight from which format 4 counted the mean as one client's own value.
const minDominantShare = 0.9

// dropClientLosses removes each mean loss that is not known to be that of several clients, since no erasure changes a mean.
func dropClientLosses(state *format4pb.SeedState) {
	for _, mean := range []**format4pb.RunningMean{&state.ServedLoss, &state.LocalLoss, &state.WorseThanLocal} {
		if main := (*mean).GetMainClient(); main == nil || main.Share >= minDominantShare {
			*mean = nil
		} else {
			(*mean).MainClient = nil
		}
	}
}

// A history before format 4 has the losses of single clients. One of format 4 does too if an earlier release began it,
// which no record shows. So the first is converted without its losses, and the second keeps them until an erasure.
const firstFormatOfMeanHistory = 4

func wasErased(client *format4pb.Client) bool {
	return client.GetErasedEpoch() != 0 || client.GetSequence() > 0 && client.Index == 0
}

// getMaxPersonalSampleVersion returns the value of that field of the converted task. With 0, the history loses its losses at once.
func (t oldTask) getMaxPersonalSampleVersion() uint64 {
	if t.formatVersion < firstFormatOfMeanHistory || t.hasErasedClient {
		return 0
	}
	return t.catalog.Version
}
