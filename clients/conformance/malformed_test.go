package conformance

import (
	"bytes"
	"compress/gzip"
	"crypto/rand"
	"encoding/binary"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// oversizedMebibytes exceeds the size of any model.
const oversizedMebibytes = 96

// replaceBody sends body with the node's headers, and an ETag that no client holds.
func replaceBody(body []byte) fault {
	return func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		reply := recordReply(r, node)
		reply.Code, reply.Body = http.StatusOK, bytes.NewBuffer(body)
		reply.Header().Del("Content-Length")
		reply.Header().Del(api.HeaderModelURL)
		reply.Header().Set("ETag", `"`+rand.Text()+`"`)
		replayReply(reply)(w, r, node)
	}
}

func compressParts(parts ...[]byte) []byte {
	var body bytes.Buffer
	writer := gzip.NewWriter(&body)
	for _, part := range parts {
		require.Value(writer.Write(part))
	}
	_ = writer.Close() // A bytes.Buffer cannot fail.
	return body.Bytes()
}

func encodeHeader(text string) []byte {
	return append(binary.LittleEndian.AppendUint64(nil, uint64(len(text))), text...)
}

func encodePackedModel(limits []byte, scales []float32, byteCount int) []byte {
	var builder tensor.Builder
	builder.AddBytes(api.LimitsPrefix+"w", limits)
	builder.AddFloats(api.ScalePrefix+"w", []int{len(scales)}, scales, tensor.F32)
	builder.AddBytes(api.PackedPrefix+"w", make([]byte, byteCount))
	return builder.Encode()
}

// encodePlainModel fills a tensor of rowCount rows with element.
func encodePlainModel(dtype tensor.DType, rowCount int, element []byte) []byte {
	var builder tensor.Builder
	builder.AddTensor(tensor.Tensor{
		Name: "w", DType: dtype, Shape: []int{rowCount, rowLength}, Data: bytes.Repeat(element, rowCount*rowLength),
	})
	return builder.Encode()
}

// compressWithPadding returns a gzip file of model whose header ends with oversizedMebibytes of spaces.
func compressWithPadding(model []byte) []byte {
	headerEnd := 8 + binary.LittleEndian.Uint64(model)
	paddedLength := binary.LittleEndian.AppendUint64(nil, headerEnd-8+oversizedMebibytes<<20)
	padding := bytes.Repeat(compressParts(bytes.Repeat([]byte(" "), 1<<20)), oversizedMebibytes)
	return slices.Concat(compressParts(paddedLength, model[8:headerEnd]), padding, compressParts(model[headerEnd:]))
}

// checkMalformedModel requires that a client repeats a check-in whose reply has an invalid model.
func checkMalformedModel(t *testing.T, d *device) {
	d.encoding = api.EncodingPacked
	rowCount, notANumber := d.cluster.task.ParameterCount/rowLength, []float32{float32(math.NaN())}
	createLimits := func(first byte) []byte { return append([]byte{first}, make([]byte, rowCount-1)...) }
	valid := encodePackedModel(createLimits(127), []float32{1}, rowLength)
	faults := map[string]fault{
		"no gzip header":   replaceBody(valid),
		"gzip bomb":        replaceBody(compressWithPadding(valid)),
		"Content-Encoding": addHeader("Content-Encoding", "gzip", replaceBody(compressParts(compressWithPadding(valid)))),
		"oversized body": func(w http.ResponseWriter, r *http.Request, node http.Handler) {
			replaceBody(nil)(w, r, node)
			for range oversizedMebibytes {
				if _, err := w.Write(make([]byte, 1<<20)); err != nil {
					return
				}
			}
			t.Errorf("the client read a model of %d MiB", oversizedMebibytes)
		},
	}
	for name, body := range map[string][]byte{
		"valid":          valid,
		"limit 3":        encodePackedModel(createLimits(3), nil, 0),
		"no blocks":      encodePackedModel(nil, nil, 0),
		"empty blocks":   encodePackedModel(make([]byte, rowCount*rowLength-1), nil, 0),
		"short data":     encodePackedModel(createLimits(127), []float32{1}, 1),
		"excess data":    encodePackedModel(createLimits(127), []float32{1}, rowLength+1),
		"excess scale":   encodePackedModel(createLimits(127), []float32{1, 1}, rowLength),
		"NaN scale":      encodePackedModel(createLimits(127), notANumber, rowLength),
		"NaN value":      encodePlainModel(tensor.F32, rowCount, tensor.EncodeFloats(notANumber)),
		"wrong shape":    encodePlainModel(tensor.F32, 1, make([]byte, 4)),
		"wrong dtype":    encodePlainModel(tensor.U8, rowCount, []byte{1}),
		"no scale":       encodePlainModel(tensor.I8, rowCount, []byte{1}),
		"no tensor":      encodeHeader("{}"),
		"scalar header":  encodeHeader("7"),
		"list metadata":  encodeHeader(`{"__metadata__":[1]}`),
		"nested header":  encodeHeader(strings.Repeat("[", 50_000)),
		"truncated data": valid[:len(valid)-1],
	} {
		faults[name] = replaceBody(compressParts(body))
	}
	_, expectedSum := d.checkIn()
	for name, f := range faults {
		t.Log(name)
		d.injectFaults(kindCheckIn, f)
		_, sum := d.checkIn()
		if isRepeated := len(d.listAttempts(kindCheckIn)) > 1 && sum == expectedSum; isRepeated == (name == "valid") {
			t.Errorf("%s: the check-in was repeated = %v", name, isRepeated)
		}
	}
}

// checkMalformedTask requires that a client neither uses nor stores an invalid task, reference or frozen tensor.
func checkMalformedTask(t *testing.T, d *device) {
	reference := d.cluster.task.EncodeReference(api.ReferenceCompact)
	buckets, _ := require.Value(tensor.Parse(reference)).FindTensor(api.BucketPrefix + "w")
	buckets.Data[1] = math.MaxUint8
	var frozen tensor.Builder
	frozen.AddBytes("vocabulary", []byte{1})
	bodies := map[string][]byte{"/v1/task": []byte("{}"), "/v1/task/reference": reference, "/v1/task/frozen": frozen.Encode()}
	var requestedPaths sync.Map
	d.injectPersistentFault(kindDownload, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if _, isRepeated := requestedPaths.LoadOrStore(r.URL.Path, true); isRepeated {
			node.ServeHTTP(w, r)
		} else {
			replaceBody(bodies[r.URL.Path])(w, r, node)
		}
	})
	d.checkIn()
	for path := range bodies {
		if attempts := slices.DeleteFunc(d.listAttempts(kindDownload),
			func(a attempt) bool { return a.URL.Path != path }); len(attempts) < 2 {
			t.Errorf("the client accepted the malformed body of %s", path)
		}
	}
}
