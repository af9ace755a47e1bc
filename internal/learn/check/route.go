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
	// PinnedSource is the substitute in the version of State.Pin. It is only deployed, and SubstituteSource is then the pending version.
	PinnedSource
	SourceCount
)

// Position relates a client to the served model of its group.
type Position uint8

// The positions. In all but the first, a sampled client evaluates the initial model.
const (
	// Typical is a similarity of at least TypicalSimilarity, or any client of a group without a coverage.
	Typical Position = iota
	Atypical
	// Remote is a client that the model covers, although it is nearer to the origin than to the model's centroid.
	Remote
	Uncovered
)

// isOutlier reports whether the reports of the group's other clients are no evidence for a client at p.
func (p Position) isOutlier() bool { return p >= Remote }

// Route is a check-in's choice among the sources.
type Route struct {
	// Deployed is the source of the model that the check-in returned.
	Deployed Source
	// Substitute is the group of SubstituteSource, or 0 if there is none.
	Substitute uint64
	// Similarity is that of the client to the served model of its group.
	Similarity float32
	Position   Position
	// IsForeign is set if the client is nearer to the origin than to the group's current centroid, which the next release will cover.
	IsForeign bool
}

// ListSources returns the sources that a sampled client evaluates, apart from the deployed one.
func (r Route) ListSources() (sources []Source) {
	for source, isNeeded := range [SourceCount]bool{OwnSource: true, SubstituteSource: r.Substitute != 0, InitialSource: r.Position != Typical} {
		if isNeeded && Source(source) != r.Deployed {
			sources = append(sources, Source(source))
		}
	}
	return sources
}
