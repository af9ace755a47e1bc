package epoch

import (
	"bytes"
	"errors"
	"testing"
)

func TestCompressedPayloadYieldsItsBodyOrIsCorrupt(t *testing.T) {
	slice := sumTestSlice(t, 0, 10_000)
	frame := (&Runner{payloadEncoder: newPayloadEncoder()}).CompressBody(slice.bodies[0])
	checkBody := func(body []byte) error {
		if !bytes.Equal(body, slice.bodies[0]) {
			t.Error("the visited body differs from the accepted one")
		}
		return nil
	}
	if err := slice.sealed.visitBody(0, frame, checkBody); err != nil || len(frame) >= len(slice.bodies[0]) {
		t.Fatalf("a frame of %d bytes for a body of %d gives the error %v", len(frame), len(slice.bodies[0]), err)
	}
	for index := range frame {
		flipped := bytes.Clone(frame)
		flipped[index] ^= 1
		if err := slice.sealed.visitBody(0, flipped, checkBody); err != nil && !errors.Is(err, errCorruptPayload) {
			t.Errorf("a flipped bit at index %d gives the error %v", index, err)
		}
		if err := slice.sealed.visitBody(0, frame[:index], checkBody); !errors.Is(err, errCorruptPayload) {
			t.Errorf("the first %d bytes give the error %v, expected errCorruptPayload", index, err)
		}
	}
}
