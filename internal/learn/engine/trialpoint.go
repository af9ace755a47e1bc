package engine

import (
	"context"
	"slices"
)

// FindTrialPoint returns the point of the open trial that has those values, or nil.
func (g *Group) FindTrialPoint(ctx context.Context, values Values) (*Point, error) {
	for _, vector := range g.listTrialPoints() {
		if point, isComputed := vector.(Point); isComputed {
			pointValues, err := point.ReadValues(ctx)
			if err != nil {
				return nil, err
			}
			if slices.Equal(pointValues, values) {
				return &point, nil
			}
		}
	}
	return nil, nil
}
