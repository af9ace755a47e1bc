// Package api holds the wire types of the HTTP API. openapi.yaml describes the endpoints.
package api

import (
	"encoding/json"
	"net/url"
)

// HTTP headers of the client protocol.
const (
	HeaderTask         = "Acfl-Task"
	HeaderHave         = "Acfl-Have"
	HeaderEncoding     = "Acfl-Encoding"
	HeaderGroup        = "Acfl-Group"
	HeaderVersion      = "Acfl-Version"
	HeaderTicket       = "Acfl-Ticket"
	HeaderLastSequence = "Acfl-Last-Sequence"
	HeaderExampleCount = "Acfl-Example-Count"
	// HeaderFrozen with the value FrozenOmit requests a model without the frozen tensors.
	HeaderFrozen = "Acfl-Frozen"
	// HeaderModelURL is the immutable URL of a reply's model. It starts with ModelsPath.
	HeaderModelURL = "Acfl-Model-Url"
	// HeaderSettingsVersion changes when the client_config of GET /v1/task may have changed.
	HeaderSettingsVersion = "Acfl-Settings-Version"
	// HeaderCost is the relative cost of a request to the node that answers. It rises when that node's processors or disk are saturated.
	HeaderCost = "Acfl-Cost"
)

// Values in the headers of a model download.
const (
	FrozenOmit = "omit"
	// PreferMinimal in the header Prefer makes a check-in return HeaderModelURL instead of the model.
	PreferMinimal = "return=minimal"
	ModelsPath    = "/v1/models/"
)

// Reserved tensor names and prefixes in safetensors bodies.
const (
	SignatureTensor      = "__signature__"
	ScalePrefix          = "__scale__."
	PackedPrefix         = "__packed__."
	LimitsPrefix         = "__limits__."
	AddsBasePrefix       = "__adds_base__."
	BucketPrefix         = "__bucket__."
	WeightPrefix         = "__weight__."
	SignatureScalePrefix = "__signature_scale__."
)

// Keys of the safetensors __metadata__ object.
const (
	// MetadataServedLoss is an update's held-out loss under the model that the client was served.
	MetadataServedLoss = "served_loss"
	// MetadataLocalLoss is an update's held-out loss under a model trained on the client's data alone.
	MetadataLocalLoss = "local_loss"
	// MetadataBase is the name of the model that a packed model is relative to.
	MetadataBase = "base"
	// MetadataTaskOptions is a JSON TaskOptions object in the body of PUT /v1/task.
	MetadataTaskOptions = "acfl"
	// MetadataSharedStatistics is a JSON array in the body of PUT /v1/task. It names frozen running statistics
	// that a new task averages instead, unless it is private.
	MetadataSharedStatistics = "acfl_shared_statistics"
	// MetadataTrackedStatistics is a JSON array in the same body. It names all running statistics that training updates.
	MetadataTrackedStatistics = "acfl_tracked_statistics"
)

// Limits of the client protocol.
const (
	MaxSequence       = 1<<53 - 1
	MaxClientIDLength = 128
)

// Encoding is the element type of trainable tensors on the wire.
type Encoding string

// The encodings. Each I8 tensor NAME comes with an F32 tensor ScalePrefix+NAME,
// which has one element, or one element for each index of the first dimension.
const (
	EncodingF32  Encoding = "f32"
	EncodingF16  Encoding = "f16"
	EncodingBF16 Encoding = "bf16"
	EncodingI8   Encoding = "i8"
	// EncodingPacked stores large tensors as blocks of small integers. docs/encodings.md defines it.
	EncodingPacked Encoding = "packed"
)

// ListEncodings returns every encoding.
func ListEncodings() []Encoding {
	return []Encoding{EncodingF32, EncodingF16, EncodingBF16, EncodingI8, EncodingPacked}
}

// FormatModelURL returns the path and query of the model name, relative to the model baseName unless that is empty.
func FormatModelURL(name, baseName string) string {
	if baseName == "" {
		return ModelsPath + url.PathEscape(name)
	}
	return ModelsPath + url.PathEscape(name) + "?base=" + url.QueryEscape(baseName)
}

// TaskOptions are the optional settings of a new task.
type TaskOptions struct {
	// Frozen names tensors that are served verbatim. Tensors that are empty, are not
	// floating point or hold an infinity are frozen without being named.
	Frozen []string `json:"frozen,omitempty"`
	// External describes further frozen tensors, which are not in the body.
	External map[string]ExternalTensor `json:"external,omitempty"`
	// Aliases maps the name of a tied weight to the name of the tensor that stores it.
	Aliases map[string]string `json:"aliases,omitempty"`
	// Statistics overrides, for single tensors, which ones are recognized as running statistics.
	Statistics    map[string]Statistic `json:"statistics,omitempty"`
	SignatureSize int                  `json:"signature_size,omitempty"`
	ClientConfig  json.RawMessage      `json:"client_config,omitempty"`
	// Privacy, if set, makes the task differentially private. It is off because its noise costs model quality unless
	// a group has many clients. Set it if a served model must not reveal one client's data. See journal/privacy.md.
	Privacy *PrivacyOptions `json:"privacy,omitempty"`
}

