package transport

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/acfl/acfl/internal/base/bufferpool"
)

// messagePointer constrains a type parameter to *Message, which must be a protobuf message.
type messagePointer[Message any] interface {
	*Message
	proto.Message
}

// HandleProto registers a handler whose request and reply are protobuf messages.
func HandleProto[Request, Reply any, RequestPointer messagePointer[Request], ReplyPointer messagePointer[Reply]](
	t *Transport, m Method, handle func(ctx context.Context, from uint64, request *Request) (*Reply, error),
) {
	t.Handle(m, func(ctx context.Context, from uint64, encoded []byte) ([]byte, error) {
		request := new(Request)
		if err := proto.Unmarshal(encoded, RequestPointer(request)); err != nil {
			return nil, fmt.Errorf("decode %s request: %w", m.Name, err)
		}
		reply, err := handle(ctx, from, request)
		if err != nil {
			return nil, err
		}
		return proto.Marshal(ReplyPointer(reply))
	})
}

// CallProto calls a method that was registered with HandleProto, and fills reply.
func CallProto(ctx context.Context, t *Transport, to uint64, m Method, request, reply proto.Message) error {
	encoded, err := proto.Marshal(request)
	if err != nil {
		return fmt.Errorf("encode %s request: %w", m.Name, err)
	}
	if encoded, err = t.Call(ctx, to, m, encoded); err != nil {
		return err
	}
	defer bufferpool.Put(encoded) // proto.Unmarshal copies every field.
	if err := proto.Unmarshal(encoded, reply); err != nil {
		return fmt.Errorf("decode %s reply of node %d: %w", m.Name, to, err)
	}
	return nil
}
