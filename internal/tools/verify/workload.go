package verify

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
)

const (
	communityCount = 8
	minClientCount = 400
	weightsTensor  = "weights"
	// noMark is the parameter that all unmarked updates change.
	noMark = 0
	// signatureNoise is a client's distance from its community's center, relative to the center's norm.
	signatureNoise = 0.5
	// dialectDistance is the distance between the centers of two related communities, on the same scale.
	dialectDistance = 0.5
	// The first busyClientShare of the clients send busyUpdateShare of the updates.
	busyClientShare = 0.2
	busyUpdateShare = 0.7
	floatSize       = 4
)

// requestBody is a list of shared parts, so that a waiting update holds no copy of its delta.
type requestBody [][]byte

// workload generates the clients and their request bodies. The model is one tensor that starts at zero.
type workload struct {
	seed          uint64
	signatureSize int
	encoding      api.Encoding
	centers       [communityCount][]float32
	clients       []simulatedClient
	zeroWeights   []byte
}

type simulatedClient struct {
	index, community int
	id               string
	// updateLock is held from a check-in to the end of its upload.
	updateLock sync.Mutex
	// incumbent and received are the values of those headers. updateLock guards them.
	incumbent, received string
	// sequence is the highest that the client has used.
	sequence, acknowledgedSequence atomic.Uint64
	token                          string
}

func newWorkload(options Options) *workload {
	const secondsBetweenCheckIns = 30
	w := &workload{
		seed:          options.Seed,
		signatureSize: options.SignatureSize,
		encoding:      options.Encoding,
		clients:       make([]simulatedClient, max(minClientCount, int(options.Rate*secondsBetweenCheckIns))),
		zeroWeights:   make([]byte, floatSize*options.ParameterCount),
	}
	random := rand.New(rand.NewPCG(options.Seed, math.MaxUint64))
	for community := range w.centers {
		w.centers[community] = drawVector(random, options.SignatureSize)
	}
	// The operator merges 2 into 1, and the smallest community must stay apart from the largest.
	for dialect, relative := range map[int]int{2: 1, communityCount - 1: 0} {
		tensor.Scale(dialectDistance, w.centers[dialect])
		tensor.Axpy(1, w.centers[relative], w.centers[dialect])
	}
	// Community k has a share proportional to (k+2)^-1.5: from 37% down to 4%.
	communitySizes := rand.NewZipf(random, 1.5, 2, communityCount-1)
	for index := range w.clients {
		client := &w.clients[index]
		client.index, client.community, client.id = index, int(communitySizes.Uint64()), fmt.Sprintf("verify-%d", index)
	}
	return w
}

// drawVector returns a vector of random direction whose norm is close to 1.
func drawVector(random *rand.Rand, size int) []float32 {
	vector := tensor.DrawNormal(random, size, 1)
	tensor.Scale(float32(1/math.Sqrt(float64(size))), vector)
	return vector
}

// acquireClient locks and returns a client with no update in flight, or nil if it finds none.
func (w *workload) acquireClient(random *rand.Rand) *simulatedClient {
	const maxDraws = 8
	busyCount := int(busyClientShare * float64(len(w.clients)))
	for range maxDraws {
		candidates := w.clients[busyCount:]
		if random.Float64() < busyUpdateShare {
			candidates = w.clients[:busyCount]
		}
		if client := &candidates[random.IntN(len(candidates))]; client.updateLock.TryLock() {
			return client
		}
	}
	return nil
}

// encodeSignature returns the data that formatEntries describes.
func (w *workload) encodeSignature(client *simulatedClient) []byte {
	signature := slices.Clone(w.centers[client.community])
	tensor.Axpy(signatureNoise, drawVector(rand.New(rand.NewPCG(w.seed, uint64(client.index))), len(signature)), signature)
	if w.encoding != api.EncodingI8 {
		return tensor.EncodeFloats(signature)
	}
	scale := tensor.Measure(signature).MaxMagnitude / math.MaxInt8
	data := slices.Grow(tensor.EncodeFloats([]float32{scale}), len(signature))
	for _, value := range signature {
		data = append(data, byte(int8(math.RoundToEven(float64(value/scale)))))
	}
	return data
}

