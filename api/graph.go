package api

import (
	"crypto/sha256"
	"encoding/hex"
)

const (
	// GraphTensor is the U8 vector of a task's definition that holds its gradient graph, an ONNX file.
	GraphTensor = "__graph__"
	// MaxGraphBytes bounds that file, which holds no weights.
	MaxGraphBytes = 64 << 20
)

// The names of a gradient graph's inputs and outputs. docs/delivery.md defines them.
const (
	GraphModeInput          = "mode"
	GraphTensorPrefix       = "tensor."
	GraphBatchPrefix        = "batch."
	GraphLossSumOutput      = "loss_sum"
	GraphExampleCountOutput = "example_count"
	GraphGradientPrefix     = "gradient."
	GraphMetricPrefix       = "metric."
)

// ExternalParameter with the value FrozenOmit, in the query of GET /v1/task/frozen, states that the client supplies and
// verifies the external tensors.
const ExternalParameter = "external"

// File identifies an immutable body by its content.
type File struct {
	SHA256    string `json:"sha256"`
	ByteCount int64  `json:"bytes"`
}

// DescribeFile returns the File of content.
func DescribeFile(content []byte) File { return File{ComputeSHA256(content), int64(len(content))} }

// ComputeSHA256 returns the digest of content in lowercase hexadecimal digits.
func ComputeSHA256(content []byte) string {
	digest := sha256.Sum256(content)
	return hex.EncodeToString(digest[:])
}

// ExternalTensor describes a frozen tensor that the app ships, and the cluster does not store.
type ExternalTensor struct {
	DType string `json:"dtype"`
	Shape []int  `json:"shape"`
	// SHA256 is the digest of the tensor's little-endian, row-major data.
	SHA256 string `json:"sha256"`
}
