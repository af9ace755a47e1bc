package review

import (
	"math"

	"github.com/acfl/acfl/internal/learn/grouping"
	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	// memberOverheadBytes is an upper estimate of a member's size without its signature.
	memberOverheadBytes = 256
	// maxRoundingShare bounds the squared error of 8 bits, relative to the squared distance from the centroid.
	maxRoundingShare = 0.01
	// originTolerance is the relative difference within which a squared distance is that from the origin.
	originTolerance = 1e-4
)

// member is the latest signature of one client, quantized to 8 bits.
type member struct {
	client grouping.ClientKey
	values []byte
	scale  float32
	// remainder is the quantized rounding error of values, or nil if that is negligible.
	remainder      []byte
	remainderScale float32
	seenAt         float64
	// reportIndex is the reportCount of the group's sample before the client's last report.
	reportIndex int
	// previous has the signature that the client's last report has replaced, if both were in the same small sample.
	previous *member
	// logDistance is the logarithm of the squared distance from the winner when the member last competed,
	// and meanLogDistance the mean of the group's clients with about the same exampleCount at that time.
	logDistance, meanLogDistance float64
	exampleCount                 uint32
	// arrivedAt is the time of the first report, or 0 for a client that had reported shortly before it entered the sample.
	arrivedAt float64
	// group is the group whose sample holds the member, and spare the spare that won it, or 0.
	group, spare uint64
	// hasCompeted is set if the reviewer has assigned the member since its report.
	hasCompeted bool
}

func quantizeSignature(signature []float32) (values []byte, scale float32) {
	var largest float32
	for _, value := range signature {
		if magnitude := math.Float32frombits(math.Float32bits(value) &^ (1 << 31)); magnitude > largest {
			largest = magnitude
		}
	}
	scale = max(largest/math.MaxInt8, minVariance)
	values = make([]byte, len(signature))
	for index, value := range signature {
		values[index] = byte(int32(value/scale+128.5) - 128) // The offset makes truncation round to nearest.
	}
	return values, scale
}

// addRemainder stores 8 more bits of sample's signature if the rounding error would hide how the
// client differs from its group. That happens if all signatures share a large mean or a few large elements.
func (m *member) addRemainder(sample *Sample, buffer []float32) {
	tensor.ScaleI8(buffer, m.values, -m.scale)
	tensor.Axpy(1, sample.Signature, buffer)
	// A seed that is still at the origin does not tell how far apart clients are.
	isSpreadUnknown := math.Abs(float64(sample.SquaredDistance/tensor.Dot(sample.Signature, sample.Signature))-1) < originTolerance
	if isSpreadUnknown || tensor.Dot(buffer, buffer) > maxRoundingShare*sample.SquaredDistance {
		m.remainder, m.remainderScale = quantizeSignature(buffer)
	}
}

// countBytes returns 0 if m is nil.
func (m *member) countBytes() int {
	if m == nil {
		return 0
	}
	return memberOverheadBytes + len(m.values) + len(m.remainder) + m.previous.countBytes()
}

func (m *member) decodeSignature(signature []float32) {
	tensor.ScaleI8(signature, m.values, m.scale)
	for index, value := range m.remainder {
		signature[index] += m.remainderScale * float32(int8(value))
	}
}

// decodeSignatures returns one row for each of members, which is not empty.
func decodeSignatures(members []*member) matrix {
	signatures := newMatrix(len(members), len(members[0].values))
	for index, m := range members {
		m.decodeSignature(signatures[index])
	}
	return signatures
}
