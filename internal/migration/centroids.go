package migration

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/migration/format4pb"
)

// Up to format 3, a centroid did not record whether it is one client's signature, so no erasure can find it.
// Such a centroid stays if the records show several clients or name its only one. Otherwise it is reset.

// unknownClient is the main client that format 4 stored for a centroid that can be any client's signature.
const unknownClient = math.MaxUint64

// setsMinReleaseClients reports whether event changed that setting. No event has its first value.
func setsMinReleaseClients(event *format4pb.Event) bool {
	return event.Type == "settings" && decodeMinReleaseClients(event.Evidence) != 0
}

// decodeMinReleaseClients returns 0 if the JSON settings lack that value.
func decodeMinReleaseClients(settings []byte) int {
	var decoded struct {
		Grouping struct {
			MinReleaseClients int `json:"min_release_clients"`
		} `json:"grouping"`
	}
	if json.Unmarshal(settings, &decoded) != nil {
		return 0
	}
	return decoded.Grouping.MinReleaseClients
}

// attributeCentroid sets the main client of the centroid of record, whose decoded state is state.
// It reports whether that centroid, before any reset, can be one client's signature.
func (c *conversion) attributeCentroid(record *format4pb.Seed, state *format4pb.SeedState) (isPersonal bool, err error) {
	if state.CentroidClient == nil && state.CentroidMass > 0 {
		recent := state.Aggregator.GetRecentUpdates()
		isFitted := state.ConfirmedClients > 0 || len(state.Boundaries) > 0
		switch {
		case len(recent) > 1 || isFitted || hasReleased(record, state) && c.didReleasesNeedSeveralClients:
			state.CentroidClient = &format4pb.MainClient{}
		case len(recent) == 1:
			state.CentroidClient = &format4pb.MainClient{Client: recent[0].Client, Share: 1}
		default:
			state.CentroidClient = &format4pb.MainClient{Client: unknownClient, Share: 1}
		}
	}
	isPersonal = state.CentroidClient.GetShare() >= minDominantShare
	if state.CentroidClient.GetClient() != unknownClient {
		return isPersonal, nil
	}
	if state.CentroidClient = (&format4pb.MainClient{}); isPersonal {
		state.CentroidMass, state.CentroidNoise, state.SquaredRadius, state.Boundaries = 0, 0, nil, nil
		record.Centroid, err = c.addVector(grouping.NewRandomCentroid(record.Id, c.definition.SignatureSize))
	}
	return isPersonal, err
}

func hasReleased(record *format4pb.Seed, state *format4pb.SeedState) bool {
	if state.Optimizer != nil {
		return state.Optimizer.ReleasedMass > 0
	}
	legacy, err := format4pb.Decode[format4pb.LegacySeedState](record.State)
	return err == nil && legacy.AbsorbedMass > legacy.UnreleasedMass
}

// raiseCentroids applies attributeCentroid to a seed and to those in its checkpoints.
// It removes the coverages of the personal ones, each of which holds a copy of the centroid.
func (c *conversion) raiseCentroids(seed *seedConversion) error {
	isGroupPersonal, err := c.attributeCentroid(seed.oldRecord, seed.oldState)
	if isGroupPersonal {
		removeVector(seed.oldRecord, coverageName)
		seed.oldCheck.SquaredCentroidNorm = 0
		for _, checkpoint := range seed.oldRecord.Checkpoints {
			removeSavedCoverage(checkpoint.Successor)
		}
	}
	return errors.Join(err, editSavedSeeds(seed.oldRecord, func(saved *format4pb.Seed, state *format4pb.SeedState) error {
		isPersonal, err := c.attributeCentroid(saved, state)
		if isPersonal {
			removeSavedCoverage(saved)
			removeVector(seed.oldRecord, fmt.Sprint(retainedPrefix, saved.Id))
			removeVector(seed.oldRecord, fmt.Sprint(retainedCoveragePrefix, saved.Id))
			seed.oldCheck.RetainedModels = slices.DeleteFunc(seed.oldCheck.RetainedModels, func(retained *format4pb.RetainedModel) bool {
				return retained.Group == saved.Id
			})
		}
		return err
	}))
}

// removeSavedCoverage accepts a nil seed. The coverage is the only vector and the check of a checkpoint's seed.
func removeSavedCoverage(saved *format4pb.Seed) {
	if saved != nil {
		saved.Vectors, saved.Check = nil, nil
	}
}
