package transport

import (
	"bytes"
	"testing"
)

func FuzzReadFrame(f *testing.F) {
	encoded := encodeFrame(kindRequest, 7, "method", []byte("two "), []byte("parts"))
	f.Add(encoded)
	f.Add(encoded[:len(encoded)-1])
	f.Add(bytes.Repeat([]byte{1, 1, 1, 255}, 5))
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := frameReader{source: bytes.NewReader(input)}
		decoded, err := reader.readFrame()
		if err == nil && !bytes.HasPrefix(input, encodeFrame(decoded.kind, decoded.callID, decoded.method, decoded.body)) {
			t.Fatalf("frame %+v does not encode back to its input", decoded)
		}
	})
}

func FuzzReadHello(f *testing.F) {
	f.Add(hello{nodeID: 3, kind: bulkConnection, refusal: "refusal", clusterID: "cluster"}.encode())
	f.Add([]byte("GET / HTTP/1.1\r\n\r\n"))
	f.Fuzz(func(t *testing.T, input []byte) {
		decoded, err := readHello(bytes.NewReader(input))
		if err != nil {
			return
		}
		if again, err := readHello(bytes.NewReader(decoded.encode())); err != nil ||
			again != decoded || len(decoded.encode()) > len(input) {
			t.Fatalf("hello %+v decodes back to %+v, error %v", decoded, again, err)
		}
	})
}
