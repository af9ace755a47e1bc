package api

// ReferenceForm selects the body of GET /v1/task/reference. All forms hold the same values.
type ReferenceForm string

// The forms of the reference. docs/encodings.md defines them.
const (
	ReferencePlain      ReferenceForm = ""
	ReferenceCompact    ReferenceForm = "compact"
	ReferenceCompressed ReferenceForm = "compressed"
)

// CompressionPlanes is the value of the query parameter "compression" that turns ReferenceCompact into ReferenceCompressed.
const CompressionPlanes = "planes"

// Tensor names and prefixes of ReferenceCompressed.
const (
	SketchSeedTensor     = "__sketch_seed__"
	ParameterPlanePrefix = "__parameter_plane__."
	ScalePlanePrefix     = "__scale_plane__."
)
