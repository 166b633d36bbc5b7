package apiserver

import (
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// strictCodec rejects unknown fields and enum values. Connect's own codecs drop them, and a request
// without its misspelled field is often a valid request for something else.
type strictCodec struct {
	name      string
	marshal   func(proto.Message) ([]byte, error)
	unmarshal func([]byte, proto.Message) error
}

// newCodecOption replaces each of Connect's default codecs.
func newCodecOption() connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithCodec(&strictCodec{"proto", proto.Marshal, proto.Unmarshal}),
		connect.WithCodec(&strictCodec{"json", protojson.Marshal, protojson.Unmarshal}),
		connect.WithCodec(&strictCodec{"json; charset=utf-8", protojson.Marshal, protojson.Unmarshal}))
}

func (c *strictCodec) Name() string { return c.name }

func (c *strictCodec) Marshal(message any) ([]byte, error) { return c.marshal(message.(proto.Message)) }

func (c *strictCodec) Unmarshal(data []byte, target any) error {
	message := target.(proto.Message)
	if err := c.unmarshal(data, message); err != nil {
		return err
	}
	return protorange.Range(message.ProtoReflect(), rejectUnknownValue)
}

func rejectUnknownValue(values protopath.Values) error {
	last := values.Index(-1)
	if last.Step.Kind() == protopath.UnknownAccessStep {
		number, _, _ := protowire.ConsumeTag(last.Value.Bytes())
		return fmt.Errorf("unknown field number %d in %s", number, values.Path[:len(values.Path)-1])
	}
	number, isEnum := last.Value.Interface().(protoreflect.EnumNumber)
	if !isEnum {
		return nil
	}
	field := last.Step.FieldDescriptor()
	if field == nil { // The value is an element of a list or map.
		if field = values.Index(-2).Step.FieldDescriptor(); field.IsMap() {
			field = field.MapValue()
		}
	}
	if field.Enum().Values().ByNumber(number) == nil {
		return fmt.Errorf("unknown value %d of the enum field %s", number, values.Path)
	}
	return nil
}