// formatEntries returns the header entries of a vector in w.encoding, whose data has size bytes.
// The data of an I8 vector starts with its one scale.
func (w *workload) formatEntries(name string, offset, size int) string {
	if w.encoding != api.EncodingI8 {
		return formatTensorEntry(name, offset, size)
	}
	return fmt.Sprintf(`%s,%q:{"dtype":"I8","shape":[%d],"data_offsets":[%d,%d]}`,
		formatTensorEntry(api.ScalePrefix+name, offset, floatSize), name, size-floatSize, offset+floatSize, offset+size)
}

func formatTensorEntry(name string, offset, size int) string {
	return fmt.Sprintf(`%q:{"dtype":"F32","shape":[%d],"data_offsets":[%d,%d]}`, name, size/floatSize, offset, offset+size)
}

// encodeHeader returns the start of a safetensors body, padded so that the data is aligned.
func encodeHeader(entries string) []byte {
	const alignment = 8
	header := []byte("{" + entries + "}")
	header = append(header, bytes.Repeat([]byte(" "), -len(header)&(alignment-1))...)
	return append(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header...)
}

func (w *workload) encodeTask(privacyWindowSeconds uint64) requestBody {
	options := fmt.Sprintf(`{"signature_size":%d}`, w.signatureSize)
	if privacyWindowSeconds > 0 {
		// With the largest epsilon, a mark is a few deviations of the noise.
		options = fmt.Sprintf(`{"signature_size":%d,"privacy":{"clip_norm":1,"epsilon":1e6,"window_s":%d}}`,
			w.signatureSize, privacyWindowSeconds)
	}
	metadata := fmt.Sprintf(`"__metadata__":{%q:%q},`, api.MetadataTaskOptions, options)
	return requestBody{encodeHeader(metadata + formatTensorEntry(weightsTensor, 0, len(w.zeroWeights))), w.zeroWeights}
}

func (w *workload) encodeCheckIn(signature []byte) requestBody {
	return requestBody{encodeHeader(w.formatEntries(api.SignatureTensor, 0, len(signature))), signature}
}

// encodeUpdate returns an update whose delta is 1 at index mark, and 0 elsewhere.
func (w *workload) encodeUpdate(signature []byte, mark int) requestBody {
	if w.encoding == api.EncodingPacked {
		return w.encodePackedUpdate(signature, mark)
	}
	signatureEntry, one := w.formatEntries(api.SignatureTensor, 0, len(signature)), tensor.EncodeFloats([]float32{1})
	if w.encoding == api.EncodingF32 {
		header := encodeHeader(signatureEntry + "," + formatTensorEntry(weightsTensor, len(signature), len(w.zeroWeights)))
		offset := floatSize * mark
		return requestBody{header, signature, w.zeroWeights[:offset], one, w.zeroWeights[offset+floatSize:]}
	}
	count := len(w.zeroWeights) / floatSize
	header := encodeHeader(signatureEntry + "," + w.formatEntries(weightsTensor, len(signature), floatSize+count))
	return requestBody{header, signature, one, w.zeroWeights[:mark], {1}, w.zeroWeights[mark+1 : count]}
}

func (w *workload) encodePackedUpdate(signature []byte, mark int) requestBody {
	const maxBlockLength = 1024
	count := len(w.zeroWeights) / floatSize
	blockCount := (count + maxBlockLength - 1) / maxBlockLength
	integers := make([]int8, count)
	integers[mark] = 1
	var blocks []tensor.Block
	for block := range slices.Chunk(integers, (count+blockCount-1)/blockCount) {
		blocks = append(blocks, tensor.Block{Scale: 1, Integers: block})
	}
	var builder tensor.Builder
	builder.AddTensor(tensor.Tensor{Name: api.SignatureTensor, DType: tensor.F32, Shape: []int{w.signatureSize}, Data: signature})
	builder.AddPacked(weightsTensor, blocks)
	return requestBody{builder.Encode()}
}

// decodeModel returns the parameters of a model, which are the data of its only tensor.
func (w *workload) decodeModel(body []byte) ([]float32, error) {
	const lengthSize = 8
	dataOffset := len(body) - len(w.zeroWeights)
	if dataOffset < lengthSize || binary.LittleEndian.Uint64(body) != uint64(dataOffset-lengthSize) {
		return nil, fmt.Errorf("model of %d bytes does not hold %d bytes of parameters", len(body), len(w.zeroWeights))
	}
	return tensor.DecodeFloats(body[dataOffset:])
}
