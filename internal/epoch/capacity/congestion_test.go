package capacity

import (
	"math"
	"testing"
	"time"
)

// congestedRequestCount uploads of 0.8 MB in progress congest 7 nodes.
const congestedRequestCount = 192

// fleetModel is a cluster that serves uploads from a queue, and a fleet that uploads between half of and 1.5 times
// trainingSeconds after an invitation.
type fleetModel struct {
	offeredRate     float64
	trainingSeconds int
	getCapacity     func(second int) float64
}

// simulateFleet returns the mean accepted rate and the longest wait of an upload, from firstSecond to lastSecond.
func (m fleetModel) simulateFleet(firstSecond, lastSecond int) (meanRate, maxWaitSeconds float64) {
	var limit CongestionLimit
	var queuedCount, acceptedCount, relativeLoad float64
	arrivals := make([]float64, lastSecond+2*m.trainingSeconds+1)
	for second := range lastSecond {
		invitedCount := min(m.offeredRate, limit.AddSample(time.Unix(int64(second), 0), uint64(acceptedCount), relativeLoad))
		for offset := range m.trainingSeconds + 1 {
			arrivals[second+m.trainingSeconds/2+offset] += invitedCount / float64(m.trainingSeconds+1)
		}
		queuedCount += arrivals[second]
		servedCount := min(queuedCount, m.getCapacity(second))
		queuedCount, acceptedCount = queuedCount-servedCount, acceptedCount+servedCount
		// Each upload takes 0.15 s and its wait, and the node refuses those beyond 5 times that load.
		relativeLoad = min((0.15*servedCount+queuedCount)/congestedRequestCount, 5)
		if second >= firstSecond {
			meanRate += servedCount / float64(lastSecond-firstSecond)
			maxWaitSeconds = max(maxWaitSeconds, queuedCount/max(m.getCapacity(second), 1))
		}
	}
	return meanRate, maxWaitSeconds
}

func TestInvitationsSettleNearTheCapacityForAnyTrainingTime(t *testing.T) {
	const capacity = 500
	for _, trainingSeconds := range []int{0, 10, 30, 60} {
		for _, offeredRate := range []float64{550, 700, 2000} {
			model := fleetModel{offeredRate, trainingSeconds, func(int) float64 { return capacity }}
			meanRate, maxWaitSeconds := model.simulateFleet(1200, 3600)
			if meanRate < 0.85*capacity || maxWaitSeconds > 0.5+float64(trainingSeconds)/10 {
				t.Errorf("%v offered with %d s of training: %.0f accepted a second, and a wait of %.1f s",
					offeredRate, trainingSeconds, meanRate, maxWaitSeconds)
			}
		}
	}
}

func TestShortStallDefersNobody(t *testing.T) {
	model := fleetModel{667, 0, func(second int) float64 {
		if second%300 == 100 {
			return 0
		}
		return 1000
	}}
	if meanRate, _ := model.simulateFleet(0, 1200); math.Abs(meanRate-667) > 0.01 {
		t.Errorf("%.2f accepted a second, expected all 667", meanRate)
	}
}

func TestInvitationsRecoverAfterTheCapacityReturns(t *testing.T) {
	model := fleetModel{667, 30, func(second int) float64 {
		if second < 600 {
			return 333
		}
		return 1000
	}}
	if meanRate, _ := model.simulateFleet(1000, 1100); meanRate < 666 {
		t.Errorf("%.0f accepted a second, expected all 667", meanRate)
	}
}

func TestInvitationsRecoverAfterASlowStart(t *testing.T) {
	model := fleetModel{667, 0, func(second int) float64 {
		if second < 5 {
			return 50
		}
		return 1000
	}}
	for second, expectedRate := range map[int]float64{60: 333, 300: 666} {
		if meanRate, _ := model.simulateFleet(second, second+10); meanRate < expectedRate {
			t.Errorf("%.0f accepted a second after %d s, expected at least %.0f", meanRate, second, expectedRate)
		}
	}
}
