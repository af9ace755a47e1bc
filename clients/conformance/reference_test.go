package conformance

import (
	"bytes"
	"crypto/sha256"
	"math"
	"net/http"
	"slices"
	"testing"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

const referencePath = "/v1/task/reference"

// requireExactSignature checks in. Every driver uses the reference model as its gradient.
func (d *device) requireExactSignature() {
	d.t.Helper()
	d.encoding = api.EncodingF32
	d.injectFaults(kindCheckIn)
	d.checkIn()
	actual := require.Value(d.cluster.task.ParseSignature(d.listAttempts(kindCheckIn)[0].body))
	expected := d.cluster.task.SketchGradient(d.cluster.task.InitialParameters)
	if share := tensor.SquaredDistance(actual, expected) / tensor.Dot(expected, expected); !(share < 1e-11) {
		d.t.Errorf("the signature has a relative squared error of %v", share)
	}
}

func (d *device) listReferenceAttempts() []attempt {
	return slices.DeleteFunc(d.listAttempts(kindDownload), func(a attempt) bool { return a.URL.Path != referencePath })
}

// checkCompressedReference requires the node's sketch from the compressed form, from the stored one, and from a node
// that ignores compression.
func checkCompressedReference(t *testing.T, d *device) {
	d.requireExactSignature()
	d.killDriver()
	d.requireExactSignature()
	if attempts := d.listReferenceAttempts(); len(attempts) != 1 || attempts[0].URL.Query().Get("compression") != api.CompressionPlanes {
		t.Errorf("the client made %d requests for the reference, expected one with compression=planes", len(attempts))
	}
	other := d.installAgain()
	other.injectPersistentFault(kindDownload, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		query := r.URL.Query()
		query.Del("compression")
		r.URL.RawQuery = query.Encode()
		node.ServeHTTP(w, r)
	})
	other.requireExactSignature()
}

// checkMalformedReference requires that a client downloads an invalid compressed reference again.
func checkMalformedReference(t *testing.T, d *device) {
	valid := require.Value(tensor.Parse(d.cluster.task.EncodeReference(api.ReferenceCompressed)))
	replaceTensors := func(data []byte, names ...string) []byte {
		var builder tensor.Builder
		for _, source := range valid.Tensors {
			if !slices.Contains(names, source.Name) {
				builder.AddTensor(source)
			} else if data != nil {
				builder.AddBytes(source.Name, data)
			}
		}
		return builder.Encode()
	}
	const planeName = api.ParameterPlanePrefix + "2"
	plane := bytes.Repeat([]byte{math.MaxUint8}, d.cluster.task.ParameterCount)
	damaged := compressParts(make([]byte, len(plane)))
	// A gzip file ends with its CRC-32 and its length.
	damaged[len(damaged)-8]++
	for name, body := range map[string][]byte{
		"missing plane":  replaceTensors(nil, planeName),
		"short plane":    replaceTensors(compressParts(plane[1:]), planeName),
		"long plane":     replaceTensors(compressParts(plane, plane), planeName),
		"wrong checksum": replaceTensors(damaged, planeName),
		"short seed":     replaceTensors(compressParts(make([]byte, sha256.Size-1)), api.SketchSeedTensor),
		"NaN scales":     replaceTensors(compressParts(plane), api.ScalePlanePrefix+"2", api.ScalePlanePrefix+"3"),
	} {
		other := d.installAgain()
		other.injectPersistentFault(kindDownload, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
			if r.URL.Path == referencePath && len(other.listReferenceAttempts()) == 1 {
				replaceBody(body)(w, r, node)
			} else {
				node.ServeHTTP(w, r)
			}
		})
		other.requireExactSignature()
		other.killDriver()
		if count := len(other.listReferenceAttempts()); count < 2 {
			t.Errorf("%s: the client made %d requests for the reference, expected at least 2", name, count)
		}
	}
}
