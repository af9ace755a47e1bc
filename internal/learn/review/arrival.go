package review

import (
	"math"
	"slices"
)

// The order in which clients first report tells a new community from a topic: a topic's clients
// have been arriving for as long as the others.

// minArrivalSurprisal is -ln of the probability below which late arrivals are no coincidence.
const minArrivalSurprisal = 18

// hasArrivedLate reports whether the inside's clients, of whom there is at least one, first reported
// later than a random order would explain. Capping their count ignores a slight delay of very many.
func (p *partition) hasArrivedLate() bool {
	arrivals := listArrivals(p.listInside())
	slices.Sort(arrivals)
	arrivals = arrivals[len(arrivals)/10:] // The earliest tenth may be mislabeled.
	late := slices.DeleteFunc(listArrivals(p.cohort.members), func(arrivedAt float64) bool { return arrivedAt < arrivals[0] })
	return float64(min(len(arrivals), 2*minArrivalSurprisal))*math.Log(float64(len(p.labels))/float64(len(late))) >= minArrivalSurprisal
}

func listArrivals(members []*member) []float64 {
	arrivals := make([]float64, len(members))
	for index, m := range members {
		arrivals[index] = m.arrivedAt
	}
	return arrivals
}
