package format4pb

import (
	"fmt"

	"google.golang.org/protobuf/proto"
)

// Decode drops the fields that Message lacks.
func Decode[Message any, Pointer interface {
	*Message
	proto.Message
}](encoded []byte) (Pointer, error) {
	message := Pointer(new(Message))
	return message, proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, message)
}

// Encode returns the deterministic encoding of message.
func Encode(message proto.Message) []byte {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	if err != nil {
		// Only invalid UTF-8 fails to encode, and decoding has already excluded it.
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return encoded
}

// Transcode copies the fields of source into another version of its schema, by field number.
func Transcode[Message any, Pointer interface {
	*Message
	proto.Message
}](source proto.Message) Pointer {
	message, err := Decode[Message, Pointer](Encode(source))
	if err != nil {
		panic(fmt.Sprintf("%T reuses a field number of %T: %v", message, source, err))
	}
	return message
}