// CreateOption names a boolean query parameter of PUT /v1/task. Unlike TaskOptions, no model file can set it.
type CreateOption string

// WithAudit makes the task keep a working model for each group, from which an admin can compute single updates.
// It is off for that reason. Turn it on for test data, so that acfl verify can check exactly-once in the parameters.
// See journal/working-model-is-optional.md.
const WithAudit CreateOption = "audit"

// Task is the reply to GET /v1/task.
type Task struct {
	TaskID          string          `json:"task_id"`
	Tensors         []TensorSchema  `json:"tensors"`
	ParameterCount  int             `json:"parameter_count"`
	SignatureSize   int             `json:"signature_size"`
	Limits          Limits          `json:"limits"`
	ClientConfig    json.RawMessage `json:"client_config"`
	SettingsVersion uint64          `json:"settings_version"`
	// Privacy is nil unless the task is differentially private.
	Privacy *PrivacyOptions `json:"privacy,omitempty"`
	// Metrics are the names that a MetricsReport may have.
	Metrics []string `json:"metrics,omitempty"`
	// Format is the value of MetadataFormat in the initial model, if it had one.
	Format string `json:"format,omitempty"`
	// Graph describes the body of GET /v1/task/graph. It is nil if the task has no gradient graph.
	Graph *File `json:"graph,omitempty"`
	// NeedsLocalStatistics is set if the task freezes the running statistics of a layer that trains. A group's model
	// then works only with statistics from the device's data, so a device without data deploys none.
	NeedsLocalStatistics bool `json:"needs_local_statistics,omitempty"`
}

// MetadataFormat is the safetensors metadata key in which Hugging Face's libraries name a model's framework, such as "pt".
const MetadataFormat = "format"

// TensorSchema describes one tensor of the model.
type TensorSchema struct {
	Name      string   `json:"name"`
	DType     string   `json:"dtype"`
	Shape     []int    `json:"shape"`
	Trainable bool     `json:"trainable"`
	Aliases   []string `json:"aliases,omitempty"`
	// Statistic is empty unless the tensor is a running statistic. Such a tensor is also Trainable.
	Statistic Statistic `json:"statistic,omitempty"`
	// SHA256 is empty unless the tensor is an ExternalTensor.
	SHA256 string `json:"sha256,omitempty"`
}

// IsExternal reports whether the app supplies the tensor.
func (t TensorSchema) IsExternal() bool { return t.SHA256 != "" }

// GetExternal returns the description of a tensor that IsExternal.
func (t TensorSchema) GetExternal() ExternalTensor { return ExternalTensor{t.DType, t.Shape, t.SHA256} }

// IsServedFrozen reports whether the tensor is in the body of GET /v1/task/frozen.
func (t TensorSchema) IsServedFrozen() bool { return !t.Trainable && !t.IsExternal() }

// Statistic is the kind of a running statistic, such as BatchNorm's. Clients upload its delta like that of any
// trainable tensor, and the cluster serves the mean of their values.
type Statistic string

// The kinds of running statistics. StatisticNone occurs only in TaskOptions.
const (
	StatisticMean     Statistic = "mean"
	StatisticVariance Statistic = "variance"
	StatisticNone     Statistic = "none"
	// StatisticUnknown marks a tensor that is named by its index, and can be a running statistic or a weight.
	// It is averaged, and has a gradient in the signature. It occurs only in TensorSchema.
	StatisticUnknown Statistic = "unknown"
)

// Limits are the bounds beyond which an update is refused.
type Limits struct {
	MaxUpdateBytes        int64   `json:"max_update_bytes"`
	MaxAbsoluteValue      float64 `json:"max_absolute_value"`
	TicketLifetimeSeconds float64 `json:"ticket_lifetime_s"`
}

// Receipt acknowledges a durable update.
type Receipt struct {
	Sequence uint64 `json:"sequence"`
	Group    uint64 `json:"group"`
	// Epoch is the epoch that applies the update, unless that holds it for a later one (see Group.HeldUpdateCount).
	Epoch uint64 `json:"epoch"`
	// Index is the update's position among all accepted updates, from 1. It is 0 in a private task.
	Index uint64 `json:"index"`
	// Balance is the weight in (0, 1] that offsets frequent reporting.
	Balance   float64 `json:"balance"`
	Duplicate bool    `json:"duplicate"`
	// IsEvaluationRequested stands for HeaderEvaluate in the reply.
	IsEvaluationRequested bool `json:"-"`
}
