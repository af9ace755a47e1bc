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
