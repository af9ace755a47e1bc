package check

// Source is the origin of a model that a check-in can return.
type Source uint8

// The sources, in the order of their losses in a report.
const (
	// OwnSource is the served model of the client's group.
	OwnSource Source = iota
	// SubstituteSource is the nearest model of another group that covers the client.
	SubstituteSource
	InitialSource
	SourceCount
)

// Route is a check-in's choice among the sources.
type Route struct {
	// Deployed is the source of the model that the check-in returned.
	Deployed Source
	// Substitute is the group of SubstituteSource, or 0 if there is none.
	Substitute uint64
	// Similarity is that of the client to the served model of its group.
	Similarity float32
	// NeedsInitialLoss is set if the client is near the limit of that model's coverage, or beyond it.
	NeedsInitialLoss bool
}

// ListSources returns the sources that a sampled client evaluates, apart from the deployed one.
func (r Route) ListSources() (sources []Source) {
	for source, isNeeded := range [SourceCount]bool{OwnSource: true, SubstituteSource: r.Substitute != 0, InitialSource: r.NeedsInitialLoss} {
		if isNeeded && Source(source) != r.Deployed {
			sources = append(sources, Source(source))
		}
	}
	return sources
}
